"""A study's figures are right, or the command says why it cannot give them."""
import csv
import fcntl
import json
import os
import shutil
from pathlib import Path

import pytest
from tank_study import (SHUT_GATE, TANK_MODEL, THROTTLE_SITE, THROTTLED_MODEL, TWO_BURSTS, WIDE_GATE_MODEL,
                        compare_mesh, judge_longer_storage, measure_gain_fraction, run_program,
                        write_scenario)

PLANTS = ["native", pytest.param("swmm", marks=pytest.mark.skipif(
    "STORMMESH_SWMM_LIBRARY" not in os.environ, reason="STORMMESH_SWMM_LIBRARY is not set"))]
STUCK_GATE = '[[fault]]\nkind = "actuator_stuck"\nstart_s = 0\nduration_s = 20000\nsites = ["T1"]\n'
# A manhole with a low rim drains into the tank.
PONDING_MODEL = TANK_MODEL + """[OPTIONS]
ALLOW_PONDING YES
[JUNCTIONS]
J1 10.1 1.4 0 0 500
[CONDUITS]
C1 J1 T1 50 0.013 0 0 0 0
[XSECTIONS]
C1 CIRCULAR 0.8 0 0 0
"""


@pytest.fixture(autouse=True)
def working_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def write_gauge_scenario(value):
    Path("gauge.dat").write_text(f"ST 2024 6 1 0 0 10\nST 2024 6 1 0 5 {value}\n")
    return write_scenario(model=TANK_MODEL.replace("1 TIMESERIES TS", '1 FILE "gauge.dat" ST MM'), rain="")


def test_report_simulates_no_baselines_on_a_changed_gauge_file():
    run_program("run", write_gauge_scenario(10), "--out", "run")
    write_gauge_scenario(20)
    assert "no baselines" in run_program("report", "run")
    assert not Path("run/baselines.json").exists()


@pytest.mark.parametrize("rain_format", ["INTENSITY", "CUMULATIVE"])
def test_a_negative_reading_in_a_gauge_file_is_refused(rain_format):
    scenario = write_gauge_scenario(-999)
    Path("city.inp").write_text(Path("city.inp").read_text().replace("INTENSITY", rain_format))
    assert "is -999" in run_program("check", scenario, expected_status=2)


def test_rain_after_the_run_is_no_stored_water():
    scenario = write_scenario(model=THROTTLED_MODEL, rain="0,0\n180,1\n220,0\n4500,1.5\n4540,0",
                              sites=THROTTLE_SITE)
    assert judge_longer_storage(scenario, "native")["status"] == "none"


@pytest.mark.parametrize("plant", PLANTS)
def test_a_later_storm_in_an_inflow_series_is_no_stored_water(plant):
    points = "".join(f"Q {hour} 0\nQ {hour + 0.1} 0.03\nQ {hour + 0.6} 0.03\nQ {hour + 0.7} 0\n"
                     for hour in (3, 75))
    scenario = write_scenario(model=f"{THROTTLED_MODEL}[INFLOWS]\nT1 FLOW Q\n[TIMESERIES]\n{points}",
                              rain="0,0", sites=THROTTLE_SITE)
    assert judge_longer_storage(scenario, plant)["status"] == "none"


@pytest.mark.parametrize("plant", PLANTS)
def test_the_effect_of_an_order_does_not_count_as_that_of_control(plant):
    scenario = write_scenario(rain="0,0\n10,2\n130,0", tables=SHUT_GATE.format(20_000))
    policies = compare_mesh(scenario, "--plant", plant, "--policy", "equal-filling")["policies"]
    assert policies["mesh"]["river_m3"] > 100
    assert policies["passive"]["river_m3"] == pytest.approx(policies["mesh"]["river_m3"], abs=1)
    assert policies["mesh"]["harm"]["status"] == "none"
    assert "equal-filling" not in policies
    assert "cannot obey" in run_program("run", scenario, "--policy", "equal-filling", "--out", "run",
                                        expected_status=2)
    for command in "audit", "report":
        run_program(command, "out/runs/city.passive.1")


def test_a_baseline_with_orders_that_the_run_lacks_is_refused():
    run_program("run", write_scenario(), "--out", "mesh")
    run_program("run", write_scenario(tables=SHUT_GATE.format(7200)), "--policy", "passive", "--out", "base")
    assert "orders differ" in run_program("harm", "mesh", "base", expected_status=2)


def test_little_is_left_to_gain_from_a_small_tank_upstream():
    """T0 holds 4 m3, and the open gate of T1 is optimal."""
    model = (WIDE_GATE_MODEL + "[STORAGE]\nT0 15 4 0 FUNCTIONAL 0 0 1\n[ORIFICES]\nG0 T0 T1 SIDE 0 0.65\n"
             "[XSECTIONS]\nG0 CIRCULAR 0.1 0 0 0\n[DWF]\nT0 FLOW 0.001\n")
    gain_fraction = measure_gain_fraction(write_scenario(model=model, rain=TWO_BURSTS, sites="T0,G0,3\n"))
    assert gain_fraction <= 0.1


def test_nothing_is_left_to_gain_where_an_open_gate_is_optimal():
    assert measure_gain_fraction(write_scenario(model=WIDE_GATE_MODEL, rain=TWO_BURSTS)) < 0.1
    rule = "[CONTROLS]\nRULE R\nIF SIMULATION TIME > 0\nTHEN ORIFICE G1 SETTING = 0.5\n"
    total = compare_mesh(write_scenario(model=WIDE_GATE_MODEL + rule, rain=TWO_BURSTS))
    assert (total["estimate_m3"] or 0) < 0.9 * total["policies"]["passive"]["spill_m3"]


@pytest.mark.parametrize("rows, message", [("[ADJUSTMENTS]\nRAINFALL" + " 0.5" * 12, "time series differ"),
                                           ("[DWF]\nT1 FLOW 0.01", "inflows differ"),
                                           ('[INFLOWS]\nT1 FLOW "" FLOW 1 1 0.01', "inflows differ")])
def test_a_baseline_with_other_rain_factors_or_inflows_is_refused(rows, message):
    run_program("run", write_scenario(), "--out", "mesh")
    run_program("run", write_scenario(model=f"{TANK_MODEL}{rows}\n"), "--policy", "passive", "--out", "base")
    assert message in run_program("harm", "mesh", "base", expected_status=2)


@pytest.mark.parametrize("model, expected_status", [
    *((f"{TANK_MODEL}{rows}\n", 2) for rows in [
        "[OPTIONS]\nIGNORE_RDII YES", "[OPTIONS]\nINFILTRATION MODIFIED_HORTON",
        "[ADJUSTMENTS]\nCONDUCTIVITY" + " 3" * 12, "[TEMPERATURE]\nWINDSPEED MONTHLY" + " 3" * 12]),
    (TANK_MODEL.replace("0:05 1", "0:05 2"), 2),
    (TANK_MODEL.replace("RIVER 9 FREE", "RIVER 9 FIXED 11"), 2),
    (TANK_MODEL.replace("RIVER 9 FREE", "RIVER 9 TIDAL C") + "[CURVES]\nC TIDAL 0 9 12 11 24 9\n", 2),
    (TANK_MODEL + "[OPTIONS]\nIGNORE_RDII NO\nINFILTRATION HORTON\n", 0),
], ids=["rdii", "infiltration", "conductivity", "wind", "snow", "stage", "tide", "defaults"])
def test_a_baseline_with_other_options_climate_or_tides_is_refused(model, expected_status):
    run_program("run", write_scenario(), "--out", "mesh")
    run_program("run", write_scenario(model=model), "--policy", "passive", "--out", "base")
    output = run_program("harm", "mesh", "base", expected_status=expected_status)
    assert ("inflows differ" if expected_status else "Harm: none") in output


@pytest.mark.parametrize("daily_factor, tables, expected_status",
                         [("1.00", "", 0), ("9", "", 2), ("1", "warmup_h = 2\n", 2)])
def test_a_baseline_with_another_pattern_or_warm_up_is_refused(daily_factor, tables, expected_status):
    model = TANK_MODEL + "[DWF]\nT1 FLOW 0.001 P\n[PATTERNS]\nP DAILY"
    run_program("run", write_scenario(model=model + " 1" * 7), "--out", "mesh")
    scenario = write_scenario(model=model + f"  {daily_factor}" * 7, tables=tables)
    run_program("run", scenario, "--policy", "passive", "--out", "base")
    output = run_program("harm", "mesh", "base", expected_status=expected_status)
    assert ("inflows differ" if expected_status else "Harm: none") in output


def test_compare_replaces_nothing_while_one_of_its_runs_is_busy():
    arguments = ["compare", write_scenario(), "--policy", "mesh", "--out", "out", "--jobs", 1, "--force"]
    run_program(*arguments)
    paths = sorted(Path("out").rglob("*"))
    descriptor = os.open("out/runs/city.mesh.1", os.O_RDONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    assert "another command" in run_program(*arguments, expected_status=2)
    os.close(descriptor)
    assert sorted(Path("out").rglob("*")) == paths


@pytest.mark.parametrize("command", ["report", "export"])
@pytest.mark.parametrize("is_cut_short", [False, True])
def test_a_damaged_time_series_is_refused(command, is_cut_short):
    run_program("run", write_scenario(), "--out", "run")
    content = bytearray(Path("run/time_series.bin").read_bytes())
    content[len(content) // 3] ^= not is_cut_short
    Path("run/time_series.bin").write_bytes(content[:-10] if is_cut_short else content)
    assert "time_series.bin: damaged or cut short" in run_program(command, "run", expected_status=2)


def test_report_refuses_another_runs_historian_and_an_event_window_that_is_no_number():
    run_program("run", write_scenario(), "--out", "run")
    assert "--events-from-h" in run_program("report", "run", "--events-from-h", "nan", expected_status=2)
    run_program("run", write_scenario("other", rain="0,20\n90,0"), "--out", "other")
    shutil.copy("other/historian.sqlite", "run")
    assert "another run" in run_program("report", "run", expected_status=2)


@pytest.mark.parametrize("changes", [{"rain": "0,20\n60,0"}, {"model": TANK_MODEL.replace("RIVER", "LAKE")}])
def test_harm_refuses_the_passive_run_of_another_storm_or_city(changes):
    run_program("run", write_scenario(), "--out", "run")
    run_program("run", write_scenario("other", **changes), "--policy", "passive", "--out", "other")
    assert "expected the same scenario" in run_program("harm", "run", "other", expected_status=2)


def test_harm_refuses_other_treatment_outfalls_foreign_longer_runs_and_a_mix_of_releases():
    run_program("run", write_scenario(), "--out", "run")
    for name, options in ("passive", []), ("treated", ["--treatment", "RIVER"]):
        run_program("run", "city.toml", "--policy", "passive", "--out", name, *options)
    assert "treatment outfalls differ" in run_program("harm", "run", "treated", expected_status=2)
    for policy in "mesh", "passive":
        run_program("run", write_scenario("other", TANK_MODEL.replace("RIVER", "LAKE")), "--policy", policy,
                    "--duration-h", 76, "--out", f"long-{policy}")
    run_program("harm", "run", "passive", "--longer", "long-mesh", "long-passive", expected_status=2)
    path = Path("run/summary.json")
    path.write_text(path.read_text().replace("peak_ponds_ml", "absent"))
    assert "this release" in run_program("harm", "run", "passive", expected_status=2)


@pytest.mark.skipif("STORMMESH_SWMM_LIBRARY" not in os.environ, reason="STORMMESH_SWMM_LIBRARY is not set")
def test_ponded_water_is_measured_on_swmm_under_kinematic_routing():
    model = (PONDING_MODEL.replace("DYNWAVE", "KINWAVE").replace("S1 RG1 T1", "S1 RG1 J1")
             .replace("C1 CIRCULAR 0.8", "C1 CIRCULAR 0.3"))
    volumes_ml = []
    for plant in "native", "swmm":
        run_program("run", write_scenario(model=model), "--policy=passive", "--plant", plant, "--out", plant)
        volumes_ml.append(json.loads(Path(plant, "summary.json").read_text())["water"]["peak_ponds_ml"]["J1"])
    assert volumes_ml[1] == pytest.approx(volumes_ml[0], rel=0.1)


def test_a_flag_long_before_the_run_is_ignored():
    scenario = write_gauge_scenario(10)
    Path("gauge.dat").write_text("ST 2019 6 1 0 0 -999\n" + Path("gauge.dat").read_text())
    run_program("check", scenario)


def test_ponded_water_has_a_volume_and_counts_as_flooding():
    scenario = write_scenario(model=PONDING_MODEL, rain="0,1\n180,0", tables=SHUT_GATE.format(14_400))
    run_program("run", scenario, "--series-step-s", 600, "--out", "run")
    run_program("run", write_scenario("open", PONDING_MODEL, "0,1\n180,0"), "--policy", "passive",
                "--out", "open")
    assert "flooding, most at J1" in run_program("harm", "run", "open", expected_status=1)
    run_program("export", "run")
    with open("run/export/node_series.csv", newline="") as file:
        last_row = [row for row in csv.DictReader(file) if row["node"] == "J1"][-1]
    assert float(last_row["volume_m3"]) == pytest.approx(500 * (float(last_row["depth_m"]) - 1.4), abs=1)


@pytest.mark.parametrize("first_rate, has_warning", [(5, True), (2, False)])
def test_an_evaporation_series_that_swmm_starts_differently_gives_a_warning(first_rate, has_warning):
    model = (f"{TANK_MODEL}[EVAPORATION]\nTIMESERIES E\n[TIMESERIES]\nE 04/01/2024 0:00 {first_rate}\n"
             "E 05/01/2024 0:00 2\nE 07/01/2024 0:00 3\n")
    assert ("evaporation series" in run_program("check", write_scenario(model=model))) == has_warning


def test_no_policy_spills_less_than_the_bound_or_the_estimate_when_a_tank_seeps():
    # The tank drains into a regulator that overflows, so water that is held in it seeps away instead.
    model = (TANK_MODEL.replace("FUNCTIONAL 0 0 100 0 0", "FUNCTIONAL 300 1 10 0 0 0 300 0")
             .replace("G1 T1 WWTP", "G1 T1 T2").replace("G1 CIRCULAR 0.15", "G1 CIRCULAR 0.8") + """[STORAGE]
T2 9 3 0 FUNCTIONAL 0 0 10 0 0
[OUTFALLS]
RIVER2 8 FREE
[ORIFICES]
G2 T2 WWTP SIDE 0 0.65 NO 0
[WEIRS]
W2 T2 RIVER2 TRANSVERSE 0.6 1.8
[XSECTIONS]
G2 CIRCULAR 0.15 0 0 0
W2 RECT_OPEN 1 5 0 0
""")
    scenario = write_scenario(model=model, rain="0,8\n900,0",
                              tables=SHUT_GATE.format(86_400).replace("setting = 0", "setting = 0.05"))
    run_program("compare", scenario, "--policy", "mesh", "--duration-h", 24, "--out", "out", "--jobs", 1)
    total = json.loads(Path("out/comparison.json").read_text())["total"]
    mesh_m3 = total["policies"]["mesh"]["spill_m3"]
    unordered = compare_mesh(write_scenario(model=model, rain="0,8\n900,0"), "--duration-h", 24)
    assert mesh_m3 < unordered["policies"]["passive"]["spill_m3"] - 1000
    assert total["bound_m3"] <= mesh_m3
    assert total["estimate_m3"] is None or total["estimate_m3"] <= mesh_m3 + 0.5


@pytest.mark.parametrize("changes, message", [({"rain": "0,20\n60,0"}, "rain or time series differ"),
                                              ({"tables": STUCK_GATE}, "faults or orders differ"),
                                              ({"rain": "0,10\n60,0\n200,0"}, "Harm: none")])
def test_longer_runs_must_match_until_the_shorter_ones_end(changes, message):
    scenario = write_scenario(rain="0,10\n60,0\n240,5\n300,0")
    for policy in "mesh", "passive":
        run_program("run", scenario, "--policy", policy, "--out", policy)
        run_program("run", write_scenario("other", **changes), "--policy", policy, "--duration-h", 76,
                    "--out", f"long-{policy}")
    assert message in run_program("harm", "mesh", "passive", "--longer", "long-mesh", "long-passive",
                                  expected_status=2 if "differ" in message else 0)


@pytest.mark.parametrize("old, new, message", [
    ('"WWTP"', '"RIVER"', "treatment outfalls differ"),
    ("[storm]", 'other_outfalls = ["RIVER"]\n[storm]', "other_outfalls differ"),
    ("[storm]", STUCK_GATE + "[storm]", "actuator_stuck faults differ"),
    ("[storm]", STUCK_GATE.replace("actuator_stuck", "crash") + "[storm]", "Harm: none")])
def test_a_summary_alone_identifies_its_outfall_classes_and_stuck_actuators(old, new, message):
    scenario = Path(write_scenario())
    for policy in "local", "passive":
        run_program("run", scenario, "--policy", policy, "--out", policy)
        shutil.copy(f"{policy}/summary.json", f"{policy}.json")
        scenario.write_text(scenario.read_text().replace(old, new))
    assert message in run_program("harm", "local.json", "passive.json",
                                  expected_status=2 if "differ" in message else 0)


@pytest.mark.parametrize("may_factor, june_factor, expected", [(0.5, 0.5, "true"), (0.5, 1, "false"),
                                                               (1, 0.1, "true")])
def test_dry_weather_counts_the_rain_after_its_monthly_factor(may_factor, june_factor, expected):
    model = (TANK_MODEL.replace("06/01/2024", "05/31/2024\nSTART_TIME 23:30")
             + '[INFLOWS]\nT1 FLOW "" FLOW 1 1 0.2\n'
             + f"[ADJUSTMENTS]\nRAINFALL 1 1 1 1 {may_factor} {june_factor} 1 1 1 1 1 1\n")
    run_program("run", write_scenario(model=model, rain="0,0.4\n60,0"), "--out", "run")
    run_program("report", "run", "--no-baselines")
    with open("run/spills.csv", newline="") as file:
        assert [row["dry_weather"] for row in csv.DictReader(file)] == [expected]


@pytest.mark.parametrize("flow_m3s", [0.5, 1.2, 4])
def test_an_open_gate_does_not_flood_a_manhole_that_has_no_other_link(flow_m3s):
    model = (TANK_MODEL + "[JUNCTIONS]\nJ1 18 2\n[CONDUITS]\nC1 J1 T1 257 0.013 0 0\n"
             f"[XSECTIONS]\nC1 CIRCULAR 2 0 0 0\n[DWF]\nJ1 FLOW {flow_m3s}\n")
    run_program("run", write_scenario(model=model, sites="J1,C1,\n"), "--policy", "passive", "--out", "run")
    assert json.loads(Path("run/summary.json").read_text())["water"]["flood_ml"] == 0
