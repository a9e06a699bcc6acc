"""Studies on EPA SWMM agree with the model and with the native plant."""
import csv
import ctypes
import json
import os
import shutil
from pathlib import Path

import pytest
from all_storage import disable_storage_trial
from tank_study import (TANK_MODEL, THROTTLE_SITE, THROTTLED_MODEL, judge_longer_storage, run_program,
                        write_interface_file, write_scenario)

pytestmark = pytest.mark.skipif("STORMMESH_SWMM_LIBRARY" not in os.environ,
                                reason="STORMMESH_SWMM_LIBRARY is not set")


@pytest.fixture(autouse=True)
def working_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def run_scenario(scenario, *options):
    run_program("run", scenario, "--out", "run", "--force", *options)
    return json.loads(Path("run/summary.json").read_text())["water"]


def run_standalone(model):
    Path("initial.inp").write_text(model)
    library = ctypes.CDLL(os.environ["STORMMESH_SWMM_LIBRARY"])
    assert library.swmm_run(b"initial.inp", b"initial.rpt", b"initial.out") == 0


def write_noaa_scenario(depths_by_hour, network=TANK_MODEL, sites=""):
    """Each depth is in hundredths of an inch, and falls in the hour before its key."""
    rows = "".join(f"COOP:410427       202406{1 + hour // 24:02} {hour % 24:02}:00 {depth:<8} \n"
                   for hour, depth in depths_by_hour.items())
    Path("noaa.dat").write_text("STATION           DATE           HPCP     \n"
                                f"----------------- -------------- -------- \n{rows}")
    model = network.replace("INTENSITY 0:05 1 TIMESERIES TS", 'VOLUME 1:00 1 FILE "noaa.dat" 410427 IN')
    return write_scenario(model=model, rain="", sites=sites)


@pytest.mark.parametrize("quality", ["", "[POLLUTANTS]\nTSS MG/L 0 0 0 0\n"])
@pytest.mark.parametrize("warm_up", ["", "warmup_h = 0.1\n"])
def test_a_hot_start_is_taken_when_a_rule_acts_on_a_driven_link(quality, warm_up):
    model = (f"{TANK_MODEL}{quality}[CONTROLS]\nRULE R\nIF NODE T1 DEPTH > 1\nTHEN ORIFICE G1 SETTING = 0\n"
             f'[INFLOWS]\nT1 FLOW "" FLOW 1 1 0.5\n[FILES]\nSAVE HOTSTART "{Path.cwd()}/initial.hsf"\n')
    run_standalone(model)
    scenario = write_scenario(model=model.replace("SAVE HOTSTART", "USE HOTSTART"), tables=warm_up)
    passive = run_scenario(scenario, "--plant", "swmm", "--policy", "passive")
    local = run_scenario(scenario, "--plant", "swmm", "--policy", "local")
    assert passive["initial_storage_ml"] > 100e6
    for key in ("initial_storage_ml", "river_spill_ml"):
        assert local[key] == pytest.approx(passive[key], rel=1e-3)


@pytest.mark.parametrize("rain", ["0,0\n60,10\n120,0", ""], ids=["csv", "model"])
def test_the_monthly_factor_scales_the_first_rain_of_a_rain_file(rain):
    model = TANK_MODEL.replace("0:05", "1:00").replace("TS 0:00 0", "TS 1:00 10\nTS 2:00 0")
    scenario = write_scenario(model=f"{model}[ADJUSTMENTS]\nRAINFALL{' 1.3' * 12}\n", rain=rain)
    inflows_ml = [run_scenario(scenario, "--policy", "passive", "--plant", plant)["inflow_ml"]
                  for plant in ("native", "swmm")]
    assert inflows_ml[1] == pytest.approx(inflows_ml[0], rel=0.02)


def test_a_routing_step_of_20_s_interrupts_no_flow():
    Path("city.toml").write_text('[network]\nmodel = "model.inp"\ntreatment = ["O1"]\noverflows = ["J1"]\n')
    Path("model.inp").write_text(
        "[OPTIONS]\nFLOW_UNITS CMS\nFLOW_ROUTING DYNWAVE\nEND_TIME 2:00\nROUTING_STEP 20\nVARIABLE_STEP 0\n"
        "[JUNCTIONS]\nJ1 10 2\n[OUTFALLS]\nO1 9 FREE\n[CONDUITS]\nC1 J1 O1 1000 0.013 0 0\n"
        '[XSECTIONS]\nC1 CIRCULAR 0.3 0 0 0\n[INFLOWS]\nJ1 FLOW "" FLOW 1 1 0.5\n')
    flood_ml = run_scenario("city.toml", "--plant", "swmm", "--policy", "passive",
                            "--series-step-s", 60)["river_spill_ml"]
    run_program("export", "run")
    with open("run/export/node_series.csv") as file:
        series_m3 = 60 * sum(float(row["flooding_m3s"]) for row in csv.DictReader(file))
    assert series_m3 == pytest.approx(flood_ml / 1e6, rel=0.02) and flood_ml > 1e9
    with open("run/annual.csv") as file:
        assert max(float(row["duration_h"]) for row in csv.DictReader(file)) == pytest.approx(2, abs=0.05)


def test_rain_in_a_weather_service_format_is_not_dry_weather():
    assert run_scenario(write_noaa_scenario({2: 50}), "--plant", "swmm")["river_spill_ml"] > 0
    assert json.loads(Path("run/summary.json").read_text())["control"]["dry_weather_overflow_ml"] == 0
    run_program("report", "run", "--no-baselines")
    with open("run/spills.csv") as file:
        assert {row["dry_weather"] for row in csv.DictReader(file)} == {"false"}


def test_a_changed_file_in_a_weather_service_format_is_detected():
    run_scenario(write_noaa_scenario({2: 50}), "--plant", "swmm")
    assert "has changed" not in run_program("report", "run", "--no-baselines")
    run_program("run", write_noaa_scenario({2: 90}), "--plant=swmm", "--policy=passive", "--out", "passive")
    assert "has changed" in run_program("report", "run")
    assert "rain or time series differ" in run_program("harm", "run", "passive", expected_status=2)


def test_later_rain_in_a_weather_service_format_is_no_stored_water():
    scenario = write_noaa_scenario({2: 3, 76: 3}, THROTTLED_MODEL, THROTTLE_SITE)
    assert judge_longer_storage(scenario, "swmm")["status"] == "none"


@pytest.mark.parametrize("inflows", ["", "[INFLOWS]\nT1 FLOW Q\n[TIMESERIES]\nQ 0 0.002\nQ 1 0\n"])
def test_a_later_storm_in_a_routing_interface_file_is_no_stored_water(inflows):
    write_interface_file("flows.txt")
    model = f"{THROTTLED_MODEL}{inflows}[FILES]\nUSE INFLOWS flows.txt\n"
    check = judge_longer_storage(write_scenario(model=model, rain="", sites=THROTTLE_SITE), "swmm")
    assert check["status"] == "none"
    # The limit is 2% of the longer run's inflow, which must be that of the first storm.
    assert check["limit"] == pytest.approx(0.02 * (75.6 if inflows else 72), rel=0.01)


def test_a_later_storm_in_an_rdii_file_is_no_stored_water():
    write_interface_file("rdii.txt")
    model = (f"{THROTTLED_MODEL}[HYDROGRAPHS]\nH RG1\nH ALL SHORT 0.1 1 1\n[RDII]\nT1 H 1\n"
             "[FILES]\nUSE RDII rdii.txt\n")
    check = judge_longer_storage(write_scenario(model=model, rain="", sites=THROTTLE_SITE), "swmm")
    assert check["status"] == "none"
    assert check["limit"] == pytest.approx(0.02 * 72, rel=0.01)


@pytest.mark.parametrize("end_date", ["06/02/2024", "06/06/2024"])
def test_a_later_storm_in_a_runoff_file_is_no_stored_water(end_date):
    model = (THROTTLED_MODEL.replace("06/04/2024", end_date).replace("TS 0:00 0", "TS 1:00 9\nTS 75:00 9")
             + f'[POLLUTANTS]\nTSS MG/L 0 0 0 0\n[FILES]\nSAVE RUNOFF "{Path.cwd()}/runoff.bin"\n')
    run_standalone(model)
    scenario = write_scenario(model=model.replace("SAVE RUNOFF", "USE RUNOFF"), rain="", sites=THROTTLE_SITE)
    inflow_m3 = run_scenario(scenario, "--plant", "swmm", "--policy", "passive")["inflow_ml"] / 1e6
    check = judge_longer_storage(scenario, "swmm")
    assert check["status"] == "none"
    assert check["limit"] == pytest.approx(0.02 * inflow_m3, rel=0.01)


def test_the_rdii_of_later_rain_in_a_weather_service_format_is_no_stored_water():
    model = (THROTTLED_MODEL.replace("T1 10 100", "T1 0.01 100")
             + "[HYDROGRAPHS]\nH RG1\nH ALL SHORT 1 0.2 1\n[RDII]\nT1 H 10\n")
    scenario = write_noaa_scenario({2: 3, 75: 3}, model, THROTTLE_SITE)
    assert judge_longer_storage(scenario, "swmm")["status"] == "none"


@pytest.mark.parametrize("routing", ["DYNWAVE", "KINWAVE"])
def test_a_hot_start_is_taken_with_a_gate_on_a_conduit(routing):
    model = (TANK_MODEL.replace("DYNWAVE", routing) + "[POLLUTANTS]\nTSS MG/L 0 0 0 0\n[JUNCTIONS]\nJ1 13 3\n"
             "[CONDUITS]\nC1 J1 T1 200 0.013 0 2.5\n[XSECTIONS]\nC1 CIRCULAR 1 0 0 0\n"
             f'[INFLOWS]\nJ1 FLOW "" FLOW 1 1 0.2\n[FILES]\nSAVE HOTSTART "{Path.cwd()}/initial.hsf"\n')
    run_standalone(model)
    scenario = write_scenario(model=model.replace("SAVE HOTSTART", "USE HOTSTART"))
    expected = run_scenario(scenario, "--plant", "swmm", "--policy", "passive")
    Path("sites.csv").write_text("node,actuators\nT1,G1\nJ1,C1\n")
    gated = run_scenario(scenario, "--plant", "swmm", "--policy", "passive")
    assert gated["flood_ml"] == 0 and gated["initial_storage_ml"] > 200e6
    for key in ("initial_storage_ml", "river_spill_ml"):
        assert gated[key] == pytest.approx(expected[key], rel=0.01)


def test_rain_across_the_end_of_a_month_gets_both_factors():
    model = (TANK_MODEL.replace("START_DATE 06/01/2024", "START_DATE 05/31/2024\nSTART_TIME 22:30")
             + f"[ADJUSTMENTS]\nRAINFALL{' 1' * 5}{' 2' * 7}\n")
    scenario = write_scenario(model=model, rain="0,0\n60,10\n120,0")
    inflow_ml = run_scenario(scenario, "--policy", "passive", "--plant", "swmm")["inflow_ml"]
    assert inflow_ml == pytest.approx(1500e6, rel=0.04)


def test_a_gauge_that_only_a_rule_uses_gets_the_rain_of_the_scenario():
    scenario = write_scenario(model=TANK_MODEL + "[RAINGAGES]\nRG2 INTENSITY 0:05 1 TIMESERIES TS\n"
                              "[CONTROLS]\nRULE R\nIF GAGE RG2 INTENSITY > 1\nTHEN ORIFICE G1 SETTING = 0\n"
                              "ELSE ORIFICE G1 SETTING = 1\n")
    Path("city.csv").write_text("minute,RG1,RG2\n0,10,10\n60,0,0\n")
    native, swmm = (run_scenario(scenario, "--policy", "passive", "--plant", plant)["river_spill_ml"]
                    for plant in ("native", "swmm"))
    assert swmm == pytest.approx(native, rel=0.02)


KINEMATIC_MODEL = (TANK_MODEL.replace("DYNWAVE", "KINWAVE") + "[JUNCTIONS]\nJ1 13 3\nJ2 13 3\n[CONDUITS]\n"
                   "C1 J1 T1 200 0.013 0 2.5\nC2 J2 WWTP2 200 0.013 0 0\n[OUTFALLS]\nWWTP2 12 FREE\n"
                   "[XSECTIONS]\nC1 CIRCULAR 1 0 0 0\nC2 CIRCULAR 1 0 0 0\n")


def test_saved_rdii_enters_its_own_nodes_with_a_gate_on_a_conduit():
    model = (KINEMATIC_MODEL.replace("TS 0:00 0", "TS 0:00 30\nTS 0:05 30") + "[HYDROGRAPHS]\nH RG1\n"
             f'H ALL SHORT 1 1 1\n[RDII]\nJ1 H 10\nJ2 H 1\n[FILES]\nSAVE RDII "{Path.cwd()}/rdii.bin"\n')
    run_standalone(model)
    scenario = write_scenario(model=model.replace("SAVE RDII", "USE RDII"), rain="")
    expected = run_scenario(scenario, "--plant", "swmm", "--policy", "passive")
    Path("sites.csv").write_text("node,actuators\nT1,G1\nJ1,C1\n")
    gated = run_scenario(scenario, "--plant", "swmm", "--policy", "passive")
    assert expected["outfalls_ml"]["WWTP2"] > 40e6
    assert gated["outfalls_ml"] == pytest.approx(expected["outfalls_ml"], rel=0.02)


def test_a_gate_that_floods_its_joint_under_kinematic_routing_is_refused():
    scenario = write_scenario(model=KINEMATIC_MODEL + '[INFLOWS]\nJ1 FLOW "" FLOW 1 1 2\n')
    Path("sites.csv").write_text("node,actuators\nT1,G1\nJ1,C1\n")
    assert "FLOW_ROUTING DYNWAVE" in run_program("run", scenario, "--plant", "swmm", "--policy", "passive",
                                                 "--out", "run", expected_status=2)


@pytest.mark.parametrize("response", ["SHORT 0.5 1 1", "0.5 1 1 0 0 0 0 0 0"], ids=["named", "older_format"])
@pytest.mark.parametrize("warm_up_h", [12, 48])
def test_the_initial_abstraction_recovers_in_the_warm_up(response, warm_up_h):
    model = f"{TANK_MODEL}[HYDROGRAPHS]\nH RG1\nH ALL {response} 8 8 8\n[RDII]\nT1 H 100\n"
    scenario = write_scenario(model=model, tables=f"warmup_h = {warm_up_h}\n")
    native, swmm = (run_scenario(scenario, "--policy", "passive", "--plant", plant)["inflow_ml"]
                    for plant in ("native", "swmm"))
    assert swmm == pytest.approx(native, rel=0.02)


@pytest.mark.parametrize("saturation, expected_status", [(0, 0), (60, 2)])
def test_a_warm_up_is_refused_for_a_lid_unit_that_starts_wet(saturation, expected_status):
    model = (f"{TANK_MODEL}[LID_CONTROLS]\nB RB\nB STORAGE 1000 0.75 0 0\nB DRAIN 10 0.5 0 0\n"
             f"[LID_USAGE]\nS1 B 2000 1 0 {saturation} 0 0\n")
    output = run_program("run", write_scenario(model=model, tables="warmup_h = 2\n"), "--plant", "swmm",
                         "--policy", "passive", "--out", "run", expected_status=expected_status)
    assert ("initial saturation" in output) == bool(expected_status)


def run_saved_storm(network=TANK_MODEL):
    """The gauge holds a placeholder. Returns the overflow in dry weather, in ml."""
    files = f'[FILES]\nSAVE RUNOFF "{Path.cwd()}/runoff.bin"\n'
    run_standalone(network.replace("TS 0:00 0", "TS 10:00 100") + files)
    model = network.replace("TS 0:00 0", "TS 0:00 0.1") + files.replace("SAVE", "USE")
    run_scenario(write_scenario(model=model, rain=""), "--plant", "swmm", "--duration-h", 12)
    return json.loads(Path("run/summary.json").read_text())["control"]["dry_weather_overflow_ml"]


def test_an_overflow_in_dry_weather_counts_beside_a_saved_storm():
    assert run_saved_storm(TANK_MODEL + "[DWF]\nT1 FLOW 0.2\n") > 1000e6


def test_a_saved_storm_is_no_dry_weather_overflow():
    assert run_saved_storm() == 0
    assert json.loads(Path("run/summary.json").read_text())["water"]["river_spill_ml"] > 100e6


@pytest.mark.parametrize("is_binary", [False, True])
def test_a_storm_in_an_rdii_file_is_no_dry_weather_overflow(is_binary):
    model = (TANK_MODEL.replace("T1 10 100", "T1 0.001 100")
             + "[HYDROGRAPHS]\nH RG1\nH ALL SHORT 1 0.2 1\n[RDII]\nT1 H 10\n")
    files = f'[FILES]\nSAVE RDII "{Path.cwd()}/rdii"\n'
    if is_binary:
        run_standalone(model.replace("TS 0:00 0", "TS 10:00 100") + files)
    else:
        Path("rdii").write_text("SWMM5\n\n3600\n1\nFLOW CMS\n1\nT1\nNode Year Mon Day Hr Min Sec FLOW\n"
                                "T1 2024 06 01 10 00 00 0.3\n")
    scenario = write_scenario(model=model.replace("TS 0:00 0", "TS 0:00 0.1") + files.replace("SAVE", "USE"),
                              rain="")
    assert run_scenario(scenario, "--plant", "swmm", "--duration-h", 12)["river_spill_ml"] > 100e6
    assert json.loads(Path("run/summary.json").read_text())["control"]["dry_weather_overflow_ml"] == 0


def test_a_storm_in_a_runoff_file_is_no_dry_weather_whatever_the_gauge_holds():
    run_saved_storm()
    run_program("report", "run", "--no-baselines")
    with open("run/spills.csv", newline="") as file:
        assert [row["dry_weather"] for row in csv.DictReader(file)] == [""]


def judge_filling_conduit():
    """SWMM takes a conduit's volume from the depths at its ends, which is far off while a long one fills."""
    model = (TANK_MODEL + "[JUNCTIONS]\nJ1 13 3\n[CONDUITS]\nC1 J1 T1 20000 0.013 0 0\n"
             '[XSECTIONS]\nC1 CIRCULAR 2 0 0 0\n[INFLOWS]\nJ1 FLOW "" FLOW 1 1 0.2\n')
    return run_program("run", write_scenario(model=model), "--plant", "swmm", "--policy", "local",
                       "--duration-h", 1, "--judge-harm", "--out", "run")


def test_a_model_with_its_own_continuity_error_is_undecided_and_says_why():
    judge_filling_conduit()
    run_program("run", "city.toml", "--plant=swmm", "--policy=passive", "--duration-h=1", "--out=passive")
    verdict = json.loads(run_program("harm", "run", "passive", "--json", expected_status=1))
    assert verdict["status"] == "undecided" and "continuity error is" in verdict["text"]
    assert [check["name"] for check in verdict["checks"] if check["status"] != "none"] == ["continuity"]


def test_a_run_with_a_large_continuity_error_is_not_presented_as_good():
    output = judge_filling_conduit()
    assert "these volumes are unreliable" in output
    assert "Harm: undecided without runs that conserve water" in output and "--judge-harm" not in output


def test_a_changed_hot_start_file_gives_no_verdict():
    model = f'{TANK_MODEL}[FILES]\nSAVE HOTSTART "{Path.cwd()}/initial.hsf"\n'
    scenario = write_scenario(model=model.replace("SAVE HOTSTART", "USE HOTSTART"))
    for policy, flow_m3s in ("local", 0.1), ("passive", 0.01):
        run_standalone(f"{model}[DWF]\nT1 FLOW {flow_m3s}\n")
        run_program("run", scenario, "--plant", "swmm", "--policy", policy, "--out", policy)
    assert "hot start" in run_program("harm", "local", "passive", expected_status=2)
    assert "has changed" in run_program("report", "local")


def test_the_last_row_of_a_weather_service_file_falls_without_a_line_feed(monkeypatch):
    scenario = Path(write_noaa_scenario({1: 50, 2: 20})).absolute()
    expected = run_scenario(scenario, "--plant", "swmm")
    Path("noaa.dat").write_text(Path("noaa.dat").read_text().removesuffix("\n"))
    monkeypatch.chdir("run")  # The file's name is relative to the model.
    assert run_scenario(scenario, "--plant", "swmm") == expected


# The level rests at a step of the pump's curve, so SWMM does not converge, however short its time step.
STEPPED_PUMP_MODEL = TANK_MODEL + """[JUNCTIONS]
J1 20 10 0 0 0
[OUTFALLS]
O1 19 FREE
O2 25 FREE
[CONDUITS]
C1 J1 O1 1000 0.03 0 0
[XSECTIONS]
C1 CIRCULAR 1 0 0 0
[PUMPS]
P1 J1 O2 STEPS ON
[CURVES]
STEPS PUMP2 2 0.1
STEPS 6 0.3
[DWF]
J1 FLOW 0.8
"""


@pytest.mark.parametrize("policy", ["passive", "mesh"])
@pytest.mark.parametrize("gate_row", ["", "T1,G1,true\n", "J2,G2,true\n"])
def test_a_stepped_pump_at_a_surcharged_manhole_loses_no_water(gate_row, policy):
    scenario = write_scenario(model=STEPPED_PUMP_MODEL + "[JUNCTIONS]\nJ2 30 4\n[ORIFICES]\n"
                              "G2 J2 T1 SIDE 0 0.65\n[XSECTIONS]\nG2 CIRCULAR 0.2 0 0 0\n")
    Path("sites.csv").write_text(f"node,actuators,gateway\nJ1,P1,true\n{gate_row}")
    run_program("run", scenario, "--plant", "swmm", "--policy", policy, "--out", "run")
    error_percent = abs(json.loads(Path("run/summary.json").read_text())["water"]["continuity_error_percent"])
    assert error_percent < 2


def test_passive_and_local_take_the_same_steps_at_a_drowned_gate():
    model = (TANK_MODEL.replace("G1 T1 WWTP", "G1 T1 J1").replace("CIRCULAR 0.15", "CIRCULAR 1")
             + "[JUNCTIONS]\nJ1 10 4\n[CONDUITS]\nC1 J1 WWTP 100 0.013 0 0\n"
             "[XSECTIONS]\nC1 CIRCULAR 0.3 0 0 0\n")
    scenario = write_scenario(model=model, rain="0,20\n60,0")
    passive, local = (run_scenario(scenario, "--plant", "swmm", "--policy", policy)
                      for policy in ("passive", "local"))
    assert passive["river_spill_ml"] == local["river_spill_ml"] > 0


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="README.md, Known issues")
def test_a_pump_start_into_a_surcharged_sewer_floods_no_street() -> None:
    directory = shutil.copytree(Path(__file__).parents[1] / "cases/flooding-below-a-gate", Path("city"))
    disable_storage_trial(directory)
    passive_ml, mesh_ml = (run_scenario(directory / "scenario.toml", "--plant", "swmm", "--policy", policy,
                                        "--threads", 1, "--duration-h", 5)["floods_ml"]
                           for policy in ("passive", "mesh"))
    assert passive_ml == {}
    assert sum(mesh_ml.values()) < 8e6, mesh_ml
    if mesh_ml:
        pytest.fail(f"`mesh` floods {mesh_ml} ml")
