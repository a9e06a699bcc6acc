"""The mesh rests on a dry day, so it moves no gate."""
import json
from pathlib import Path

from tank_study import run_program


def count_gate_moves(output_directory: Path, duration_h: int) -> int:
    run_program("run", Path(__file__).parent / "wide-well-on-a-dry-day/scenario.toml", "--duration-h",
                duration_h, "--out", output_directory, "--force")
    return int(json.loads((output_directory / "summary.json").read_text())["control"]["gate_move_count"])


def test_no_gate_moves_on_a_dry_day_beside_a_large_pump(tmp_path: Path) -> None:
    """The model starts with its well overfull, for which one gate closes and opens in the first hours."""
    assert count_gate_moves(tmp_path / "run", 30) == count_gate_moves(tmp_path / "run", 2) <= 2
