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


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="docs/control.md, Limits")
@pytest.mark.parametrize("family, seed, metric, max_added_count",
                         [("standard", 8309, "gate_moves", 200), ("hill-town", 8302, "pump_starts", 3)])
def test_going_live_adds_no_wear_on_a_dry_day(tmp_path: Path, family: str, seed: int, metric: str,
                                              max_added_count: int) -> None:
    _, rows = run_small_sweep(
        tmp_path, f"--families {family} --seeds {seed} --sites 30 --storms small --policies mesh --go-live")
    dry_rows = [row for row in rows if "go-live" in row["case"]]
    passive_counts = {row["case"]: float(row[metric]) for row in dry_rows if row["column"] == "passive"}
    added_count = max(float(row[metric]) - passive_counts[row["case"]] for row in dry_rows)
    failed_checks = {check for row in dry_rows for check in row["failed_checks"].split()}
    assert failed_checks <= {"dry-gate-moves", "dry-pump-starts", "shadow-mismatch"}
    assert added_count <= max_added_count
    if added_count > 0:
        pytest.fail(f"{metric} exceeds that of `passive` by {added_count}")
