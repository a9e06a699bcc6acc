#!/usr/bin/env python3
"""Runs Lindmere's `cells` storm as 2,402 processes on this machine, and prints a Markdown table last.

Each --speed is one run. In each, a tenth of the controllers lose power for 5 minutes at the peak of the rain,
so one run gives the latencies without and with that fault. The machine should be otherwise idle.
"""
import argparse
import contextlib
import csv
import json
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
LINDMERE = ROOT / "examples/lindmere"
OUTAGE_DURATION_S = 300
# Memory is read once, this far into the storm, because reading it stalls each process.
MEMORY_READING_FRACTION = 0.95


def find_peak_rain_s(duration_h: float) -> int:
    """Returns the time of the heaviest rain, among those that leave room for the outage."""
    with open(LINDMERE / "rain/cells.csv", newline="") as file:
        rows = list(csv.reader(file))[1:]
    totals_by_time_s = {60 * int(row[0]): sum(map(float, row[1:])) for row in rows}
    last_start_s = max(0, 3600 * duration_h - 2 * OUTAGE_DURATION_S)
    return max((time_s for time_s in totals_by_time_s if time_s <= last_start_s),
               key=lambda time_s: totals_by_time_s[time_s])


def write_scenario(directory: Path, arguments: argparse.Namespace) -> Path:
    shutil.copytree(LINDMERE, directory)
    if arguments.outage_fraction > 0:
        with open(directory / "cells.toml", "a") as file:
            file.write(f'\n[[fault]]\nkind = "power_loss"\nfraction = {arguments.outage_fraction}\n'
                       f"start_s = {find_peak_rain_s(arguments.duration_h)}\n"
                       f"duration_s = {OUTAGE_DURATION_S}\n")
    return directory / "cells.toml"


def read_max_private_memory_kb(run_directory: Path) -> int:
    """Returns the largest private memory of the run's controllers, or 0 if none is running."""
    sizes_kb = [0]
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if b"stormmesh-controller\0" + bytes(run_directory) + b"\0" in (process / "cmdline").read_bytes():
                fields = re.findall(r"^Private_\w+: +(\d+)", (process / "smaps_rollup").read_text(), re.M)
                sizes_kb.append(sum(map(int, fields)))
    return max(sizes_kb)


def read_sent_datagram_count() -> int:
    """Returns the number of UDP datagrams that any process of this machine has sent."""
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Udp:"))
    return int(values[names.index("OutDatagrams")])


def format_latencies(cluster: dict[str, Any], prefix: str) -> str:
    keys = [f"{prefix}decision_latency_{name}_s" for name in ("p50", "p99", "max")]
    return ", ".join(f"{cluster[key]:.2f}" for key in keys) if cluster.get(keys[-1]) else "-"


def measure_run(scenario: Path, speed: float, arguments: argparse.Namespace) -> dict[str, str]:
    run_directory = scenario.parent / "run"
    first_datagram_count = read_sent_datagram_count()
    command = [arguments.program, "cluster", scenario, "--out", run_directory, "--force", "--quiet",
               "--speed", str(speed), "--duration-h", str(arguments.duration_h)]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as launcher:
        with contextlib.suppress(subprocess.TimeoutExpired):
            launcher.wait(MEMORY_READING_FRACTION * 3600 * arguments.duration_h / speed)
        memory_kb = read_max_private_memory_kb(run_directory)
    if launcher.returncode != 0:
        sys.exit(f"--speed {speed:g}: exit status {launcher.returncode}")
    summary = json.loads((run_directory / "summary.json").read_text())
    cluster = summary["cluster"]
    # The processes also run while the logs drain, so the figures per sample count that time too.
    storm_s = summary["run"]["simulated_s"]
    sample_count = cluster["deadline_count"] * (storm_s + summary["log"]["drain_s"]) / storm_s
    return {
        "speed": f"{speed:g}",
        "deadlines missed": f"{summary['run']['missed_deadline_count'] / cluster['deadline_count']:.4%}",
        "violations": str(sum(promise["violation_count"] for promise in summary["promises"].values())),
        "latency p50, p99, worst, s": format_latencies(cluster, ""),
        "the same in the outage": format_latencies(cluster, "fault_"),
        "river spill, m3": f"{summary['water']['river_spill_ml'] / 1e6:,.0f}",
        "news age p99, s": f"{summary['radio']['news_age_p99_s']:.0f}",
        "late frames": f"{cluster['late_frame_count']:,}",
        "CPU per sample in controllers, plant, us": ", ".join(
            f"{1e6 * cluster[f'{role}_cpu_s'] / sample_count:.0f}" for role in ("controller", "plant")),
        "wake-ups per sample": f"{cluster.get('wake_count', 0) / sample_count:.2f}",
        "datagrams per sample": f"{(read_sent_datagram_count() - first_datagram_count) / sample_count:.2f}",
        "slowest plant commit, ms": f"{cluster.get('max_plant_commit_us', 0) / 1000:.0f}",
        "private memory, kB": str(memory_kb),
    }


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=ROOT / "build/bin/stormmesh")
    parser.add_argument("--speed", type=float, nargs="+", default=[120], help="a run at each (default 120)")
    parser.add_argument("--duration-h", type=float, default=6, help="simulated hours (default 6)")
    parser.add_argument("--outage-fraction", type=float, default=0.1,
                        help="of the controllers, which lose power; 0 for no fault (default 0.1)")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    # The directory's disk is part of the measurement; TMPDIR selects it.
    with tempfile.TemporaryDirectory(prefix="stormmesh-bench-") as work_directory:
        scenario = write_scenario(Path(work_directory) / "lindmere", arguments)
        runs = [measure_run(scenario, speed, arguments) for speed in arguments.speed]
    for index, name in enumerate(runs[0]):
        print(f"| {name} | {' | '.join(run[name] for run in runs)} |")
        if index == 0:
            print("| --- |" + " ---: |" * len(runs))


if __name__ == "__main__":
    main()
