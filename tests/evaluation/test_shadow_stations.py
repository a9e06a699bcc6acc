"""A staged go-live, in which pump stations are still in mode `shadow` below live sites."""
import csv
import os
import subprocess
from pathlib import Path

import pytest

from small_sewer import Run, write_csv


@pytest.mark.parametrize("shadow_sites", [["I1", "R2"], ["I1"], ["R2"]], ids="+".join)
def test_live_sites_above_shadow_stations_cause_no_dry_weather_overflow(tmp_path: Path,
                                                                        shadow_sites: list[str]) -> None:
    city = tmp_path / "city"
    subprocess.run([os.environ["STORMMESH_PROGRAM"], "generate", "--sites", "20", "--seed", "770963",
                    "--family", "mixed", "--storm-kinds", "one-sided", "--out", city], check=True)
    with (city / "sites.csv").open(newline="") as file:
        header, *rows = csv.reader(file)
    assert all(row[1].startswith("P_") for row in rows if row[0] in shadow_sites)
    write_csv(city / "sites.csv",
              [[*header, "mode"], *([*row, "shadow" if row[0] in shadow_sites else "mesh"] for row in rows)])
    run, passive = Run(city / "scenario.toml"), Run(city / "scenario.toml", "passive")
    assert run.river_spill_m3 < 0.85 * passive.river_spill_m3, "the live sites must store water"
    assert (run.summary["control"]["dry_weather_overflow_ml"], run.violations) == (0, [])
