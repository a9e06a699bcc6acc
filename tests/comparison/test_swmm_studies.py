"""Studies on EPA SWMM agree with the model and with the native plant."""
import csv
import ctypes
import json
import os
from pathlib import Path

import pytest
from tank_study import TANK_MODEL, run_program, write_scenario

pytestmark = pytest.mark.skipif("STORMMESH_SWMM_LIBRARY" not in os.environ,
                                reason="STORMMESH_SWMM_LIBRARY is not set")


@pytest.fixture(autouse=True)
def working_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def run_scenario(scenario, *options):
    run_program("run", scenario, "--out", "run", "--force", *options)
    return json.loads(Path("run/summary.json").read_text())["water"]


@pytest.mark.parametrize("quality", ["", "[POLLUTANTS]\nTSS MG/L 0 0 0 0\n"])
@pytest.mark.parametrize("warm_up", ["", "warmup_h = 0.1\n"])
def test_a_hot_start_is_taken_when_a_rule_acts_on_a_driven_link(quality, warm_up):
    model = (f"{TANK_MODEL}{quality}[CONTROLS]\nRULE R\nIF NODE T1 DEPTH > 1\nTHEN ORIFICE G1 SETTING = 0\n"
             f'[INFLOWS]\nT1 FLOW "" FLOW 1 1 0.5\n[FILES]\nSAVE HOTSTART "{Path.cwd()}/initial.hsf"\n')
    Path("initial.inp").write_text(model)
    library = ctypes.CDLL(os.environ["STORMMESH_SWMM_LIBRARY"])
    assert library.swmm_run(b"initial.inp", b"initial.rpt", b"initial.out") == 0
    scenario = write_scenario(model=model.replace("SAVE HOTSTART", "USE HOTSTART"), tables=warm_up)
    passive = run_scenario(scenario, "--plant", "swmm", "--policy", "passive")
    local = run_scenario(scenario, "--plant", "swmm", "--policy", "local")
    assert passive["initial_storage_ml"] > 100e6
    for key in ("initial_storage_ml", "river_spill_ml"):
        assert local[key] == pytest.approx(passive[key], rel=1e-3)


def test_the_monthly_factor_scales_the_first_rain_of_a_rain_file():
    scenario = write_scenario(model=f"{TANK_MODEL}[ADJUSTMENTS]\nRAINFALL{' 1.3' * 12}\n",
                              rain="0,0\n60,10\n120,0")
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
