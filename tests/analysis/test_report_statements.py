"""What the report says about causes, modes, spill counts and broken promises agrees with the run."""

import re
import shutil
import tarfile
from pathlib import Path

import pytest
from cluster.conftest import run_program
from conftest import (GATE_NAME, SITE_NAME, append_table, edit_json, edit_model, find_pump_station,
                      open_report, query_historian, read_rows, run_storm, write_rows)
from selenium.webdriver.common.keys import Keys

ROOT = Path(__file__).parents[2]
CLOSING_CAUSES = ("Storing", "Reducing", "Keeping the release within")
OPENING_CAUSES = ("Raising", "Draining", "Passing more", "Flood level", "Returning to rest")


def list_commands(page, site, selector="time, .event, .cause"):
    """The time, description and cause of each of the site's commands, oldest first."""
    page.search_asset(site)
    return page.run_script(
        "const slider = document.querySelector('#time'), commands = new Map();"
        "for (let frame = 0; frame <= slider.max; frame += 3) {"
        "  slider.value = frame;"
        "  slider.dispatchEvent(new Event('input'));"
        "  for (const item of document.querySelectorAll('.events li')) {"
        "    const texts = [...item.querySelectorAll(arguments[0])].map((p) => p.textContent);"
        "    texts.length === 3 && commands.set(texts.join(), texts);"
        "  }"
        "}"
        "return [...commands.values()].sort()", selector)


def extract_release(release, directory):
    with tarfile.open(ROOT / f"tests/released/{release}.tar.xz") as archive:
        archive.extractall(directory)
    return directory / release


def read_mode(page, site):
    page.search_asset(site)
    return dict(page.read_table("#asset-status"))["Mode"]


def test_no_closing_is_explained_as_a_release_and_no_opening_as_storing(page, mesh_run, city_directory):
    page.open((mesh_run / "report.html").as_uri())
    closing_causes, opening_causes, other_causes = [], [], []
    for site in read_rows(city_directory / "sites.csv"):
        if site["actuators"].startswith("G") and " " not in site["actuators"]:
            commands = [(time, re.sub("returned to its own operation$", "to 100%", text), cause)
                        for time, text, cause in list_commands(page, site["node"])]
            percents = [100] + [float(re.search(r" ([\d.]+)%$", text)[1]) for _, text, _ in commands]
            for previous, percent, (_, _, cause) in zip(percents, percents[1:], commands):
                causes = (closing_causes if percent < previous else
                          opening_causes if percent > previous else other_causes)
                causes.append(cause)
    assert len(closing_causes) > 10 and len(opening_causes) > 10
    assert [cause for cause in closing_causes if cause.startswith((*OPENING_CAUSES, "Taking over"))] == []
    assert [cause for cause in opening_causes if cause.startswith((*CLOSING_CAUSES, "Taking over"))] == []
    assert "logged no cause" not in "".join(closing_causes + opening_causes + other_causes)


def test_no_cause_contradicts_the_downstream_pressure_beside_it(page, mesh_run, city_directory):
    page.open((mesh_run / "report.html").as_uri())
    texts = []
    for site in read_rows(city_directory / "sites.csv"):
        if site["actuators"]:
            texts += [f"{cause} {note}" for _, cause, note
                      in list_commands(page, site["node"], "time, .cause, .cause + *")]
    pressures = {text: int(match[1]) for text in texts if (match := re.search(r"downstream (\d+)%", text))}
    storing_percents = [percent for text, percent in pressures.items() if text.startswith("Storing")]
    assert len(storing_percents) > 10 and min(storing_percents) >= 14
    assert not any("too full" in text or "has free volume" in text for text in texts)


def test_no_move_repeats_the_previous_setting(page, mesh_run, city_directory):
    page.open((mesh_run / "report.html").as_uri())
    for site in read_rows(city_directory / "sites.csv"):
        if site["actuators"].startswith("G") and " " not in site["actuators"]:
            texts = [text for _, text, _ in list_commands(page, site["node"])]
            assert [text for previous, text in zip(texts, texts[1:])
                    if text == previous and text.endswith("%") and "stays at" not in text] == []


def test_a_closing_under_a_suspended_override_has_that_cause(page, city_copy, tmp_path):
    append_table(city_copy / "heavy.toml", "operator", action="override", time_s=600, asset=GATE_NAME,
                 by="crew", setting=0, for_s=30_000)
    open_report(page, run_storm(city_copy, tmp_path / "run"), "--no-baselines")
    commands = list_commands(page, SITE_NAME)
    causes = {cause for _, text, cause in commands if re.search(r"to (?!0%|100%)[\d.]+%$", text)}
    assert [cause.partition(" since")[0] for cause in causes] == ["The override is suspended"]


@pytest.mark.parametrize("release", ["723307f", "12c0ac0"])
def test_the_commands_of_a_released_run_say_that_they_have_no_cause(page, release, tmp_path, monkeypatch):
    directory = extract_release(release, tmp_path) / "run"
    monkeypatch.chdir(directory.parent)
    open_report(page, directory)
    [(site,), *_] = query_historian(directory, "SELECT site FROM records WHERE kind = 'command'")
    assert {cause for _, _, cause in list_commands(page, site)} == {
        "The version that wrote this record logged no cause."}
    assert "earlier release" in page.read_text("#answer .notice")


def test_a_site_that_drives_nothing_is_not_called_starting_or_mesh(page, city_copy, tmp_path):
    station, *pumps = find_pump_station(city_copy)
    for pump in pumps:
        edit_model(city_copy, rb"(?m)^(%s +\S+ +\S+ +)\S+" % pump.encode(), rb"\1*")
    healthy, faulty, *_ = [row["node"] for row in read_rows(city_copy / "sites.csv")
                           if not row["actuators"] and row["gateway"] == "false"]
    append_table(city_copy / "heavy.toml", "fault", kind="sensor_stuck", start_s=600, duration_s=10**6,
                 sites=[faulty])
    description = run_program("check", city_copy / "heavy.toml").stdout
    assert f"'{pumps[0]}' is left to the model" in description
    open_report(page, run_storm(city_copy, tmp_path / "run"), "--no-baselines")
    page.find("#time").send_keys(Keys.END)
    assert [read_mode(page, site) for site in (healthy, faulty, SITE_NAME, station)] == [
        "sensor only", "suspect sensor", "mesh", "left to the model"]
    assert f"pump {pumps[0]} (left to the model)" in page.read_text("#asset-facts")
    assert "mesh" not in page.list_texts(".events .badge")
    count = sum(len(row["actuators"].split()) for row in read_rows(city_copy / "sites.csv"))
    controlled_count = count - description.count("is left to the model")
    assert page.read_text(".uncontrolled").startswith(f"{controlled_count} of the sites' {count} gates")


def test_a_stop_that_the_scenario_did_not_schedule_is_not_shown_as_working(page, city_copy, tmp_path):
    append_table(city_copy / "heavy.toml", "fault", kind="crash_at_step", value=3, start_s=0, duration_s=7200,
                 sites=[SITE_NAME])
    open_report(page, run_storm(city_copy, tmp_path / "run"), "--no-baselines")
    page.open((tmp_path / "run/report.html").as_uri() + "?time_s=7080")
    assert read_mode(page, SITE_NAME) == "unknown: no record"


def test_a_site_without_samples_is_not_shown_on_the_mesh(page, city_copy, tmp_path):
    append_table(city_copy / "heavy.toml", "fault", kind="plant_pause", start_s=3600, duration_s=3600)
    open_report(page, run_storm(city_copy, tmp_path / "run"), "--no-baselines")
    for time_s, expected_mode in (5400, "plc failure"), (9000, "mesh"):
        page.open((tmp_path / "run/report.html").as_uri() + f"?time_s={time_s}")
        assert read_mode(page, SITE_NAME) == expected_mode


def test_each_meaning_of_dry_weather_is_defined_where_it_is_used(page, mesh_run):
    page.open((mesh_run / "report.html").as_uri())
    assert "0.25 mm" in page.read_text("#spills") and "over 6 h after the last" in page.read_text("body")


def test_the_yearly_table_has_every_policy_and_flags_a_higher_count(page, mesh_run, city_directory, tmp_path):
    passive_rows = read_rows(run_storm(city_directory, tmp_path / "passive", "passive") / "annual.csv")
    directory = shutil.copytree(mesh_run, tmp_path / "copy")
    rows = read_rows(directory / "annual.csv")
    index = next(index for index, row in enumerate(passive_rows)
                 if float(row["volume_m3"]) > 0 and row["outfall"].startswith("CSO"))
    outfall, passive_count = rows[index]["outfall"], int(passive_rows[index]["count_12_24"])
    rows[index]["count_12_24"] = passive_count + 2
    write_rows(directory / "annual.csv", rows)
    open_report(page, directory)
    header = page.list_texts(".annual th")
    row = next(dict(zip(header, row)) for row in page.read_table(".annual") if row[0] == outfall)
    assert int(row["12/24 count, mesh"]) - 2 == int(row["12/24 count, passive"]) == passive_count
    assert row["m³, passive"] == f"{float(passive_rows[index]['volume_m3']):,.0f}" and "hours, local" in row
    assert page.list_texts(".annual mark") == [str(passive_count + 2)]
    assert (f"a higher 12/24 count at 1 outfall, most at {outfall} "
            f"({passive_count + 2} against {passive_count})" in page.read_text(".harm"))
    assert [outfall, "mesh", "12/24 count in 2026"] in [row[:3] for row in page.read_table(".harms")]


def test_each_kind_of_violation_is_explained_first_and_links_to_its_site_and_time(page, mesh_run, tmp_path):
    source = (ROOT / "src/simulation/audit/audit.cpp").read_text()
    kinds = re.findall(r'"(\w+)"', re.search(r"get_violation_kind_name.*?;", source, re.DOTALL)[0])
    groups = [{"kind": kind, "site": SITE_NAME, "count": 2, "first_ms": 3_600_000, "last_ms": 7_200_000,
               "first_example": "raw text"} for kind in kinds]
    directory = shutil.copytree(mesh_run, tmp_path / "copy")
    edit_json(directory / "summary.json", lambda summary: summary["promises"]["P4"].update(
        violation_count=2 * len(kinds), violations=groups))
    open_report(page, directory)
    assert page.read_text("#answer > :first-child").startswith("This run broke P4.")
    alerts = page.list_texts("#answer .alert")
    assert len(set(alerts)) == len(kinds) > 10 and not re.search("raw text|did not classify", "".join(alerts))
    for alert in alerts:
        assert re.search(f"Where{re.escape(SITE_NAME)}: 2 violations, found from 2026-06-01 01:00:00 to "
                         "2026-06-01 02:00:00 UTC.*Figures.+What to do.+", alert)
    page.find(".alert button").click()
    assert (page.read_text("#asset-name"), page.read_text("#clock")) == (SITE_NAME, "2026-06-01 01:00:00 UTC")
    assert page.read_table(".violations")[0][-1] == "raw text"


def test_a_violation_of_an_earlier_release_and_missing_evidence_are_explained_too(page, mesh_run, tmp_path):
    def edit_promises(summary):
        del summary["promises"]["P4"]["violations"]
        summary["promises"]["P4"].update(violation_count=3, examples=["raw text"])
        summary["promises"]["P2"].update(verdict="incomplete", missing_evidence=["a file is missing"])
    directory = shutil.copytree(mesh_run, tmp_path / "copy")
    edit_json(directory / "summary.json", edit_promises)
    open_report(page, directory)
    broken, unproven = page.list_texts("#answer .alert")
    assert broken.startswith("This run broke P4.") and "Repeat the run" in broken
    assert unproven.startswith("Evidence is missing for P2.") and "a file is missing" in unproven
    assert "raw text" in page.read_text(".promises")


def test_a_deployments_report_does_not_call_a_sensor_mesh(page, tmp_path):
    deployment = extract_release("12c0ac0", tmp_path) / "pilot/deployment"
    open_report(page, deployment)
    modes = dict(row[:2] for row in page.read_table(".deployed-sites"))
    sites = read_rows(deployment.parent / "sites.csv")
    assert [modes[site["node"]] == "sensor only" for site in sites] == [
        not site["actuators"] for site in sites]
    assert "any flow, however small" in page.read_text("#spills")
