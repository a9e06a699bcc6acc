"""The page of `stormmesh compare`."""

import json
import re

import pytest
from browser import PHONE_SIZE
from conftest import DURATION_H, OUTFALL_NAME, open_edited_page, read_rows, run_successfully


@pytest.fixture(scope="module")
def directory(city_directory, tmp_path_factory):
    path = tmp_path_factory.mktemp("comparison")
    run_successfully("compare", city_directory / "heavy.toml", city_directory / "cloudburst.toml",
                     "--out", path, "--duration-h", 4 * DURATION_H, "--jobs", 2)
    return path


@pytest.fixture
def comparison(directory):
    return json.loads((directory / "comparison.json").read_text())


def test_the_page_shows_the_figures_of_its_json_and_marks_the_best_policy(page, directory, comparison):
    policies = comparison["total"]["policies"]
    harmful = [policy for policy, metrics in policies.items()
               if metrics.get("harm", {}).get("status") == "harm"]
    best = min(policies.keys() - harmful, key=lambda policy: policies[policy]["spill_m3"])
    page.open((directory / "comparison.html").as_uri(), PHONE_SIZE)
    volumes_m3 = [metrics["spill_m3"] for metrics in policies.values()]
    volumes_m3 += [comparison["total"][key] for key in ("estimate_m3", "bound_m3")]
    assert page.read_table(".storms")[-1][1:] == [f"{volume_m3:,.0f}" for volume_m3 in volumes_m3]
    assert page.list_texts(".storms tr:last-child mark")[0] == f"{policies[best]['spill_m3']:,.0f}"
    badges = dict(zip(page.list_texts(".policies .badge + .label"), page.list_texts(".policies .badge")))
    assert badges == {best: "best"} | dict.fromkeys(harmful, "harm") and best in page.read_text("h1")
    assert OUTFALL_NAME in [row[0] for row in page.read_table(".outfalls")]
    assert page.list_texts(".alert strong") == [f"Policy {policy} does harm:" for policy in harmful]
    assert not page.has_horizontal_overflow()


def test_wear_events_and_capture_are_shown_by_storm_and_spill_by_year(page, directory, comparison):
    page.open((directory / "comparison.html").as_uri())
    for key, spec in (("gate_move_count", ",.0f"), ("pump_start_count", ",.0f"),
                      ("spill_event_count", ",.0f"), ("captured_fraction", ".1%")):
        assert page.read_table(f".{key}")[:-1] == [
            [storm["name"], *(format(metrics[key], spec) for metrics in storm["policies"].values())]
            for storm in comparison["storms"]]
    largest = max(read_rows(directory / "annual.csv"), key=lambda row: float(row["volume_m3"]))
    assert any(row[1] == largest["year"] and f"{float(largest['volume_m3']):,.0f}" in row
               for row in page.read_table(".annual"))


def test_a_policy_without_news_or_without_control_is_not_shown_as_measured(page, directory, comparison):
    comparison["storms"][0]["unsimulated_policies"] = ["local", "mesh"]
    open_edited_page(page, directory / "comparison.html", comparison)
    assert page.read_text(".unsimulated").startswith("In heavy, no gate or pump is under control with local")
    ages = next(row[1:] for row in page.read_table("#totals") if row[0].startswith("News age"))
    assert [age != "–" for age in ages] == [policy == "mesh" for policy in comparison["total"]["policies"]]
    assert "only flows of 1 L/s or more" in page.read_text("#years")


def test_a_policy_that_broke_a_promise_is_flagged_at_the_top_and_is_not_best(page, directory, comparison):
    for row in (comparison["storms"][1], comparison["total"]):
        row["policies"]["mesh"].update(violation_count=2, spill_m3=0, violation_kinds=["excess_release"])
    open_edited_page(page, directory / "comparison.html", comparison)
    assert re.fullmatch("A promise was broken. A site released more .*Wheremesh in cloudburst. "
                        ".*Figures.+What to do.+",
                        page.read_text("#answer > :first-child"))
    assert "best of those without harm or a broken promise" in page.read_text("h1")
    assert "mesh" not in page.read_text("h1") and "promise not kept" in page.list_texts(".policies .badge")
