#!/usr/bin/env python3
"""Prints Markdown tables of how the native plant agrees with EPA SWMM.

Passive runs are compared with SWMM's recorded results. With --mesh, Lindmere also runs under the mesh on both
plants, which needs STORMMESH_SWMM_LIBRARY and takes minutes.
"""
import argparse
import csv
import json
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
LINDMERE = ROOT / "examples/lindmere"
ML_PER_M3 = 1e6

Row = dict[str, str]


@dataclass
class Volumes:
    """In m3."""
    inflow: float
    river_spill: float
    flood: float
    outfalls: dict[str, float]


@dataclass
class Runner:
    program: Path
    job_count: int

    def run_scenario(self, scenario: Path, policy: str, plant: str) -> Volumes:
        with tempfile.TemporaryDirectory(prefix="stormmesh-agreement-") as directory:
            output_directory = Path(directory) / "run"
            subprocess.run([self.program, "run", scenario, "--policy", policy, "--plant", plant, "--threads",
                            "1", "--quiet", "--out", output_directory], check=True, stdout=subprocess.DEVNULL)
            water = json.loads((output_directory / "summary.json").read_text())["water"]
        return Volumes(water["inflow_ml"] / ML_PER_M3, water["river_spill_ml"] / ML_PER_M3,
                       water["flood_ml"] / ML_PER_M3,
                       {name: volume_ml / ML_PER_M3 for name, volume_ml in water["outfalls_ml"].items()})

    def run_all(self, scenarios: list[Path], policy: str = "passive", plant: str = "native") -> list[Volumes]:
        with ThreadPoolExecutor(self.job_count) as executor:
            return list(executor.map(lambda scenario: self.run_scenario(scenario, policy, plant), scenarios))


def read_rows(path: Path) -> list[Row]:
    with path.open(newline="") as file:
        return list(csv.DictReader(file))


def print_table(headings: list[str], rows: list[list[str]]) -> None:
    for cells in [headings, ["---"] + ["---:"] * (len(headings) - 1), *rows]:
        print(f"| {' | '.join(cells)} |")
    print()


def format_comparison(name: str, expected_m3: float, actual_m3: float) -> list[str]:
    return [name, f"{expected_m3:,.0f}", f"{actual_m3:,.0f}", f"{actual_m3 / expected_m3 - 1:+.1%}"]


def print_passive_lindmere(runner: Runner, storms: list[Row]) -> None:
    rows = []
    results = runner.run_all([LINDMERE / f"{storm['scenario']}.toml" for storm in storms])
    for storm, volumes in zip(storms, results):
        expected_m3 = float(storm["river_m3"])
        error_sum_m3 = sum(abs(volume_m3 - float(storm[f"{name}_m3"]))
                           for name, volume_m3 in volumes.outfalls.items() if f"{name}_m3" in storm)
        rows.append([*format_comparison(storm["scenario"], expected_m3, volumes.river_spill),
                     f"{error_sum_m3 / expected_m3:.1%}",
                     f"{-float(storm['continuity_error_percent']) / 100 * volumes.inflow:,.0f}"])
    print_table(["storm", "SWMM, m3", "native, m3", "difference", "outfall errors, summed",
                 "water that SWMM creates, m3"], rows)


def print_mesh_lindmere(runner: Runner, storms: list[Row]) -> None:
    names = [storm["scenario"] for storm in storms]
    scenarios = [LINDMERE / f"{name}.toml" for name in names]
    expected, actual = ([run.river_spill + run.flood for run in runner.run_all(scenarios, "mesh", plant)]
                        for plant in ("swmm", "native"))
    rows = [format_comparison(*figures) for figures in zip(names, expected, actual)]
    print_table(["storm", "SWMM, m3", "native, m3", "difference"],
                [*rows, format_comparison("total", sum(expected), sum(actual))])


def print_models(runner: Runner, directory: Path) -> None:
    models = read_rows(directory / "reference.csv")
    rows = []
    match_count = 0
    for model, volumes in zip(models, runner.run_all([directory / model["model"] for model in models])):
        inflow_m3 = float(model["inflow_m3"])
        errors = [(sum(volumes.outfalls.values()) - float(model["outfall_m3"])) / inflow_m3,
                  (volumes.flood - float(model["flooding_m3"])) / inflow_m3]
        match_count += all(abs(error) < 0.03 for error in errors)
        rows.append([model["model"].removesuffix(".inp"), model["links"],
                     *(f"{round(error, 3) + 0:+.1%}" for error in [volumes.inflow / inflow_m3 - 1, *errors]),
                     f"{float(model['continuity_error_percent']):+.1f}%"])
    print_table(["model", "links", "inflow", "outfalls", "flooding", "SWMM's continuity error"], rows)
    print(f"{match_count} of {len(models)} are within 3% of inflow on both outfalls and flooding.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=ROOT / "build/bin/stormmesh")
    parser.add_argument("--jobs", type=int, default=6, help="runs at a time (default 6)")
    parser.add_argument("--mesh", action="store_true", help="also compare the plants under the mesh")
    parser.add_argument("--models", type=Path, metavar="DIR",
                        help="also compare the models that DIR/reference.csv lists")
    arguments = parser.parse_args()
    runner = Runner(arguments.program, arguments.jobs)
    storms = [row for row in read_rows(LINDMERE / "reference.csv") if row["policy"] == "passive"]
    print_passive_lindmere(runner, storms)
    if arguments.mesh:
        print_mesh_lindmere(runner, storms)
    if arguments.models:
        print_models(runner, arguments.models)


if __name__ == "__main__":
    main()
