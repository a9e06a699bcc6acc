"""Ranks pipes as places for new gates, by running them in closed loop over the scenario's storms."""
import argparse
import contextlib
import dataclasses
import fcntl
import json
import os
import re
import sys
import time
from pathlib import Path

from .. import _core
from .._core import InputError
from .dask_executor import DaskExecutor
from .evaluator import Evaluator
from .page import format_page
from .results import (describe_scatter, describe_search, format_candidates_csv, format_gain, format_scenario,
                      tabulate_plans)
from .search import Search
from .trials import Study, add_gates

STUDY_NAME = "study.json"
OUTCOME_VERSION = 2  # Of the rows of outcomes.sqlite.
MAX_RECORD_H = 24 * 366 * 30
OUTPUT_NAMES = re.compile(
    r"siting\.(json|html)|candidates\.csv|outcomes\.sqlite(-journal)?|gates-\d+\.(csv|toml)")


def parse_count(text: str) -> int:
    if not text.isdecimal() or not 1 <= int(text) <= 10_000:
        raise argparse.ArgumentTypeError(f"'{text}' is not an integer from 1 to 10000")
    return int(text)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("python3 -m stormmesh.siting", description=__doc__)
    parser.add_argument("scenario", metavar="SCENARIO", help="a TOML scenario, or a bare SWMM .inp file")
    parser.add_argument("--out", metavar="DIR", type=Path, required=True,
                        help="the directory for the results; a stopped search resumes from it")
    parser.add_argument("--gates", type=parse_count, nargs="+", default=[5, 10, 20], metavar="N",
                        help="the numbers of gates to plan for (default: 5 10 20)")
    parser.add_argument("--scheduler", metavar="ADDRESS",
                        help="a Dask scheduler to use instead of the local cores")
    parser.add_argument("--jobs", type=parse_count, metavar="N", help="local processes (default: the cores)")
    parser.add_argument("--candidates", type=parse_count, default=96, metavar="N",
                        help="the most pipes to try (default: 96)")
    parser.add_argument("--storms", type=parse_count, default=4, metavar="N",
                        help="the storms to search on; the others check the result (default: 4)")
    parser.add_argument("--seed", type=int, help="replaces the scenario's seed")
    parser.add_argument("--duration-h", type=float, help="replaces the scenario's duration")
    parser.add_argument("--record-h", type=float, metavar="H",
                        help="the hours on which plans are confirmed (default: until the last rain)")
    parser.add_argument("--treatment", action="append", default=[], metavar="NAME",
                        help="an outfall that counts as treatment; repeatable")
    parser.add_argument("--force", action="store_true", help="replace the search of other inputs in DIR")
    arguments = parser.parse_args()
    if not 0 <= (arguments.seed or 0) < 2**63:
        parser.error(f"--seed is {arguments.seed}; expected 0 to 2^63 - 1")
    if not 0 <= (arguments.record_h or 0) <= MAX_RECORD_H:
        parser.error(f"--record-h is {arguments.record_h}; expected 0 to {MAX_RECORD_H}")
    return arguments


def write_file(path: Path, text: str) -> None:
    partial_path = path.with_name(path.name + ".partial")
    partial_path.write_text(text, encoding="utf-8")
    partial_path.replace(path)


def claim_directory(directory: Path, study: Study, city: _core.City, replaces_output: bool) -> None:
    """Locks `directory` until the process ends, and keeps only the stored outcomes of the same study."""
    try:
        directory.mkdir(parents=True, exist_ok=True)
        fcntl.flock(os.open(directory, os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        raise InputError(f"{directory}: another command is still writing to it") from None
    except OSError as error:
        raise InputError(f"--out {directory}: {error.strerror}") from None
    identity = json.dumps({"siting_version": _core.VERSION, "outcome_version": OUTCOME_VERSION,
                           **dataclasses.asdict(study)})
    study_path = directory / STUDY_NAME
    earlier = study_path.read_text(errors="replace") if study_path.exists() else None
    paths = [path for path in directory.iterdir() if OUTPUT_NAMES.fullmatch(path.name)]
    input_paths = {path.resolve() for path in city.list_input_paths()}
    for path in paths + ([] if earlier is None else [study_path]):
        if path.resolve() in input_paths or "siting_version" not in (earlier or ""):
            raise InputError(f"{path} is an input, or no search created it; choose another --out")
    if earlier not in (None, identity) and not replaces_output:
        raise InputError(f"{directory} holds the search of other inputs; pass --force to replace it")
    for path in paths:
        if earlier != identity or not path.name.startswith("outcomes"):
            path.unlink()
    write_file(study_path, identity)


def run_search(arguments: argparse.Namespace) -> None:
    start_s = time.monotonic()
    directory = arguments.out
    study = Study(os.path.abspath(arguments.scenario), arguments.seed, arguments.duration_h,
                  tuple(arguments.treatment))
    city = study.load_city()
    city.require_treatment()
    for message in _core.Simulation(city, "passive").warnings:
        print(f"warning: {message}", file=sys.stderr)
    study = dataclasses.replace(study, input_checksum=city.compute_input_checksum())
    claim_directory(directory, study, city, arguments.force)
    with contextlib.ExitStack() as stack:
        executor = stack.enter_context(DaskExecutor(arguments.scheduler)) if arguments.scheduler else None
        evaluator = Evaluator(study, directory / "outcomes.sqlite", executor, arguments.jobs)
        search = Search(city, evaluator, arguments.candidates, arguments.storms, arguments.record_h)
        plans = search.find_plans(arguments.gates)
        result = describe_search(city, search, plans)

    for plan in plans[1:]:
        stem = f"gates-{plan.requested_count}"
        write_file(directory / f"{stem}.csv", add_gates(city.format_sites_csv(), tuple(sorted(plan.gates))))
        write_file(directory / f"{stem}.toml", format_scenario(study, f"{stem}.csv", directory))
    write_file(directory / "candidates.csv", format_candidates_csv(result))
    write_file(directory / "siting.html", format_page(Path(study.scenario).name, city, result))
    write_file(directory / "siting.json", json.dumps(result, indent=2) + "\n")

    table = tabulate_plans(result)
    widths = [max(map(len, column)) for column in zip(*table)]
    print("\n".join("  ".join(map(str.rjust, row, widths)) for row in table))
    print(describe_scatter(result))
    for gate in result["plans"][-1]["gates"]:
        print(f"The gate on {gate['pipe']} saves, in m3, {format_gain(gate)}")
    for row in result["plans"]:
        if row["violation_count"] > 0:
            print(f"warning: the runs with {len(row['gates'])} new gates broke a promise "
                  f"{row['violation_count']} times", file=sys.stderr)
    if not search.search_storms:
        print("warning: no storm of the scenario spills, so a gate has nothing to save", file=sys.stderr)
    elif len(search.search_storms) == len(search.storms):
        print("warning: no storm is left to check the gates on; use a longer rain record", file=sys.stderr)
    print(f"{evaluator.run_count} new runs took {evaluator.worker_time_s:.0f} s of workers' time in "
          f"{time.monotonic() - start_s:.0f} s. Results are in {directory / 'siting.html'}")


def main() -> int:
    try:
        run_search(parse_arguments())
    except InputError as error:
        print(f"error: {error}", file=sys.stderr)
        return 2
    except KeyboardInterrupt:
        print("\nStopped. The same command resumes the search.", file=sys.stderr)
        return 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
