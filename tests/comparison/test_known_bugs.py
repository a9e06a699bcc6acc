"""Expected failures, for the README's known issues of studies and of the native plant.

Each `assert` is a bound that holds today, so that the bug cannot grow unseen.
"""
import json
import os
import re
import subprocess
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


def test_steady_rain_raises_no_repeated_false_alarm_of_a_cloudburst() -> None:
    run_program("generate", "--family", "flat", "--sites", 40, "--seed", 600050,
                "--storm-kinds", "cloudburst", "--out", "city")
    rain_path = Path("city/rain/cloudburst.csv")
    header = rain_path.read_text().splitlines()[0]
    rows = [f"{5 * index}" + f",{rate}" * header.count(",") for index, rate in enumerate([12.5] * 80 + [0])]
    rain_path.write_text("\n".join([header, *rows, ""]))
    output = "".join(run_program("run", "city/cloudburst.toml", "--out", "run", "--force", "--duration-h", 7,
                                 "--seed", seed) for seed in range(1, 6))
    minute_count = max(map(int, re.findall(r"(\d+) actuator minutes had a false alarm", output)), default=0)
    assert minute_count < 400
    if minute_count > 30:
        pytest.fail(f"{minute_count} actuator minutes")


def list_violations(scenario: Path, seed_count: int) -> list[str]:
    violations = []
    for seed in range(1, seed_count + 1):
        result = subprocess.run([os.environ["STORMMESH_PROGRAM"], "run", scenario, "--out=run", "--force",
                                 "--duration-h=4", "--threads=1", f"--seed={seed}"],
                                capture_output=True, text=True)
        assert "P4 exclusive grants" in result.stdout, result.stderr
        violations += re.findall(r"^ +at \d.*", result.stdout, re.MULTILINE)
    return violations


def test_a_small_open_gate_closes_when_its_grant_ends() -> None:
    violations = list_violations(Path(__file__).parent / "small-gate-without-a-grant/scenario.toml", 6)
    assert len(violations) <= 6 and all("T1 released" in line for line in violations), violations
    if violations:
        pytest.fail(violations[0])


def test_a_gate_closes_in_time_after_a_cloudburst_reserve() -> None:
    run_program("generate", "--family", "mixed", "--sites", 42, "--seed", 192001532,
                "--storm-kinds", "cells", "--out", "city")
    scenario = Path("city/cells.toml")
    scenario.write_text("control.design_storm_mm_per_h = 0\n" + scenario.read_text())
    violations = list_violations(scenario, 40)
    assert len(violations) <= 15 and all("N4 released" in line for line in violations), violations
    if violations:
        pytest.fail(violations[0])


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
