"""An override that holds back more than its site can store keeps the gate's drive within its rating."""
import json
from pathlib import Path

import pytest
from tank_study import run_program


@pytest.mark.parametrize("setting", [0, 0.1])
def test_a_suspended_override_keeps_the_limits_of_reversals_and_duty(tmp_path: Path, setting: float) -> None:
    run_program("generate", "--sites", 30, "--seed", 77001, "--storm-kinds", "cells",
                "--out", tmp_path / "city")
    scenario = tmp_path / "city" / "cells.toml"
    with scenario.open("a") as file:
        file.write('[[operator]]\naction = "override"\ntime_s = 600\nasset = "G_N3"\nby = "shift"\n'
                   f"setting = {setting}\nfor_s = 30000\n")
    run_program("run", scenario, "--out", tmp_path / "run")
    control = json.loads((tmp_path / "run" / "summary.json").read_text())["control"]
    assert 4 <= control["max_gate_reversals_per_hour"] <= 12
    assert control["max_gate_duty_fraction"] <= 0.25
