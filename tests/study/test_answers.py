"""A study in segments gives the answers of unbroken runs."""
import json
import statistics
from pathlib import Path
from typing import Any

import pytest
from conftest import (MODEL, SHOWERS, read_rows, run_program, run_study, run_unbroken, write_scenario)

OUTFLOW_KEYS = ["treated_ml", "river_spill_ml", "flood_ml", "other_outflow_ml"]
SLOW_MODEL = MODEL.replace("GATE CIRCULAR 0.25", "GATE CIRCULAR 0.04").replace("FLOW 0.002", "FLOW 0.0001")
SNOW_MODEL = MODEL.replace("300 1 0", "300 1 0 PACK") + """[TEMPERATURE]
TIMESERIES AIR
SNOWMELT 1 0.5 0.6 0 50 0
[TIMESERIES]
AIR 0:00 -5 200:00 -5 201:00 12 400:00 12
[SNOWPACKS]
PACK IMPERVIOUS 1 1 0 0.1 0 0 0
PACK PERVIOUS 1 1 0 0.1 0 0 0
"""
RDII_MODEL = MODEL + """[HYDROGRAPHS]
SLOW GAUGE
SLOW ALL LONG 0.1 20 3
[RDII]
TANK SLOW 10
"""


def run_parallel_study(scenario: Path, directory: Path) -> Any:
    """With the tolerance of a large city. By default, `passive` would join every cut of these small ones."""
    return run_study(scenario, directory, "--cut-tolerance-percent", 0.5)


def assert_mesh_is_within_scatter(scenario: Path, tmp_path: Path) -> None:
    """One run scatters by 1.2% with its seed, so 2% is three standard errors between two means of six."""
    studies = [run_study(scenario, tmp_path / f"study-{seed}", "--seed", seed) for seed in range(1, 7)]
    runs = [run_unbroken(scenario, tmp_path / f"mesh-{seed}", "mesh", seed) for seed in range(1, 7)]
    mean_ml = statistics.mean(study["policies"]["mesh"]["water"]["river_spill_ml"] for study in studies)
    assert mean_ml == pytest.approx(statistics.mean(run["water"]["river_spill_ml"] for run in runs), rel=0.02)


def assert_matches_passive_run(study, scenario, tmp_path, tolerance):
    summary = run_unbroken(scenario, tmp_path / "passive", "passive")
    water = study["policies"]["passive"]["water"]
    assert water["inflow_ml"] == pytest.approx(summary["water"]["inflow_ml"], rel=1e-6)
    assert summary["water"]["river_spill_ml"] > 0
    assert water["river_spill_ml"] == pytest.approx(summary["water"]["river_spill_ml"], rel=tolerance)
    return summary


# Each segment boots its controllers, also at a joined cut.
@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="README.md, Known issues")
def test_without_noise_or_loss_a_study_is_within_one_percent_of_an_unbroken_run(tmp_path: Path) -> None:
    tables = "[radio]\nloss = [0, 0]\nhop_delay_s = [4, 4]\n[sensors]\nnoise_m = 0\n"
    scenario = write_scenario(tmp_path, tables=tables)
    for seed in range(1, 7):
        study = run_study(scenario, tmp_path / f"study-{seed}", "--seed", seed)
        run = run_unbroken(scenario, tmp_path / f"mesh-{seed}", "mesh", seed)
        ratio = study["policies"]["mesh"]["water"]["river_spill_ml"] / run["water"]["river_spill_ml"]
        assert ratio == pytest.approx(1, abs=0.06)
        if ratio != pytest.approx(1, abs=0.01):
            pytest.fail(f"with seed {seed}, the study spills {ratio:.3f} times as much")


def test_years_counts_and_storms_are_those_of_unbroken_runs(tmp_path):
    scenario = write_scenario(tmp_path)
    study = run_parallel_study(scenario, tmp_path / "out")
    assert_mesh_is_within_scatter(scenario, tmp_path)
    summary = assert_matches_passive_run(study, scenario, tmp_path, 1e-4)
    rows = read_rows(tmp_path / "out/annual.csv")
    assert list(rows[0]) == ["policy", "year", "outfall", "volume_m3", "duration_h", "count_12_24"]
    expected_rows = read_rows(tmp_path / "passive/annual.csv")
    assert [row["policy"] for row in rows] == ["passive"] * 4 + ["mesh"] * 4
    for row, expected_row in zip(rows, expected_rows):
        for key in "year", "outfall", "count_12_24":
            assert row[key] == expected_row[key]
        for key in "volume_m3", "duration_h":
            assert float(row[key]) == pytest.approx(float(expected_row[key]), rel=1e-3)
    assert [storm["start_s"] for storm in study["storms"]] == [
        storm["start_s"] for storm in summary["storms"]]
    assert [storm["passive"]["river_spill_ml"] for storm in study["storms"]] == pytest.approx(
        [storm["river_spill_ml"] for storm in summary["storms"]], rel=1e-3)
    assert [year["captured_fraction"] for year in study["policies"]["passive"]["years"]] == pytest.approx(
        [year["captured_fraction"] for year in summary["years"]], rel=1e-3)
    assert study["storms"][2]["depth_mm"] == pytest.approx((25 + 8) * 1.025)
    assert study["storms"][2]["peak_mm_per_h"] == pytest.approx(25 * 1.025)


def test_two_spills_in_one_block_count_once_across_a_cut(tmp_path):
    """The block from 16 h to 40 h holds the spills at 17 h and 37 h."""
    scenario = write_scenario(tmp_path, showers=[(4, 15), (17, 15), (37, 15)], duration_h=60)
    passive = run_parallel_study(scenario, tmp_path / "out")["policies"]["passive"]
    assert (tmp_path / "out/segments/results/passive-0-36.json").exists() and passive["cuts"]["count"] > 0
    assert {row["outfall"]: row["count_12_24"] for row in passive["annual"]}["RIVER"] == 2


def test_each_segment_balances_and_the_cuts_account_for_the_rest(tmp_path):
    study = run_study(write_scenario(tmp_path, SLOW_MODEL), tmp_path / "out", "--cut-tolerance-percent", 100)
    for policy in study["policies"].values():
        water, cuts = policy["water"], policy["cuts"]
        assert policy["promises"]["P3"]["verdict"] == "held" and policy["max_segment_imbalance_ml"] == 0
        assert cuts["largest_mismatch_ml"] > 20e6 and "imbalance_ml" not in water
        assert (water["initial_storage_ml"] + water["inflow_ml"] + cuts["net_mismatch_ml"] ==
                water["final_storage_ml"] + sum(water[key] for key in OUTFLOW_KEYS))


def test_segments_are_joined_where_a_tank_has_not_drained(tmp_path):
    scenario = write_scenario(tmp_path, SLOW_MODEL)
    unjoined = run_study(scenario, tmp_path / "out", "--cut-tolerance-percent", 100)["policies"]["passive"]
    study = run_parallel_study(scenario, tmp_path / "out")
    summary = assert_matches_passive_run(study, scenario, tmp_path, 0.002)
    assert study["policies"]["passive"]["cuts"]["joined_count"] > unjoined["cuts"]["joined_count"]
    assert unjoined["water"]["river_spill_ml"] < 0.95 * summary["water"]["river_spill_ml"]


def test_a_gate_that_a_rule_has_latched_stays_so_across_cuts(tmp_path):
    rule = "[CONTROLS]\nRULE LATCH\nIF NODE TANK DEPTH > 1\nTHEN ORIFICE THROTTLE SETTING = 0.5\n"
    scenario = write_scenario(tmp_path, MODEL + rule)
    study = run_parallel_study(scenario, tmp_path / "out")
    assert study["policies"]["passive"]["cuts"]["joined_count"] >= 5
    assert_matches_passive_run(study, scenario, tmp_path, 1e-3)


STORM_PUMP = "[PUMPS]\nSTORM CHAMBER WORKS HEAD OFF 0 0\n[CURVES]\nHEAD PUMP4 0 0 0.3 0 0.4 0.05 3 0.05\n"
THROTTLING = """AND NODE CHAMBER DEPTH > 0.2
THEN ORIFICE THROTTLE SETTING = 0.3
ELSE ORIFICE THROTTLE SETTING = 1"""
RULES_WITH_MEMORY = {
    "latched-pump": "RULE A\nIF SIMULATION DATE = 12/26/2026\nTHEN PUMP STORM STATUS = ON",
    "small-latch": "RULE A\nIF SIMULATION DATE = 12/26/2026\nTHEN ORIFICE THROTTLE SETTING = 0.76",
    "curve-of-time": "RULE A\nIF SIMULATION TIME > 0\nTHEN ORIFICE THROTTLE SETTING = CURVE DAYS",
    "expression-of-time":
        f"VARIABLE AGE = SIMULATION TIME\nEXPRESSION LATE = AGE - 5\nRULE A\nIF LATE > 0\n{THROTTLING}",
    "timer": f"RULE A\nIF ORIFICE THROTTLE TIMEOPEN > 100\n{THROTTLING}",
    "past-rain": f"RULE A\nIF GAGE GAUGE 48 > 10\n{THROTTLING}"}


@pytest.mark.parametrize("name", RULES_WITH_MEMORY)
def test_a_rule_keeps_its_history_across_cuts(tmp_path: Path, name: str) -> None:
    tables = f"{STORM_PUMP}DAYS CONTROL 0 1 4 1 5 0.3 13 0.3\n[CONTROLS]\n{RULES_WITH_MEMORY[name]}\n"
    scenario = write_scenario(tmp_path, MODEL + tables + "[OUTFALLS]\nWORKS 6 FREE\n")
    scenario.write_text(scenario.read_text().replace('"PLANT"', '"PLANT", "WORKS"'))
    assert_matches_passive_run(run_parallel_study(scenario, tmp_path / "out"), scenario, tmp_path, 1e-3)


@pytest.mark.parametrize("model", [SNOW_MODEL, RDII_MODEL], ids=["snow", "rdii"])
def test_hydrology_continues_across_cuts(tmp_path, model):
    scenario = write_scenario(tmp_path, model)
    study = run_parallel_study(scenario, tmp_path / "out")
    assert study["policies"]["passive"]["cuts"]["count"] >= 5
    assert_matches_passive_run(study, scenario, tmp_path, 1e-3)


def test_a_dry_segment_of_a_model_with_an_inflow_series_has_dry_weather(tmp_path: Path) -> None:
    model = MODEL + "[INFLOWS]\nCHAMBER FLOW TRADE FLOW 1 1\n[TIMESERIES]\nTRADE 0 0.004\nTRADE 400 0.004\n"
    scenario = write_scenario(tmp_path, model, showers=[(20, 25), (280, 25)])
    control = run_parallel_study(scenario, tmp_path / "out")["policies"]["passive"]["control"]
    expected_ml = run_unbroken(scenario, tmp_path / "passive", "passive")["control"]["wet_weather_inflow_ml"]
    assert control["wet_weather_inflow_ml"] == pytest.approx(expected_ml, rel=1e-6)


@pytest.mark.parametrize("showers, expected_text", [
    ([(4, 10)], ", 1 storm\n"), ([(20, 10), (50, 10)], ", 2 storms\n"), ([(20, 0)], ", 0 storms\n")])
def test_a_dry_start_is_no_storm(tmp_path: Path, showers: list[tuple[int, int]], expected_text: str) -> None:
    scenario = write_scenario(tmp_path, showers=showers, duration_h=60)
    assert expected_text in run_program("study", scenario, "--out", tmp_path / "out", "--jobs", 2)


def test_a_coarse_gauge_and_missing_rain_are_reported(tmp_path: Path) -> None:
    model = MODEL + ("[RAINGAGES]\nHOURLY INTENSITY 1:00 1 TIMESERIES DRY\n[SUBCATCHMENTS]\n"
                     "ROOF HOURLY TANK 1 100 100 1 0\n[SUBAREAS]\nROOF 0.012 0.1 1 2 25 OUTLET\n")
    scenario = write_scenario(tmp_path, model, duration_h=6)
    scenario.write_text(scenario.read_text().replace('"none"', '"dry"'))
    rows = [f"{minute},{1 + minute % 7},{1 + minute // 60}\n" for minute in range(180)]
    (tmp_path / "rain.csv").write_text("minute,GAUGE,HOURLY\n" + "".join(rows) + "180,NaN,0\n181,0,0\n")
    rain = run_parallel_study(scenario, tmp_path / "out")["rain"]
    assert (rain["years"][0]["step_s"], rain["years"][0]["is_coarse"]) == (3600, True)
    assert ["marked as missing" in warning for warning in rain["warnings"]] == [True]


def test_faults_and_orders_keep_their_times_and_are_never_cut(tmp_path):
    order = '[[operator]]\naction = "{}"\nasset = "GATE"\ntime_s = {}\nby = "crew"\n'
    tables = (f'[[fault]]\nkind = "actuator_stuck"\nsites = ["TANK"]\nstart_s = {3600 * 200}\n'
              f"duration_s = {3600 * 40}\n" + order.format("lockout", 3600 * 80) +
              order.format("release", 3600 * 170))
    scenario = write_scenario(tmp_path, tables=tables)
    run_parallel_study(scenario, tmp_path / "out")
    starts_h = [int(path.name.split("-")[1]) for path in tmp_path.glob("out/segments/results/*.json")]
    assert len(starts_h) > 4 and not any(80 <= hour <= 182 or 200 <= hour <= 252 for hour in starts_h)
    assert_mesh_is_within_scatter(scenario, tmp_path)


def test_an_override_that_an_outage_delays_is_not_cut(tmp_path: Path) -> None:
    tables = (f'[[fault]]\nkind = "historian_outage"\nstart_s = {3600 * 40}\nduration_s = {3600 * 50}\n'
              f'[[operator]]\naction = "override"\nasset = "GATE"\ntime_s = {3600 * 41}\nby = "operator"\n'
              f"setting = 0.5\nfor_s = {3600 * 100}\n")
    run_parallel_study(write_scenario(tmp_path, tables=tables), tmp_path / "out")
    starts_h = [int(path.name.split("-")[1]) for path in tmp_path.glob("out/segments/results/*.json")]
    assert len(starts_h) > 4 and not any(40 <= hour <= 190 for hour in starts_h)


def test_water_that_is_held_at_the_end_is_judged_after_it_has_drained(tmp_path):
    scenario = write_scenario(tmp_path, showers=[*SHOWERS[:3], (98, 12)], duration_h=99.5)
    storage = run_parallel_study(scenario, tmp_path / "out")["harm"]["checks"][-1]
    assert storage["status"] == "none" and "72 h longer" in storage["text"]


def test_a_city_without_a_controlled_actuator_is_simulated_once(tmp_path):
    scenario = write_scenario(tmp_path)
    (tmp_path / "sites.csv").write_text("node,actuators,max_depth_m\nTANK,,2.4\n")
    study = run_parallel_study(scenario, tmp_path / "out")
    assert not study["has_control"] and study["policies"]["mesh"] == study["policies"]["passive"]
    assert not list((tmp_path / "out/segments/results").glob("mesh*"))


def test_a_broken_promise_is_reported_with_its_segment_and_keeps_its_evidence(tmp_path):
    tables = f'[[fault]]\nkind = "partition"\nsites = ["TANK"]\nstart_s = {3600 * 220}\nduration_s = 1e8\n'
    scenario = write_scenario(tmp_path, tables=tables)
    (tmp_path / "sites.csv").write_text(
        "node,actuators,max_depth_m,gateway\nTANK,GATE,2.4,false\nCHAMBER,,,true\n")
    assert "BROKEN" in run_program("study", scenario, "--out", tmp_path / "out", "--jobs", 2,
                                   expected_status=1)
    promise = json.loads((tmp_path / "out/study.json").read_text())["policies"]["mesh"]["promises"]["P2"]
    [segment] = promise["segments"]
    assert "BROKEN" in run_program("audit", tmp_path / "out/segments/failed-audits" / segment["name"],
                                   expected_status=1)
