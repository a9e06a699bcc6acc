#!/usr/bin/env python3
"""Times the stormmesh commands, and EPA SWMM on the same file, and prints a Markdown table.

The cases run in turn, once in each round, so that a change in the machine's load affects all alike.
EPA SWMM is timed if STORMMESH_SWMM_LIBRARY names its library; `make swmm` installs it.
"""
import argparse
import os
import re
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass, field
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
LINDMERE = ROOT / "examples/lindmere"
SMALL_SITE_COUNT = 240
MEDIUM_SITE_COUNT = 2400
LARGE_SITE_COUNT = 24000
# Not a seed on which anything was tuned.
CITY_SEED = 9001
RUN_SWMM = "import ctypes, sys; sys.exit(ctypes.CDLL(sys.argv[1]).swmm_run(*map(str.encode, sys.argv[2:])))"


@dataclass
class Case:
    name: str
    command: list[str | Path]
    reference: "Case | None" = None  # The case whose time is divided by this one's.
    prerequisites: list["Case"] = field(default_factory=list)  # They write this case's input.
    output_directory: Path | None = None
    wall_times_s: list[float] = field(default_factory=list)
    peak_memory_mb: float = 0

    def measure(self) -> None:
        for prerequisite in self.prerequisites:
            if not prerequisite.wall_times_s:
                prerequisite.measure()
        if self.output_directory:
            shutil.rmtree(self.output_directory, ignore_errors=True)
        start_s = time.perf_counter()
        process = subprocess.Popen(self.command, stdout=subprocess.DEVNULL,
                                   env=os.environ | {"OMP_NUM_THREADS": "1"})
        _, status, usage = os.wait4(process.pid, 0)
        self.wall_times_s.append(time.perf_counter() - start_s)
        self.peak_memory_mb = max(self.peak_memory_mb, usage.ru_maxrss * 1024 / 1e6)
        if status != 0:
            sys.exit(f"{self.name}: exit status {os.waitstatus_to_exitcode(status)}")
        print(f"{self.name}: {self.wall_times_s[-1]:.2f} s", file=sys.stderr)

    def format_row(self) -> str:
        median_s = statistics.median(self.wall_times_s)
        ratio = ""
        if self.reference and self.reference.wall_times_s:
            ratio = f"{statistics.median(self.reference.wall_times_s) / median_s:.1f}x"
        return (f"| {self.name} | {median_s:.2f} | {min(self.wall_times_s):.2f}-{max(self.wall_times_s):.2f} "
                f"| {self.peak_memory_mb:.0f} | {ratio} |")


class Suite:
    def __init__(self, program: Path, work_directory: Path) -> None:
        self.program = program
        self.work_directory = work_directory
        self.cases: list[Case] = []

    def add_case(self, name: str, arguments: list[str | Path], prerequisites: list[Case],
                 reference: Case | None = None) -> Case:
        case = Case(name, [self.program, *arguments], reference, prerequisites)
        if arguments[0] in ("run", "generate", "compare"):
            case.output_directory = self.work_directory / str(len(self.cases))
            case.command += ["--out", case.output_directory]
        if arguments[0] == "run":
            case.command.append("--quiet")
        self.cases.append(case)
        return case

    def add_swmm_case(self, name: str, model: Path, prerequisites: list[Case]) -> Case | None:
        library = os.environ.get("STORMMESH_SWMM_LIBRARY")
        if not library:
            return None
        outputs = [self.work_directory / "swmm.rpt", self.work_directory / "swmm.out"]
        command: list[str | Path] = [sys.executable, "-c", RUN_SWMM, library, model, *outputs]
        self.cases.append(Case(f"{name}: EPA SWMM", command, prerequisites=prerequisites))
        return self.cases[-1]

    def add_passive_case(self, name: str, path: Path, swmm: Case | None, prerequisites: list[Case]) -> None:
        self.add_case(f"{name}: passive, 1 thread", ["run", path, "--policy", "passive", "--threads", "1"],
                      prerequisites, swmm)

    def add_city(self, name: str, scenario: Path, swmm: Case | None, prerequisites: list[Case],
                 thread_counts: list[int]) -> None:
        self.add_case(f"{name}: check", ["check", scenario], prerequisites)
        self.add_passive_case(name, scenario, swmm, prerequisites)
        runs = [self.add_case(f"{name}: mesh, {count} thread{'s' if count > 1 else ''}",
                              ["run", scenario, "--threads", str(count)], prerequisites, swmm)
                for count in thread_counts]
        self.add_case(f"{name}: audit", ["audit", str(runs[-1].output_directory)], runs[-1:])

    def add_generated_city(self, site_count: int) -> None:
        name = f"{site_count} sites"
        generate = self.add_case(f"{name}: generate",
                                 ["generate", "--sites", str(site_count), "--seed", str(CITY_SEED)], [])
        directory = Path(str(generate.output_directory))
        is_large = site_count > MEDIUM_SITE_COUNT
        swmm = None if is_large else self.add_swmm_case(name, directory / "city.inp", [generate])
        self.add_city(name, directory / "scenario.toml", swmm, [generate], [1, 16])
        if not is_large:
            self.add_case(f"{name}: compare", ["compare", directory / "scenario.toml"], [generate])

    def add_deep_city(self) -> None:
        generate = self.add_case("deep city: generate", ["generate", "--sites", str(MEDIUM_SITE_COUNT),
                                                         "--seed", str(CITY_SEED), "--family", "deep"], [])
        scenario = Path(str(generate.output_directory)) / "scenario.toml"
        self.add_case("deep city: mesh, 1 thread", ["run", scenario, "--threads", "1"], [generate])

    def add_dry_day(self) -> None:
        directory = shutil.copytree(LINDMERE, self.work_directory / "dry")
        rain = directory / "rain/cells.csv"
        header = rain.read_text().splitlines()[0]
        rain.write_text(f"{header}\n0{',0' * header.count(',')}\n")
        self.add_case("dry day: mesh, 1 thread", ["run", directory / "cells.toml", "--threads", "1"], [])


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=ROOT / "build/bin/stormmesh")
    parser.add_argument("--rounds", type=int, default=3, help="timed runs of each case (default 3)")
    parser.add_argument("--filter", default="", metavar="REGEX", help="run only the cases whose name matches")
    parser.add_argument("--model", type=Path, action="append", default=[], metavar="INP",
                        help="also time this SWMM model under `passive`; repeatable")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory(prefix="stormmesh-bench-") as work_directory:
        suite = Suite(arguments.program, Path(work_directory))
        swmm = suite.add_swmm_case("Lindmere", LINDMERE / "lindmere.inp", [])
        suite.add_city("Lindmere", LINDMERE / "cells.toml", swmm, [], [1, 2, 7, 16, 64])
        suite.add_dry_day()
        suite.add_deep_city()
        for site_count in (SMALL_SITE_COUNT, MEDIUM_SITE_COUNT, LARGE_SITE_COUNT):
            suite.add_generated_city(site_count)
        for model in arguments.model:
            suite.add_passive_case(model.stem, model, suite.add_swmm_case(model.stem, model, []), [])
        cases = [case for case in suite.cases if re.search(arguments.filter, case.name)]
        for _ in range(arguments.rounds):
            for case in cases:
                case.measure()
    print("| case | median, s | range, s | peak MB | faster than EPA SWMM |")
    print("| --- | ---: | ---: | ---: | ---: |")
    print("\n".join(case.format_row() for case in cases))


if __name__ == "__main__":
    main()
