#!/usr/bin/python3
"""Measures the spill that `mesh` saves at its defaults, and the flooding that it adds.

docs/savings.md describes the workloads.
"""
import argparse
import itertools
import os
import sys
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from evaluation.program import Program, open_program
from evaluation.rain_record import PATTERNS, RainRecord, read_rain_record, replace_rain
from evaluation.results import RunResult
from evaluation.scenarios import Scenario, read_scenario
from evaluation.variants import store_csv
from sweep import FAMILIES, ROOT, parse_seed_range

# Over 20 minutes, extrapolated from the Bellinge record.
PEAKS_MM_PER_H = {"30 years": 69, "100 years": 80}
INTENSE_STORM_COUNT = 8
CONTROLS: dict[str, dict[str, object]] = {
    "defaults": {}, "third-of-gauges": {}, "unrestricted": {"design_storm_mm_per_h": 0},
    "no-permits": {"rain_permits": False}}


@dataclass(frozen=True)
class Trial:
    row_name: str
    scenario: Scenario
    baseline: Scenario  # For `passive`.


def make_setting(program: Program, scenario: Scenario, setting: str) -> Scenario:
    if setting != "third-of-gauges":
        return scenario.derive_variant(control=CONTROLS[setting])
    sites = program.describe_city(scenario).sites
    for index, site in enumerate([site for site in sites if site["rain_gauge"]]):
        site["rain_gauge"] = "" if index % 3 else site["rain_gauge"]
    rows = [list(sites[0]), *(list(site.values()) for site in sites)]
    return scenario.derive_variant(network={"sites": store_csv(scenario, rows)})


def list_months(city: Scenario, city_index: int, record: RainRecord,
                options: argparse.Namespace) -> Iterator[tuple[str, Scenario]]:
    months = list(itertools.product(options.years, range(1, 13)))
    for index in range(options.months):
        # A stride that is prime to 12 spreads each city's months over the seasons.
        year, month = months[5 * (city_index * options.months + index) % len(months)]
        yield "months", replace_rain(city, record.cut_month(year, month))


def list_extremes(city: Scenario, city_index: int,
                  storms: list[tuple[float, list[float]]]) -> Iterator[tuple[str, Scenario]]:
    for index, ((period, scaled_mm_per_h), (peak_mm_per_h, rain)) in enumerate(
            itertools.product(PEAKS_MM_PER_H.items(), storms), city_index):
        first_minute = max(0, next(minute for minute, value in enumerate(rain) if value > 0) - 10)
        scaled_rain = [value * scaled_mm_per_h / peak_mm_per_h for value in rain[first_minute:]]
        pattern = PATTERNS[index % len(PATTERNS)]
        yield period, replace_rain(city, scaled_rain, pattern, f"{city_index} {index}")


def list_trials(program: Program, options: argparse.Namespace) -> Iterator[Trial]:
    cities = [read_scenario(path, program.work_directory / "inputs") for path in options.scenarios]
    cities = cities or [program.generate_city(family, options.sites, seed, ["cells"])[0]
                        for family, seed in zip(itertools.cycle(FAMILIES), options.seeds)]
    record = read_rain_record(options.rain)
    storms = record.list_intense_storms(INTENSE_STORM_COUNT)
    for index, city in enumerate(cities):
        cases = list(list_extremes(city, index, storms) if options.workload == "extremes"
                     else list_months(city, index, record, options))
        for setting, (name, scenario) in itertools.product(options.settings, cases):
            yield Trial(f"{name}, {setting}", make_setting(program, scenario, setting), scenario)


def sum_added_flooding_m3(result: RunResult, passive: RunResult) -> float:
    """By node and storm."""
    return float(sum(max(0, volume_ml - passive_storm["floods_ml"].get(node, 0))
                     for storm, passive_storm in zip(result.summary["storms"], passive.summary["storms"])
                     for node, volume_ml in storm["floods_ml"].items())) / 1e6


def format_row(name: str, pairs: list[tuple[RunResult, RunResult]]) -> str:
    passive_m3 = sum(passive.get_volume_m3("river_spill") for _, passive in pairs)
    saved_m3 = passive_m3 - sum(result.get_volume_m3("river_spill") for result, _ in pairs)
    flood_m3 = sum(passive.get_volume_m3("flood") for _, passive in pairs)
    added_m3 = sum(itertools.starmap(sum_added_flooding_m3, pairs))
    count, passive_count = (sum(run.spill_count for run in runs) for runs in zip(*pairs))
    broken_count = sum(bool(result.get_violation_counts()) for result, _ in pairs)
    return (f"{name}: {len(pairs)} runs save {saved_m3:,.0f} of {passive_m3:,.0f} m3 "
            f"({saved_m3 / max(passive_m3, 1):.1%}); {count:.0f} spills for {passive_count:.0f}; "
            f"add {added_m3:,.0f} m3 of flooding to {flood_m3:,.0f} ({added_m3 / max(flood_m3, 1):.2%}); "
            f"{broken_count} break a promise")


def add_run_options(parser: argparse.ArgumentParser, directory_name: str) -> None:
    parser.add_argument("--plant", choices=["native", "swmm"], default="native")
    parser.add_argument("--program", type=Path, default=ROOT / "build/bin/stormmesh")
    parser.add_argument("--work-directory", type=Path, default=ROOT / "out" / directory_name)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())


def parse_options(arguments: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", choices=["months", "extremes"])
    parser.add_argument("scenarios", nargs="*", type=Path, help="in place of generated cities")
    parser.add_argument("--rain", type=Path, required=True,
                        help="a SWMM rain file of one gauge by the minute, in xz")
    parser.add_argument("--years", nargs="+", type=int, default=[2014])
    parser.add_argument("--months", type=int, default=12, help="for each city")
    parser.add_argument("--seeds", type=parse_seed_range, default="1-20", help="one for each generated city")
    parser.add_argument("--sites", type=int, default=60)
    parser.add_argument("--settings", nargs="+", choices=CONTROLS, default=["defaults"])
    add_run_options(parser, "permits")
    return parser.parse_args(arguments)


def run_benchmark(arguments: list[str]) -> None:
    options = parse_options(arguments)
    work_directory = options.work_directory.resolve()
    work_directory.mkdir(parents=True, exist_ok=True)
    with open_program(options.program, options.plant, work_directory) as program, \
            ThreadPoolExecutor(options.jobs) as executor:
        trials = list(list_trials(program, options))
        baselines = {trial.baseline.path: trial.baseline for trial in trials}
        passives = {path: executor.submit(program.run_policy, scenario, "passive")
                    for path, scenario in baselines.items()}
        results = [executor.submit(program.run_policy, trial.scenario, "mesh") for trial in trials]
        rows: dict[str, list[tuple[RunResult, RunResult]]] = defaultdict(list)
        for trial, result in zip(trials, results):
            rows[trial.row_name].append((result.result(), passives[trial.baseline.path].result()))
    for name, pairs in rows.items():
        print(format_row(name, pairs))


if __name__ == "__main__":
    run_benchmark(sys.argv[1:])
