#!/usr/bin/python3
"""Compares a mesh that wakes into a storm with one that never rests, with and without failures.

docs/savings.md describes the workloads.
"""
import argparse
import itertools
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from evaluation.program import Program, open_program
from evaluation.rain_record import MINUTES_BEFORE_PEAK, PATTERNS, read_rain_record, replace_rain
from evaluation.scenarios import Scenario, read_scenario
from failures import DURATION_H, NO_FAULT, add_failure
from permits import INTENSE_STORM_COUNT, add_run_options, format_row
from sweep import FAMILIES, parse_seed_range

DRY_MINUTES = 240
# The peak over 20 minutes in mm/h, and the minutes of the record's rain that precede it.
STORMS = {"moderate": (15, 60), "cloudburst": (80, 0)}
NO_GAUGES = "no-gauges"
FAILURES = [NO_FAULT, "dead-gauges", "bursts", "relay", NO_GAUGES]
CONTROLS: dict[str, dict[str, object]] = {"rests": {}, "awake": {"rest_delay_s": 0}}


def make_storm(city: Scenario, index: int, storm: tuple[float, list[float]], name: str) -> Scenario:
    (peak_mm_per_h, rain), (scaled_mm_per_h, lead_minutes) = storm, STORMS[name]
    scaled_rain = [value * scaled_mm_per_h / peak_mm_per_h
                   for value in rain[MINUTES_BEFORE_PEAK - lead_minutes:]]
    minutes = itertools.chain([0.0] * DRY_MINUTES, scaled_rain, itertools.repeat(0.0))
    return replace_rain(city, list(itertools.islice(minutes, 60 * DURATION_H)),
                        PATTERNS[index % len(PATTERNS)], str(index))


def apply_failure(program: Program, scenario: Scenario, failure: str) -> Scenario:
    if failure != NO_GAUGES:
        return add_failure(program, scenario, failure)
    # Under permits no site would store, so only unrestricted storage shows what a wake by level costs.
    return scenario.derive_variant(
        control={"design_storm_mm_per_h": 0},
        fault=[{"kind": "rain_gauge_dead", "fraction": 1.0, "start_s": 0, "duration_s": 3600 * DURATION_H}])


def parse_options(arguments: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", type=Path, help="in place of generated cities")
    parser.add_argument("--rain", type=Path, required=True, help="as for permits.py")
    parser.add_argument("--failures", nargs="+", choices=FAILURES, default=FAILURES)
    parser.add_argument("--seeds", type=parse_seed_range, default="1-20", help="one for each generated city")
    parser.add_argument("--sites", type=int, default=60)
    add_run_options(parser, "waking")
    return parser.parse_args(arguments)


def run_benchmark(arguments: list[str]) -> None:
    options = parse_options(arguments)
    work_directory = options.work_directory.resolve()
    work_directory.mkdir(parents=True, exist_ok=True)
    storms = read_rain_record(options.rain).list_intense_storms(INTENSE_STORM_COUNT)
    with open_program(options.program, options.plant, work_directory) as program, \
            ThreadPoolExecutor(options.jobs) as executor:
        cities = [read_scenario(path, work_directory / "inputs") for path in options.scenarios]
        cities = cities or [program.generate_city(family, options.sites, seed, ["cells"])[0]
                            for family, seed in zip(itertools.cycle(FAMILIES), options.seeds)]
        for name in STORMS:
            scenarios = [make_storm(city, index, storms[index % len(storms)], name)
                         for index, city in enumerate(cities)]
            passives = list(executor.map(program.run_policy, scenarios, itertools.repeat("passive")))
            for failure in options.failures:
                faulty = [apply_failure(program, scenario, failure) for scenario in scenarios]
                for setting, control in CONTROLS.items():
                    variants = [scenario.derive_variant(control=control) for scenario in faulty]
                    results = executor.map(program.run_policy, variants, itertools.repeat("mesh"))
                    print(format_row(f"{name}, {failure}, {setting}", list(zip(results, passives))),
                          flush=True)


if __name__ == "__main__":
    run_benchmark(sys.argv[1:])
