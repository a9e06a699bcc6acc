"""A full tank passes its inflow without hunting, which would end in a handover that empties it."""
import json
from pathlib import Path

from tank_study import run_program

CASE_DIRECTORY = Path(__file__).parents[1] / "cases/idle-plant-dead-relay"


def test_a_full_wide_tank_seldom_uses_up_its_reversals(tmp_path: Path) -> None:
    scenario = tmp_path / "scenario.toml"
    text = (CASE_DIRECTORY / "scenario.toml").read_text()
    for name in ("city.inp", "sites.csv"):
        text = text.replace(name, str(CASE_DIRECTORY / name))
    scenario.write_text("control.design_storm_mm_per_h = 0\n" + text)
    reversal_counts = []
    for seed in range(1, 65):
        run_program("run", scenario, "--seed", seed, "--duration-h=6", "--threads=1", "--out",
                    tmp_path / "run", "--force")
        summary = json.loads((tmp_path / "run/summary.json").read_text())
        reversal_counts.append(summary["control"]["max_gate_reversals_per_hour"])
    assert sum(count >= 10 for count in reversal_counts) < len(reversal_counts) / 8, reversal_counts
