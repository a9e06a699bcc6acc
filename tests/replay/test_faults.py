"""`stormmesh replay` of the stores of simulated runs, whose true spills are known under any fault."""

import calendar
import contextlib
import json
import re
import shutil
import sqlite3
import sys
import time
from pathlib import Path

import pytest

sys.path.append(str(Path(__file__).resolve().parents[1]))
from cluster.conftest import run_program  # noqa: E402
from deployment.conftest import GATE_SITES, pilot, replace_text  # noqa: E402, F401

DURATION_H = 4


def format_fault(kind, start_s, duration_s, sites=GATE_SITES):
    return (f'[[fault]]\nkind = "{kind}"\nstart_s = {start_s}\nduration_s = {duration_s}\n'
            + (f"sites = {json.dumps(sites)}\n" if sites else ""))


def format_orders(action, time_s, settings="", sites=GATE_SITES):
    return "".join(f'[[operator]]\naction = "{action}"\ntime_s = {time_s}\nasset = "G_{site}"\nby = "alice"\n'
                   + settings for site in sites)


def simulate_spill_ml(directory, policy):
    result = run_program("run", directory / "shower.toml", "--duration-h", DURATION_H, "--policy", policy,
                         "--out", directory / policy)
    assert result.returncode == 0, result.stdout + result.stderr
    return json.loads((directory / policy / "summary.json").read_text())["water"]["river_spill_ml"]


def replay_run(pilot, tables, mode="mesh"):  # noqa: F811
    """Returns replay.json, and the true spills with and without control."""
    pilot.commission(mode)
    with open(pilot.path / "shower.toml", "a") as scenario:
        scenario.write(tables)
    spills_ml = [simulate_spill_ml(pilot.path, policy) for policy in ("mesh", "passive")]
    shutil.copy(pilot.path / "mesh/historian.sqlite", pilot.deployment)
    deployment_id = pilot.read_config("historian")["program"]["deployment_id"]
    with contextlib.closing(sqlite3.connect(pilot.deployment / "historian.sqlite")) as database, database:
        database.execute("UPDATE store_state SET deployment_id = ?", [deployment_id])
    date = re.search(r"^START_DATE\s+(\S+)", (pilot.path / "city.inp").read_text(), re.MULTILINE)[1]
    start_s = calendar.timegm(time.strptime(date, "%m/%d/%Y"))
    replace_text(pilot.deployment / "deployment.toml", r"start_unix_s = \d+", f"start_unix_s = {start_s}")
    return replay_period(pilot), *spills_ml


def replay_period(pilot, *options):  # noqa: F811
    start_s = int(re.search(r"start_unix_s = (\d+)", (pilot.deployment / "deployment.toml").read_text())[1])
    start, end = (time.strftime("%FT%TZ", time.gmtime(start_s + 3600 * hour)) for hour in (0, DURATION_H))
    pilot.run_command("replay", "--from", start, "--to", end, "--seeds", 1, "--jobs", 1, "--force",
                      "--out", pilot.path / "replay", *options)
    return json.loads((pilot.path / "replay/replay.json").read_text())


def list_qualifications(replay):
    return [entry["kind"] for entry in replay["qualifications"]]


CASES = {
    "no_fault": "",
    "stuck_open": format_fault("actuator_stuck", 0, 20000),
    "stuck_while_throttled": format_fault("actuator_stuck", 2700, 5400),
    "plc_outage": format_fault("plc_outage", 3600, 20000),
    "short_plc_outage": format_fault("plc_outage", 4200, 600),
    "dead_for_good": format_fault("power_loss", 4200, 20000),
    "dead_for_a_while": format_fault("power_loss", 4200, 900),
    "pause": format_fault("pause", 4200, 300),
    "plant_pause": format_fault("plant_pause", 4200, 300, sites=None),
    "partition": format_fault("partition", 3600, 1800, sites=["N3", "N7"]),
    "dead_sensor": format_fault("sensor_zero", 3600, 3600),
    "lockout": format_orders("lockout", 300) + format_orders("release", 5400),
    "locked_override": (format_orders("override", 300, "setting = 0\nfor_s = 20000\n")
                        + format_orders("lockout", 600)),
    "locked_in_rain": (format_orders("override", 2400, "setting = 0\nfor_s = 20000\n")
                       + format_orders("lockout", 2800) + format_orders("release", 3600)),
    "override": format_orders("override", 600, "setting = 0.1\nfor_s = 7200\n"),
}


@pytest.mark.parametrize("name", CASES)
def test_the_saving_follows_what_happened(pilot, name):  # noqa: F811
    # The gauges stand at sites that no fault hits, so that the rain is known.
    pilot.edit_sites(r"^([^,]*),", r"\1,,")
    pilot.edit_sites("^node,,", "node,rain_gauge,")
    pilot.edit_sites("^N4,,", "N4,RG3,")
    pilot.edit_sites("^N8,,", "N8,RG1,")
    replay, true_ml, true_passive_ml = replay_run(pilot, CASES[name])
    operated_ml, passive_ml = (replay["cases"][case]["river_spill_ml"] for case in ("operated", "passive"))
    assert operated_ml == pytest.approx(true_ml, rel=0.01)
    assert passive_ml - operated_ml == pytest.approx(true_passive_ml - true_ml, abs=0.005 * true_passive_ml)
    assert ("interruption" in list_qualifications(replay)) == ("[[fault]]" in CASES[name])
    if name == "no_fault":
        assert true_ml < 0.9 * true_passive_ml
        assert 0 < replay["cases"]["mesh"]["river_spill_ml"] < 0.9 * passive_ml


def test_the_tips_of_a_coarse_gauge_revoke_no_simulated_permit(pilot):  # noqa: F811
    replace_text(pilot.path / "field.toml", "tip_mm = 0.2", "tip_mm = 1")
    replay, true_ml, true_passive_ml = replay_run(pilot, "[sensors]\nrain_tip_mm = 1\n")
    mesh_ml, passive_ml = (replay["cases"][case]["river_spill_ml"] for case in ("mesh", "passive"))
    assert passive_ml - mesh_ml > 0.9 * (true_passive_ml - true_ml) > 0


def test_dry_weather_before_a_plc_fails_is_no_gap_in_the_rain(pilot):  # noqa: F811
    fault = format_fault("plc_outage", 3600 * DURATION_H - 120, 3600)
    assert "rain_gap" not in list_qualifications(replay_run(pilot, fault)[0])


@pytest.mark.parametrize("setting", [0, 1])
def test_water_that_is_still_held_at_the_end_qualifies_the_saving(pilot, setting):  # noqa: F811
    orders = format_orders("override", 600, f"setting = {setting}\nfor_s = 20000\n")
    assert ("held_water" in list_qualifications(replay_run(pilot, orders)[0])) == (setting == 0)


def compute_saving_ml(replay, case):
    return replay["cases"]["passive"]["river_spill_ml"] - replay["cases"][case]["river_spill_ml"]


@pytest.mark.parametrize("name", ["override", "locked_override"])
def test_simulated_controllers_get_the_recorded_overrides(pilot, name):  # noqa: F811
    replay, true_ml, true_passive_ml = replay_run(pilot, CASES[name])
    assert compute_saving_ml(replay, "mesh") == pytest.approx(true_passive_ml - true_ml,
                                                              abs=0.005 * true_passive_ml)


def test_files_that_change_without_an_apply_change_no_replay(pilot):  # noqa: F811
    first = replay_run(pilot, "")[0]
    pilot.edit_sites(r"^(R6,G_R6|N7,G_N7),(.*),mesh$", r"\1,\2,local")
    replace_text(pilot.path / "city.inp", r"^(G_R2\s+(?:RECT_CLOSED|CIRCULAR)\s+)\S+", r"\g<1>0.05")
    assert replay_period(pilot) == first
    assert replay_period(pilot, "--scenario", pilot.scenario)["cases"] != first["cases"]


@pytest.mark.parametrize("site", ["R6", "N3"])
def test_a_later_removal_of_a_site_changes_no_saving(pilot, site):  # noqa: F811
    first = replay_run(pilot, "")[0]
    pilot.edit_sites(rf"^{site},.*\n", "")
    pilot.run_command("revoke", site, "--wait-s", 1, expected_status=1)
    pilot.apply_scenario("--offline")
    second = replay_period(pilot)
    assert compute_saving_ml(first, "operated") > 100e6
    for case in ("operated", "mesh"):
        assert compute_saving_ml(second, case) == pytest.approx(compute_saving_ml(first, case), rel=0.04)
    assert second["gauges"] == first["gauges"]
    assert list_qualifications(second) == list_qualifications(first)


def test_a_driven_gate_that_the_model_lacks_qualifies_the_saving(pilot):  # noqa: F811
    replay_run(pilot, "")
    for name in ("city.inp", "sites.csv"):
        replace_text(pilot.path / name, "G_R6", "NEW_GATE")
    replay = replay_period(pilot, "--scenario", pilot.scenario)
    assert replay["missing_assets"] == ["G_R6"] and "missing_assets" in list_qualifications(replay)


def test_a_replay_of_a_shadow_period_claims_no_control(pilot):  # noqa: F811
    fault = format_fault("power_loss", 4200, 900)
    replay = replay_run(pilot, fault, "shadow")[0]
    assert replay["controlled_site_count"] == 0
    assert "interruption" not in list_qualifications(replay)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="README.md, Known issues")
def test_an_error_of_the_models_runoff_leaves_the_saving_right(pilot):  # noqa: F811
    true_saving_ml = compute_saving_ml(replay_run(pilot, "")[0], "operated")
    model_path = pilot.path / "city.inp"
    replace_text(model_path, r"^(\S+ RG\d \S+ )([\d.]+)", lambda match: f"{match[1]}{0.8 * float(match[2])}")
    saving_ml = compute_saving_ml(replay_period(pilot, "--scenario", pilot.scenario), "operated")
    if saving_ml != pytest.approx(true_saving_ml, rel=0.04):
        pytest.fail(f"the saving is {saving_ml} ml; expected {true_saving_ml}")


def test_a_gate_that_is_released_at_a_high_level_returns_to_its_own_operation(pilot):  # noqa: F811
    pilot.edit_sites(r"^((?!R6,).*),shadow$", r"\1,local")
    orders = (format_orders("override", 2400, "setting = 0\nfor_s = 20000\n", ["N3"])
              + format_orders("lockout", 2800, sites=["N3"]) + format_orders("release", 3000, sites=["N3"]))
    replay, true_ml, true_passive_ml = replay_run(pilot, orders)
    assert compute_saving_ml(replay, "operated") == pytest.approx(true_passive_ml - true_ml,
                                                                  abs=0.005 * true_passive_ml)


def test_a_removed_sites_limit_may_lie_above_the_models_new_rim(pilot):  # noqa: F811
    replay_run(pilot, "")
    pilot.edit_sites(r"^N9,.*\n", "")
    replace_text(pilot.path / "city.inp", r"^(N9 13.584) 3.566", r"\1 1.7")
    assert "N9" in [site["name"] for site in replay_period(pilot, "--scenario", pilot.scenario)["sites"]]


def test_simulated_controllers_lock_a_gate_where_it_was_locked(pilot):  # noqa: F811
    """Their orders cross the radio, and so act a little later than the recorded ones."""
    replay, true_ml, _ = replay_run(pilot, CASES["locked_in_rain"])
    assert replay["cases"]["mesh"]["river_spill_ml"] == pytest.approx(true_ml, rel=0.04)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="README.md, Known issues")
def test_orders_in_rain_leave_the_simulated_saving_within_half_a_percent(pilot):  # noqa: F811
    replay, true_ml, true_passive_ml = replay_run(pilot, CASES["locked_in_rain"])
    error_ml = compute_saving_ml(replay, "mesh") - (true_passive_ml - true_ml)
    if abs(error_ml) > 0.005 * true_passive_ml:
        pytest.fail(f"the saving is off by {error_ml} ml, at a spill of {true_passive_ml} ml under `passive`")
