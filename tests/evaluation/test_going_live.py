"""Takes the pilot town from shadow mode into control, in dry weather."""
from pathlib import Path

import pytest

from sweep import ROOT
from test_sweep import run_small_sweep


def test_going_live_moves_no_gate_on_sewers_that_differ_from_their_model(tmp_path):
    _, rows = run_small_sweep(tmp_path, f"{ROOT}/examples/pilot/scenario.toml --go-live")
    dry_rows = [row for row in rows if "go-live" in row["case"]]
    assert len(dry_rows) == 15
    assert [(row["gate_moves"], row["failed_checks"]) for row in dry_rows] == [("0.0", "")] * 15


def run_going_live(tmp_path: Path, family: str, seed: int) -> list[dict[str, str]]:
    _, rows = run_small_sweep(
        tmp_path, f"--families {family} --seeds {seed} --sites 30 --storms small --policies mesh --go-live")
    return [row for row in rows if "go-live" in row["case"]]


@pytest.mark.parametrize("family, seed", [("standard", 8302), ("hill-town", 8302)])
def test_going_live_fails_no_check(tmp_path: Path, family: str, seed: int) -> None:
    assert {row["failed_checks"] for row in run_going_live(tmp_path, family, seed)} == {""}


def count_added_wear(rows: list[dict[str, str]], metric: str) -> float:
    passive_counts = {row["case"]: float(row[metric]) for row in rows if row["column"] == "passive"}
    return max(float(row[metric]) - passive_counts[row["case"]] for row in rows)


def test_going_live_starts_no_more_pumps_than_passive(tmp_path: Path) -> None:
    assert count_added_wear(run_going_live(tmp_path, "hill-town", 8302), "pump_starts") == 0


def test_going_live_adds_no_wear_above_an_overflow_that_pump_runs_fill(tmp_path: Path) -> None:
    rows = [row for row in run_going_live(tmp_path, "standard", 8309) if not row["case"].endswith("/high")]
    assert len(rows) == 8 and count_added_wear(rows, "gate_moves") == 0
    assert {row["failed_checks"] for row in rows} == {""}


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="journal/overflow-of-pump-runs.md")
def test_gauges_that_read_high_wake_no_mesh_in_dry_weather(tmp_path: Path) -> None:
    rows = [row for row in run_going_live(tmp_path, "standard", 8309) if row["case"].endswith("/high")]
    added_count = count_added_wear(rows, "gate_moves")
    assert {row["failed_checks"] for row in rows} <= {"", "dry-gate-moves"} and added_count <= 30
    if added_count > 0:
        pytest.fail(f"{added_count} more gate moves than `passive`")
