"""`mesh` does no harm at the far ends of the documented settings."""
from pathlib import Path

import pytest
from tank_study import run_program

CASE_DIRECTORY = Path(__file__).parents[1] / "cases/gates-with-unequal-strokes"


@pytest.mark.parametrize("table", ["[outfall_weights]\nCSO3 = 100", "[limits]\ngate_stroke_s = 600"])
def test_a_heavy_outfall_weight_or_a_slow_gate_does_no_harm(table, tmp_path):
    scenario_path = tmp_path / "scenario.toml"
    scenario_path.write_text(f'[network]\nmodel = "{CASE_DIRECTORY}/model.inp"\ntreatment = ["WWTP"]\n'
                             f'[storm]\nrain = "{CASE_DIRECTORY}/rain.csv"\nduration_h = 16\n{table}\n')
    output = run_program("run", scenario_path, "--judge-harm", "--threads", 1, "--out", tmp_path / "run")
    assert "Harm: none" in output
    assert " 0 gate moves" not in output
