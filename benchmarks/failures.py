#!/usr/bin/python3
"""Measures the part of the fault-free saving that `mesh` keeps under each failure.

docs/savings.md describes the failures. Sites must be named as in a generated city: INLET, I... for the
interceptor, and R... for the regulators.
"""
import argparse
import itertools
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from evaluation.harm import Check, find_harms
from evaluation.model_text import ModelText, find_reachable_nodes
from evaluation.outages import find_rain_peak_s
from evaluation.program import Program, open_program
from evaluation.results import RunResult
from evaluation.scenarios import Scenario, read_scenario
from permits import add_run_options, sum_added_flooding_m3
from sweep import FAMILIES, STORM_KINDS, parse_seed_range

DURATION_H = 10
NO_FAULT = "no-fault"
FAILURES = ["inlet", "relay", "regulator", "3%", "10%", "bursts", "power-dip", "dead-gauges",
            "blocked-gauges"]


def find_largest_site(program: Program, city: Scenario, prefix: str) -> str:
    """Returns the site with the most nodes upstream among those but INLET that start with `prefix`."""
    upstream_nodes, adjacent_nodes = ModelText(city.get_model_path()).build_graphs()
    names = [site["node"] for site in program.describe_city(city).sites
             if site["node"].startswith(prefix) and site["node"] != "INLET"]
    return max(names, key=lambda name: len(find_reachable_nodes(upstream_nodes, {name}, len(adjacent_nodes))))


def add_failure(program: Program, city: Scenario, failure: str) -> Scenario:
    def add_lasting_fault(kind: str, **targets: object) -> Scenario:
        return city.derive_variant(
            fault=[{"kind": kind, **targets, "start_s": 60, "duration_s": 3600 * DURATION_H - 1800}])

    match failure:
        case "inlet":
            return add_lasting_fault("crash", sites=["INLET"])
        case "relay" | "regulator":
            site = find_largest_site(program, city, "I" if failure == "relay" else "R")
            return add_lasting_fault("crash", sites=[site])
        case "3%" | "10%":
            return add_lasting_fault("crash", fraction=int(failure.removesuffix("%")) / 100)
        case "bursts":
            return city.derive_variant(radio={"burst_s": 30.0})
        case "power-dip":
            return city.derive_variant(fault=[{"kind": "power_loss", "fraction": 1.0,
                                               "start_s": find_rain_peak_s(city), "duration_s": 45}])
        case "dead-gauges" | "blocked-gauges":
            return add_lasting_fault(f"rain_gauge_{failure.removesuffix('-gauges')}", fraction=0.2)
    return city


def judge_run(program: Program, city: Scenario, scenario: Scenario) -> tuple[RunResult, list[Check]]:
    """Returns the result of `mesh` on `scenario`, and its harm against `passive` on `city`."""
    def run_longer(policy: str, extra_h: float) -> RunResult:
        source = city if policy == "passive" else scenario
        return program.run_policy(source.derive_variant(storm={"duration_h": DURATION_H + extra_h}), policy)

    result = program.run_policy(scenario, "mesh")
    return result, find_harms(program.copy_path, result, program.run_policy(city, "passive"), run_longer)


def list_savings_m3(results: list[RunResult], passives: list[RunResult]) -> list[float]:
    return [passive.get_volume_m3("river_spill") - result.get_volume_m3("river_spill")
            for result, passive in zip(results, passives)]


def format_row(failure: str, results: list[RunResult], fault_free: list[RunResult],
               passives: list[RunResult]) -> str:
    saved_m3, fault_free_m3 = (sum(list_savings_m3(runs, passives)) for runs in (results, fault_free))
    added_m3 = sum(map(sum_added_flooding_m3, results, passives))
    broken_count = sum(bool(result.get_violation_counts()) for result in results)
    return (f"{failure}: {len(results)} runs save {saved_m3:,.0f} m3 "
            f"({saved_m3 / max(fault_free_m3, 1):.1%} kept); add {added_m3:,.0f} m3 of flooding; "
            f"{broken_count} break a promise")


def parse_options(arguments: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", type=Path, help="in place of generated cities")
    parser.add_argument("--failures", nargs="+", choices=FAILURES, default=FAILURES, metavar="NAME",
                        help="default: " + " ".join(FAILURES).replace("%", "%%"))
    parser.add_argument("--seeds", type=parse_seed_range, default="1-20", help="one for each generated city")
    parser.add_argument("--sites", type=int, default=120)
    parser.add_argument("--storm", choices=STORM_KINDS, default="cells", help="of the generated cities")
    parser.add_argument("--by-city", action="store_true", help="also print each city's saving in m3")
    add_run_options(parser, "failures")
    return parser.parse_args(arguments)


def run_benchmark(arguments: list[str]) -> None:
    options = parse_options(arguments)
    work_directory = options.work_directory.resolve()
    work_directory.mkdir(parents=True, exist_ok=True)
    with open_program(options.program, options.plant, work_directory) as program, \
            ThreadPoolExecutor(options.jobs) as executor:
        cities = [read_scenario(path, work_directory / "inputs") for path in options.scenarios]
        cities = cities or [program.generate_city(family, options.sites, seed, [options.storm])[0]
                            for family, seed in zip(itertools.cycle(FAMILIES), options.seeds)]
        cities = [city.derive_variant(storm={"duration_h": DURATION_H}) for city in cities]

        def run_failure(city: Scenario, failure: str) -> tuple[RunResult, list[Check]]:
            return judge_run(program, city, add_failure(program, city, failure))

        passives = list(executor.map(program.run_policy, cities, itertools.repeat("passive")))
        pending = {failure: executor.map(run_failure, cities, itertools.repeat(failure))
                   for failure in (NO_FAULT, *options.failures)}
        verdicts = {failure: list(pairs) for failure, pairs in pending.items()}
    rows = {failure: [result for result, _ in pairs] for failure, pairs in verdicts.items()}
    for failure, results in rows.items():
        harms = {index: checks for index, (_, checks) in enumerate(verdicts[failure]) if checks}
        print(f"{format_row(failure, results, rows[NO_FAULT], passives)}; {len(harms)} do harm")
        for index, checks in harms.items():
            print(f"  {(options.scenarios or options.seeds)[index]}:",
                  ", ".join(f"{check.name} {check.value:.1f} (limit {check.limit:.1f})" for check in checks))
        if options.by_city:
            print(*(f"{saved_m3:6.0f}" for saved_m3 in list_savings_m3(results, passives)))


if __name__ == "__main__":
    run_benchmark(sys.argv[1:])
