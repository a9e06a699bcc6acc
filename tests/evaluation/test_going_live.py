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


@pytest.mark.parametrize("family, seed", [("standard", 8302), ("standard", 8309), ("hill-town", 8302)])
def test_going_live_fails_no_check(tmp_path: Path, family: str, seed: int) -> None:
    assert {row["failed_checks"] for row in run_going_live(tmp_path, family, seed)} == {""}


@pytest.mark.parametrize("family, seed, metric",
                         [("standard", 8309, "gate_moves"), ("hill-town", 8302, "pump_starts")])
def test_going_live_wears_no_more_than_passive(tmp_path: Path, family: str, seed: int, metric: str) -> None:
    rows = run_going_live(tmp_path, family, seed)
    passive_counts = {row["case"]: float(row[metric]) for row in rows if row["column"] == "passive"}
    assert max(float(row[metric]) - passive_counts[row["case"]] for row in rows) == 0
