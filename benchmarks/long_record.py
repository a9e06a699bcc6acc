#!/usr/bin/python3
"""Times `stormmesh study` on years of measured rain, and compares its results with unbroken runs.

It also prints when the segments ended and what the machine did. Under `perf record`, profile_shares.py then
divides the computing among the parts of the simulator.
docs/savings.md and docs/performance.md have the results.
"""
import argparse
import contextlib
import json
import math
import os
import resource
import subprocess
import sys
import time
from dataclasses import dataclass
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any

from evaluation.rain_record import MINUTE, PATTERNS, read_rain_record, replace_rain
from evaluation.scenarios import read_scenario
from sweep import ROOT

SAMPLE_PERIOD_S = 2
CPU_STATES = ("user", "nice", "system", "idle", "disk wait", "interrupt", "soft interrupt", "stolen")
LISTED_SEGMENT_COUNT = 3


@dataclass(frozen=True)
class SegmentRun:
    name: str
    start_s: float  # Since the start of the study.
    end_s: float
    is_repeated: bool


def write_scenario(options: argparse.Namespace) -> Path:
    record = read_rain_record(options.rain)
    first_minute = (options.start - record.start) // MINUTE
    rain = record.intensities_mm_per_h[first_minute:first_minute + timedelta(days=options.days) // MINUTE]
    scenario = read_scenario(options.scenario, options.work_directory.resolve() / "inputs")
    # The record's outages are not marked.
    return replace_rain(scenario, rain, options.pattern).derive_variant(storm={"missing_rain": "none"}).path


def measure_memory_bytes(pid: int) -> int:
    """Of a process and its children, with each shared page counted once."""
    size_bytes = 0
    with contextlib.suppress(OSError):
        for child_pid in Path(f"/proc/{pid}/task/{pid}/children").read_text().split():
            size_bytes += measure_memory_bytes(int(child_pid))
        lines = Path(f"/proc/{pid}/smaps_rollup").read_text().splitlines()
        size_bytes += sum(1024 * int(line.split()[1]) for line in lines if line.startswith("Pss:"))
    return size_bytes


def measure_disk_bytes(directory: Path) -> int:
    usage = subprocess.run(["du", "-s", "-B1", directory], capture_output=True, text=True).stdout.split()
    return int(usage[0]) if usage else 0


def read_cpu_ticks() -> list[int]:
    """Of the whole machine, for each of CPU_STATES."""
    return list(map(int, Path("/proc/stat").read_text().split()[1:1 + len(CPU_STATES)]))


def list_segment_runs(directory: Path, start_unix_s: float) -> list[SegmentRun]:
    runs = []
    for path in (directory / "segments/results").glob("*.json"):
        stored = json.loads(path.read_text())
        end_s = path.stat().st_mtime - start_unix_s
        start_s = end_s - stored["result"]["summary"]["run"]["wall_s"]
        runs.append(SegmentRun(path.stem, start_s, end_s, bool(stored["segment"]["source_name"])))
    return sorted(runs, key=lambda run: run.end_s)


def format_percentiles(times_s: list[float]) -> str:
    median_s, ninetieth_s, last_s = (times_s[math.ceil(share * len(times_s)) - 1] for share in (0.5, 0.9, 1))
    return f"50% at {median_s:.0f} s, 90% at {ninetieth_s:.0f} s, the last at {last_s:.0f} s"


def print_timeline(runs: list[SegmentRun], job_count: int, cpu_ticks: dict[float, list[int]]) -> None:
    """`cpu_ticks` has the samples of read_cpu_ticks by their time."""
    print(f"the first segment started at {min(run.start_s for run in runs):.0f} s")
    for policy in ("mesh", "passive"):
        if policy_runs := [run for run in runs if run.name.startswith(policy)]:
            repeated_s = sum(run.end_s - run.start_s for run in policy_runs if run.is_repeated)
            print(f"{len(policy_runs)} segments of {policy} took "
                  f"{sum(run.end_s - run.start_s for run in policy_runs):.0f} s, of which {repeated_s:.0f} s "
                  f"ran again; {format_percentiles([run.end_s for run in policy_runs])}")
    worker_ends_s = [run.end_s for run in runs[-job_count:]]
    print(f"workers finished: {format_percentiles(worker_ends_s)}")
    tail_start_s = worker_ends_s[math.ceil(0.9 * len(worker_ends_s)) - 1]
    last_ticks = cpu_ticks[min(cpu_ticks, key=lambda time_s: abs(time_s - tail_start_s))]
    ticks = [last - first for first, last in zip(cpu_ticks[0], last_ticks)]
    shares = [f"{state} {count / sum(ticks):.1%}" for state, count in zip(CPU_STATES, ticks) if count > 0]
    print(f"the machine until 90%: {', '.join(shares)}")
    longest_runs = sorted(runs, key=lambda run: run.end_s - run.start_s)
    for title, listed_runs in (("last", runs), ("longest", longest_runs)):
        print(f"{title}: " + ", ".join(f"{run.name} from {run.start_s:.0f} to {run.end_s:.0f} s"
                                       for run in listed_runs[-LISTED_SEGMENT_COUNT:]))


def time_study(command: list[str], directory: Path, job_count: int) -> None:
    start_s = time.monotonic()
    start_unix_s = time.time()
    cpu_ticks = {0.0: read_cpu_ticks()}
    memory_bytes = disk_bytes = 0
    with subprocess.Popen(command) as process:
        while process.returncode is None:
            memory_bytes = max(memory_bytes, measure_memory_bytes(process.pid))
            disk_bytes = max(disk_bytes, measure_disk_bytes(directory))
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(SAMPLE_PERIOD_S)
            cpu_ticks[time.monotonic() - start_s] = read_cpu_ticks()
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    print(f"study: {max(cpu_ticks):.1f} s, {usage.ru_utime:.0f} s of user and "
          f"{usage.ru_stime:.0f} s of system CPU, {memory_bytes / 1e9:.2f} GB of memory, "
          f"{disk_bytes / 1e9:.2f} GB of disk, exit status {process.returncode}")
    if runs := list_segment_runs(directory, start_unix_s):
        print_timeline(runs, job_count, cpu_ticks)
    sys.stdout.flush()


def format_totals(name: str, water: Any, count: float) -> str:
    return (f"{name}: {water['river_spill_ml'] / 1e6:,.0f} m3 of river spill, "
            f"{water['flood_ml'] / 1e6:,.1f} m3 of flooding, 12/24 count {count:.0f}")


def compare_unbroken_runs(options: argparse.Namespace, scenario_path: Path, directory: Path) -> None:
    seeds = range(1, options.unbroken_seeds + 1)
    processes = {}
    for policy, seed in [("passive", 1), *(("mesh", seed) for seed in seeds)]:
        run_directory = options.work_directory / f"{policy}-{seed}"
        processes[run_directory] = subprocess.Popen(
            [options.program, "run", scenario_path, "--out", run_directory, "--force", "--quiet", "--policy",
             policy, "--seed", str(seed), "--threads", str(max(1, options.jobs // (len(seeds) + 1)))],
            stdout=subprocess.DEVNULL)
    for run_directory, process in processes.items():
        process.wait()
        summary = json.loads((run_directory / "summary.json").read_text())
        count = sum(outfall["count_12_24"] for year in summary["years"]
                    for outfall in year["outfalls"].values())
        print(format_totals(f"unbroken {run_directory.name}", summary["water"], count))
    for policy, totals in json.loads((directory / "study.json").read_text())["policies"].items():
        count = sum(row["count_12_24"] for row in totals["annual"])
        print(format_totals(f"study {policy}", totals["water"], count))


def parse_options(arguments: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--rain", type=Path, required=True,
                        help="a SWMM rain file of one gauge by the minute, in xz")
    parser.add_argument("--start", type=datetime.fromisoformat, default="2011-01-01", help="in the rain file")
    parser.add_argument("--days", type=int, default=3652)
    parser.add_argument("--pattern", choices=PATTERNS, default="uniform")
    parser.add_argument("--unbroken-seeds", type=int, default=0, help="also run the record without cuts")
    parser.add_argument("--program", type=Path, default=ROOT / "build/bin/stormmesh")
    parser.add_argument("--work-directory", type=Path, default=ROOT / "out/long-record")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    return parser.parse_args(arguments)


def run_benchmark(arguments: list[str]) -> None:
    options = parse_options(arguments)
    scenario_path = write_scenario(options)
    directory = options.work_directory / "study"
    command = [options.program, "study", scenario_path, "--out", directory, "--force", "--jobs", options.jobs]
    time_study(list(map(str, command)), directory, options.jobs)
    if options.unbroken_seeds > 0:
        compare_unbroken_runs(options, scenario_path, directory)


if __name__ == "__main__":
    run_benchmark(sys.argv[1:])
