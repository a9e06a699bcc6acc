#!/usr/bin/python3
"""Runs policies on generated cities or on scenario files, and checks them against `passive`.

docs/evaluation.md defines the checks. The exit status is 1 if a check or a run fails.
"""
import argparse
import itertools
import os
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from evaluation import outages, report, variants
from evaluation.cases import PERFECT_RADIO, REFERENCE_PREFIX, REVERSED, Case, CaseEvaluator
from evaluation.program import Program, ProgramError, open_program
from evaluation.scenarios import Scenario, read_scenario

ROOT = Path(__file__).resolve().parent.parent
FAMILIES = ["standard", "deep", "shallow", "steep", "flat", "deep+steep", "few-gates", "many-gates",
            "bypass-weirs", "interceptor-gates", "pumped-inlet", "variable-pumps", "series-pumps",
            "offline-tanks", "tides", "reversed-pipes", "old-town", "storage-town", "hill-town",
            "lowland-town", "port-town", "retrofit-town", "mixed"]
STORM_KINDS = ["cells", "one-sided", "front", "cloudburst", "double-peak", "heavy", "patch", "small",
               "back-to-back", "extreme"]


def parse_seed_range(text: str) -> range:
    first, _, last = text.partition("-")
    return range(int(first), int(last or first) + 1)


def parse_arguments(command_line: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("scenarios", nargs="*", type=Path, help="scenario or .inp files, instead of generated cities")
    add("--families", nargs="+", default=FAMILIES, metavar="NAME", help="default: " + " ".join(FAMILIES))
    add("--seeds",
        nargs="+",
        type=parse_seed_range,
        default=[range(1, 2)],
        metavar="N[-M]",
        help="default: 1")
    add("--sites", nargs="+", type=int, default=[60], metavar="N", help="city sizes; default: 60")
    add("--storms", nargs="+", choices=STORM_KINDS, default=STORM_KINDS, help="default: all")
    add("--storms-per-city", type=int, metavar="N", help="each city takes the next N of --storms in turn")
    add("--policies", nargs="*", choices=["mesh", "local", "equal-filling"], default=["mesh", "local"])
    add("--plant", choices=["native", "swmm"], default="native")
    add("--program", type=Path, default=ROOT / "build/bin/stormmesh")
    add("--generator", type=Path, metavar="PROGRAM",
        help="generates the cities and judges harm; default: --program")
    add("--control", nargs="+", default=[], metavar="KEY=VALUE", help="[control] keys for --program")
    add("--reference", type=Path, metavar="PROGRAM", help="also run another program")
    add("--reference-policies", nargs="+", default=["mesh", "equal-filling"], metavar="NAME")
    add("--perfect-radio", action="store_true", help="also run mesh with no loss or delay")
    add("--reversed", action="store_true", help="also run mesh with a fifth of the conduits reversed")
    add("--faults", type=int, default=0, metavar="N",
        help="also run each storm N times with each of --fault-kinds")
    add("--fault-kinds", nargs="+", choices=variants.FAULT_KINDS, default=variants.FAULT_KINDS,
        help="default: all")
    add("--outages", type=int, default=0, metavar="N",
        help="also restart every controller at the peak, and N times cut the power to a tenth of them")
    add("--radio-failures", type=int, default=0, metavar="N",
        help="also run each storm N times with a failure of some or all radios at a random time")
    add("--drain", action="store_true", help="check that mesh drains as fast as the bottlenecks allow")
    add("--dry", action="store_true", help="also run each city for three dry days")
    add("--go-live", action="store_true",
        help="also run each city dry, in shadow mode and in control, on sewers that differ from the model")
    add("--gates", type=int, default=0, metavar="N", help="put N gates on the largest pipes of each file")
    add("--jobs", type=int, default=os.cpu_count(), help="runs at a time; default: the core count")
    add("--work-directory", type=Path, default=ROOT / "out/sweep", help="holds the inputs and cached results")
    add("--no-shared-passive", action="store_true", help="do not reuse the passive results of other builds")
    add("--each-storm", action="store_true", help="print a row for each storm")
    add("--worst", type=int, default=2, metavar="N", help="cases to list for each failed check; default: 2")
    add("--csv", type=Path, metavar="FILE", help="write a row for each run")
    return parser.parse_args(command_line)


class CaseBuilder:
    def __init__(self, arguments: argparse.Namespace, program: Program, generator: Program) -> None:
        self.generator = generator
        self.arguments = arguments
        self.program = program
        self.columns = list(arguments.policies)
        self.columns += [PERFECT_RADIO] * arguments.perfect_radio + [REVERSED] * arguments.reversed
        if arguments.reference:
            self.columns += [REFERENCE_PREFIX + policy for policy in arguments.reference_policies]

    def build_city_cases(self, group: str, city_name: str, storms: dict[str, Scenario]) -> list[Case]:
        first_storm = next(iter(storms.values()))
        city = self.program.describe_city(first_storm)
        policies = [policy for policy in self.arguments.policies if policy in report.JUDGED_POLICIES]
        cases = [Case(group, name, scenario, city, self.columns) for name, scenario in storms.items()]
        if self.arguments.faults:
            cases += [
                Case(f"({fault.kind})",
                     f"{name}/{fault.kind}@{fault.site}",
                     fault.scenario,
                     city,
                     policies,
                     is_variant=True,
                     drifting_site=fault.site if fault.kind == "sensor_drift" else None,
                     fault_free_scenario=fault.fault_free_scenario)
                for name, scenario in storms.items()
                for fault in variants.draw_faults(scenario, city, self.arguments.fault_kinds,
                                                  self.arguments.faults, name)
            ]
        if self.arguments.outages:
            cases += [Case(f"({kind})", f"{name}/{outage_name}", outage, city, policies, is_variant=True,
                           fault_free_scenario=scenario)
                      for name, scenario in storms.items()
                      for kind, outage_name, outage in outages.list_outages(scenario, city,
                                                                            self.arguments.outages, name)]
        cases += [Case("(radio)", f"{name}/{failure_name}", failure, city, policies, is_variant=True,
                       fault_free_scenario=scenario)
                  for name, scenario in storms.items() for index in range(self.arguments.radio_failures)
                  for failure_name, failure in [outages.draw_radio_failure(scenario, f"{name}/{index}")]]
        if self.arguments.dry:
            cases.append(Case("(dry)", f"{city_name}/dry", variants.remove_rain(first_storm), city, policies,
                              is_variant=True, is_dry=True))
        if self.arguments.go_live:
            cases += [Case(f"(go-live {name})", f"{city_name}/go-live/{name}", scenario, city, policies,
                           is_variant=True, is_dry=True, checks_shadow=True)
                      for name, scenario in variants.list_go_live_variants(first_storm).items()]
        return cases

    def build_generated_cases(self, city_index: int, family: str, site_count: int, seed: int) -> list[Case]:
        kinds = self.arguments.storms
        count = min(self.arguments.storms_per_city or len(kinds), len(kinds))
        kinds = [kinds[(city_index * count + index) % len(kinds)] for index in range(count)]
        name = f"{family}/{site_count}/{seed}"
        scenarios = self.generator.generate_city(family, site_count, seed, kinds)
        return self.build_city_cases(family, name,
                                     {f"{name}/{kind}": storm
                                      for kind, storm in zip(kinds, scenarios)})

    def build_file_cases(self, path: Path) -> list[Case]:
        scenario = variants.choose_treatment(self.program,
                                             read_scenario(path, self.program.work_directory / "inputs"))
        if self.arguments.gates:
            scenario = variants.add_gates(scenario, self.program.describe_city(scenario),
                                          self.arguments.gates)
        name = path.resolve().parent.name + ("" if path.stem == "scenario" else f"/{path.stem}")
        return self.build_city_cases(name, name, {name: scenario})

    def build_cases(self, executor: ThreadPoolExecutor) -> tuple[list[Case], list[str]]:
        """Returns the cases, and an error message for each city that could not be loaded."""
        cities = itertools.product(self.arguments.families, self.arguments.sites,
                                   itertools.chain(*self.arguments.seeds))
        futures = [executor.submit(self.build_file_cases, path) for path in self.arguments.scenarios] or [
            executor.submit(self.build_generated_cases, index, *city) for index, city in enumerate(cities)]
        cases, errors = [], []
        for future in futures:
            try:
                cases += future.result()
            except (ProgramError, OSError) as error:
                errors.append(f"error: {error}")
        return sorted(cases, key=lambda case: case.is_variant), errors


def run_sweep(command_line: list[str]) -> int:
    arguments = parse_arguments(command_line)
    work_directory = arguments.work_directory.resolve()
    work_directory.mkdir(parents=True, exist_ok=True)
    control = {key: float(value) for key, value in (text.split("=") for text in arguments.control)}
    with ExitStack() as stack:
        program = stack.enter_context(open_program(arguments.program, arguments.plant, work_directory))
        reference = arguments.reference and stack.enter_context(
            open_program(arguments.reference, arguments.plant, work_directory))
        generator = stack.enter_context(
            open_program(arguments.generator or arguments.program, arguments.plant, work_directory))
        if not arguments.no_shared_passive:
            program.share_passive_cache(generator)
        executor = ThreadPoolExecutor(arguments.jobs)
        stack.callback(executor.shutdown, cancel_futures=True)
        cases, errors = CaseBuilder(arguments, program, generator).build_cases(executor)
        evaluator = CaseEvaluator(program, reference, generator, arguments.drain, control)
        results = list(executor.map(evaluator.evaluate_case, cases))
    print(*errors, report.format_report(results, arguments.each_storm, arguments.worst), sep="\n")
    if arguments.csv:
        report.write_csv(results, arguments.csv)
    return int(bool(errors) or report.has_failures(results))


if __name__ == "__main__":
    sys.exit(run_sweep(sys.argv[1:]))
