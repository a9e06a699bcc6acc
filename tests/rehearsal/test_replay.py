"""`stormmesh replay` of the storms that the installed programs have recorded."""

import json
import re
import sys
from pathlib import Path

import pytest

sys.path.append(str(Path(__file__).resolve().parents[1]))
from analysis.browser import PHONE_SIZE, Page, start_chromium  # noqa: E402
from deployment.conftest import pilot, replace_text, wait_until  # noqa: E402, F401

# A shower, of which control saves about a seventh of the spill. RG1 and RG3 are the pilot's gauges.
RAIN = "minute,RG1,RG2,RG3,RG4\n0,0,0,0,0\n15,11,0,12,0\n75,0,0,0,0\n"


def rehearse_storm(pilot, mode, speed, tables=""):  # noqa: F811
    """Returns the true river spill, and the options that select the storm's period."""
    pilot.commission(mode, speed)
    (pilot.path / "storm.csv").write_text(RAIN)
    (pilot.path / "storm.toml").write_text(
        pilot.scenario.read_text().replace("rain.csv", "storm.csv") + tables)
    for name in ["historian", *pilot.list_sites()]:
        pilot.start_program(name)
    for name in pilot.list_sites():
        wait_until(lambda: pilot.read_log(name))
    output = pilot.run_command("rehearse", pilot.path / "storm.toml", "--duration-h", 2.5,
                               "--out", pilot.path / "plant")
    summary = json.loads((pilot.path / "plant/summary.json").read_text())
    wait_until(lambda: pilot.query("SELECT 1 FROM levels WHERE time_ms > ?", summary["start_ms"] + 9_000_000))
    return summary["water"]["river_spill_ml"], re.search(r"--from \S+ --to \S+", output)[0].split()


def replay_period(pilot, *options):  # noqa: F811
    output = pilot.run_command("replay", "--out", pilot.path / "replay", "--jobs", 2, "--force", *options)
    replay = json.loads((pilot.path / "replay/replay.json").read_text())
    assert replay["answer"] in output and all(entry["text"] in output for entry in replay["qualifications"])
    return replay


def list_qualifications(replay):
    return {entry["kind"]: entry["text"] for entry in replay["qualifications"]}


def test_the_replay_of_a_controlled_storm_has_its_spill_and_fits_its_levels(pilot):  # noqa: F811
    true_spill_ml, period = rehearse_storm(pilot, "mesh", 80)
    replay = replay_period(pilot, *period)
    cases = replay["cases"]
    assert replay["answer"].startswith("Control saved") and replay["controlled_site_count"] == 4
    assert all(site["fit"]["sample_count"] > 0 for site in replay["sites"])
    # The model follows the logged commands and trips, so this holds even if a busy machine stalls the sites.
    assert cases["operated"]["river_spill_ml"] == pytest.approx(true_spill_ml, rel=0.05)
    assert 0 < cases["mesh"]["river_spill_ml"] < 0.92 * cases["passive"]["river_spill_ml"]
    assert {gauge["site"]: gauge["depth_mm"] for gauge in replay["gauges"]} == pytest.approx(
        {"N3": 12, "N7": 11}, abs=0.21)
    qualifications = list_qualifications(replay)
    print(true_spill_ml, cases, qualifications)
    assert not {"poor_fit", "spill_mismatch"} & qualifications.keys()
    assert true_spill_ml < 0.92 * cases["passive"]["river_spill_ml"] or "interruption" in qualifications

    with start_chromium() as driver:
        page = Page(driver)
        page.open((pilot.path / "replay/replay.html").as_uri(), PHONE_SIZE)
        assert page.read_text("h1") == "Qualified: " + replay["answer"].replace(" m3", " m³")
        assert sorted(page.read_table(".outfalls")) == sorted(
            [outfall["name"], *(f"{outfall[key] / 1e6:,.0f}" for key in ("passive_ml", "operated_ml")),
             ("" if outfall["is_metered_in_full"] else "at least ") + f"{outfall['metered_ml'] / 1e6:,.0f}"]
            for outfall in replay["outfalls"])
        assert {row[0]: row[4] for row in page.read_table(".fits")} == {
            site["name"]: f"{site['fit']['rms_error_m']:.2f}" for site in replay["sites"]}
        read_chart = "return document.querySelector('#levels canvas').toDataURL()"
        first_chart = page.run_script(read_chart)
        page.press_button(".fits tbody tr:last-child button")
        assert page.read_text("#charted-site") == page.read_table(".fits")[-1][0]
        page.wait_until(lambda: page.run_script(read_chart) != first_chart)
        assert not page.has_horizontal_overflow()


def test_a_shadow_pilot_gets_its_possible_saving_which_a_gap_or_a_wrong_model_qualifies(pilot):  # noqa: F811
    fault = '[[fault]]\nkind = "rain_gauge_dead"\nsites = ["N7"]\nstart_s = 5400\nduration_s = 1200\n'
    true_spill_ml, period = rehearse_storm(pilot, "shadow", 100, fault)
    replay = replay_period(pilot, *period, "--seeds", 1)
    cases = replay["cases"]
    assert cases["operated"] == cases["passive"]
    assert replay["answer"].startswith("No site was in control. Control would have saved")
    qualifications = list_qualifications(replay)
    assert "N7" in qualifications["rain_gap"]
    assert cases["passive"]["river_spill_ml"] == pytest.approx(true_spill_ml, rel=0.05)
    assert 0 < cases["mesh"]["river_spill_ml"] < 0.92 * true_spill_ml
    assert not {"poor_fit", "spill_mismatch"} & qualifications.keys()

    replace_text(pilot.path / "city.inp", r"^(S_N\d RG\d N\d) \S+", r"\1 3")
    wrong_replay = replay_period(pilot, *period, "--scenario", pilot.scenario)
    assert {"poor_fit", "spill_mismatch"} <= list_qualifications(wrong_replay).keys()

    assert "another replay" in pilot.run_command("replay", *period, "--out", pilot.path / "replay",
                                                 expected_status=2)
    (pilot.path / "replay.html").write_text("kept")
    pilot.run_command("replay", *period, "--out", pilot.path, "--force", expected_status=2)
    assert (pilot.path / "replay.html").read_text() == "kept"
