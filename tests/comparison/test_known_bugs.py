"""Expected failures, for the README's known issues.

Each `assert` is a bound that holds today, so that the bug cannot grow unseen.
"""
from pathlib import Path

import pytest
from tank_study import compare_mesh

pytestmark = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception)


@pytest.fixture(autouse=True)
def working_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


@pytest.mark.parametrize("name, bounds_m3", [
    ("pump-into-a-small-well", {"river-spill": 30, "dry-overflow": 30})])
def test_a_small_city_has_no_harm(name, bounds_m3):
    scenario_path = Path(__file__).parent / name / "scenario.toml"
    # The small well's harm depends on the phase of the pumps, and so on the seed.
    checks = [check for seed in range(1, 5) for check in
              compare_mesh(scenario_path, "--seed", seed)["policies"]["mesh"]["harm"]["checks"]]
    values_m3 = {check["name"]: check["value"] for check in checks if check["status"] == "harm"}
    assert all(value <= bounds_m3.get(check, 0) for check, value in values_m3.items()), values_m3
    if values_m3:
        pytest.fail(str(values_m3))
