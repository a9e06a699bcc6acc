"""Expected failures, for the README's known issues of studies and of the native plant.

Each `assert` is a bound that holds today, so that the bug cannot grow unseen.
"""
import json
from pathlib import Path

import pytest
from tank_study import compare_mesh, run_program

pytestmark = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception)


@pytest.fixture(autouse=True)
def working_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def run_scenario(scenario, *options):
    run_program("run", scenario, "--out", "run", "--force", *options)
    return json.loads(Path("run/summary.json").read_text())["water"]


def test_no_gate_moves_on_a_dry_day_beside_a_large_pump():
    run_scenario(Path(__file__).parent / "wide-well-on-a-dry-day/scenario.toml")
    move_count = json.loads(Path("run/summary.json").read_text())["control"]["gate_move_count"]
    assert move_count <= 100
    if move_count > 0:
        pytest.fail(f"{move_count} gate moves without rain")


@pytest.mark.parametrize("name, bounds_m3", [
    ("pump-into-a-small-well", {"river-spill": 30, "dry-overflow": 30}),
    ("storage-left-after-a-storm", {"storage": 3200}),
    ("station-adds-spill", {"river-spill": 40})])
def test_a_small_city_has_no_harm(name, bounds_m3):
    scenario_path = Path(__file__).parent / name / "scenario.toml"
    checks = compare_mesh(scenario_path)["policies"]["mesh"]["harm"]["checks"]
    values_m3 = {check["name"]: check["value"] for check in checks if check["status"] == "harm"}
    assert all(value <= bounds_m3.get(check, 0) for check, value in values_m3.items()), values_m3
    if values_m3:
        pytest.fail(str(values_m3))
