"""`mesh` does no harm at the far ends of the documented settings."""
from pathlib import Path

import pytest
from tank_study import TANK_MODEL, compare_mesh, run_program, write_scenario

CASE_DIRECTORY = Path(__file__).parents[1] / "cases/gates-with-unequal-strokes"


@pytest.mark.parametrize("table", ["[outfall_weights]\nCSO3 = 100", "[limits]\ngate_stroke_s = 600"])
def test_a_heavy_outfall_weight_or_a_slow_gate_does_no_harm(table, tmp_path):
    scenario_path = tmp_path / "scenario.toml"
    scenario_path.write_text(f'[network]\nmodel = "{CASE_DIRECTORY}/model.inp"\ntreatment = ["WWTP"]\n'
                             f'[storm]\nrain = "{CASE_DIRECTORY}/rain.csv"\nduration_h = 16\n{table}\n')
    output = run_program("run", scenario_path, "--judge-harm", "--threads", 1, "--out", tmp_path / "run")
    assert "Harm: none" in output
    assert " 0 gate moves" not in output


def test_a_wet_well_that_ends_below_its_start_depth_is_no_harm(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    model = TANK_MODEL.replace("G1 T1 WWTP", "G1 T2 WWTP").replace("WWTP 8", "WWTP 6").replace(
        "CIRCULAR 0.15", "CIRCULAR 0.08") + """[STORAGE]
T2 7 4 0 FUNCTIONAL 0 0 15 0 0
[OUTFALLS]
RIVER2 6 FREE
[WEIRS]
W2 T2 RIVER2 TRANSVERSE 2 1.8
[XSECTIONS]
W2 RECT_OPEN 1 5 0 0
[PUMPS]
P1 T1 T2 K OFF 1 0.4
[CURVES]
K PUMP2 4 0.034
"""
    scenario = write_scenario(model=model, rain="0,0\n120,4\n150,0")
    Path("sites.csv").write_text("node,actuators\nT1,P1\nT2,\n")
    check = compare_mesh(scenario, "--duration-h", 12)["policies"]["mesh"]["harm"]["checks"][-1]
    assert (check["name"], check["status"]) == ("storage", "none")


def test_a_cloudburst_that_an_overflow_upstream_masks_floods_no_street(tmp_path):
    scenario_path = Path(__file__).parent / "cloudburst-detected-late/scenario.toml"
    assert "Harm: none" in run_program("run", scenario_path, "--judge-harm", "--out", tmp_path / "run")
