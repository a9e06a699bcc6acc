#!/usr/bin/env python3
"""Prints where the time of a run of cluster_scale.py went, as Markdown, from its OUT/collected."""
import argparse
import contextlib
import csv
import itertools
import json
import math
import sqlite3
import statistics
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Any

PERIOD_S = 5
# fan_out_benchmark passes at a period if it loses no more than this, and its p99 round trip fits the period.
MAX_LOST_FRACTION = 0.001
LISTED_MACHINE_COUNT = 5


def read_timelines(path: Path) -> list[list[Any]]:
    """Returns the lines of each launcher that has run in a directory. A power loss may have torn some."""
    timelines: list[list[Any]] = []
    for text in path.read_bytes().splitlines():
        with contextlib.suppress(ValueError):
            line = json.loads(text)
            if line["event"] == "planned":
                timelines.append([])
            if timelines:
                timelines[-1].append(line)
    return timelines


def get_percentile(values: Iterable[float], fraction: float) -> float:
    ordered = sorted(values)
    return ordered[max(0, math.ceil(fraction * len(ordered)) - 1)]


def combine_counters(left: Any, right: Any, sign: int) -> Any:
    """Returns `left` plus or less `right`. A histogram's maximum is that of the two."""
    if isinstance(left, dict):
        return {key: max(value, right[key]) if key in ("bin_ms", "max_ms")
                else combine_counters(value, right[key], sign) for key, value in left.items()}
    if isinstance(left, list):
        return [first + sign * second for first, second in itertools.zip_longest(left, right, fillvalue=0)]
    return left + sign * right


def sum_counters(counters: Sequence[Any]) -> Any:
    total = counters[0]
    for other in counters[1:]:
        total = combine_counters(total, other, 1)
    return total


def get_latency_s(histogram: Any, fraction: float) -> float:
    """Rounds up to the end of a bin. The last bin, at 10 s, also holds all that is later."""
    count = fraction * sum(histogram["counts"])
    totals = enumerate(itertools.accumulate(histogram["counts"]), 1)
    return float(next((end for end, total in totals if total >= count), 0) * histogram["bin_ms"] / 1000)


def format_latencies(histogram: Any) -> str:
    return ", ".join(f"{get_latency_s(histogram, fraction):.2f}" for fraction in (0.5, 0.9, 0.99))


def format_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> str:
    return "".join(f"| {' | '.join(map(str, row))} |\n" for row in (header, ["---"] * len(header), *rows))


class Machine:
    """One host's results. Its times are real seconds from the start of the storm."""

    def __init__(self, directory: Path, timelines: list[list[Any]]) -> None:
        self.name = directory.name
        self.facts = json.loads((directory / "machine.json").read_text())
        lines = timelines[-1]
        self.plan = lines[0]
        self.counters = [line for line in lines if line["event"] == "counters"]
        self.start_monotonic_s = min(line["monotonic_us"] / 1e6 - line["time_ms"] / 1000 / self.plan["speed"]
                                     for line in self.counters)
        self.times_s = {line["event"]: line["monotonic_us"] / 1e6 - self.start_monotonic_s for line in lines}
        self.times_s["launched"] = self.facts["launch_monotonic_s"] - self.start_monotonic_s
        self.has_joined_late = self.times_s["joined"] > 0
        self.sites = combine_counters(self.counters[-1]["sites"], self.counters[0]["sites"], -1)

    def get_planning_s(self) -> float:
        """Every machine does the same work in it, so it measures the processor."""
        return float(self.times_s["planned"] - self.times_s["launched"])

    def describe(self) -> str:
        return (f"{self.name}: {len(self.plan['sites'])} sites, commissioned in {self.get_planning_s():.1f} s"
                + (", joined late" if self.has_joined_late else ""))


class Run:
    def __init__(self, directory: Path) -> None:
        self.collection = json.loads((directory / "collection.json").read_text())
        self.summary = json.loads((directory / "host0/summary.json").read_text())
        timelines = {path.parent: read_timelines(path) for path in directory.glob("host*/timeline.jsonl")}
        self.machines = sorted((Machine(path, launchers) for path, launchers in timelines.items()
                                if launchers and any("time_ms" in line for line in launchers[-1])),
                               key=lambda machine: int(machine.plan["host_index"]))
        self.plant = self.machines[0]
        self.site_machines = [machine for machine in self.machines if machine.plan["sites"]]
        self.speed = self.plant.plan["speed"]
        self.storm_s = self.plant.plan["duration_ms"] / 1000 / self.speed
        self.origin_s = min(machine.times_s["launched"] for machine in self.machines)
        self.end_s = self.collection["audit_monotonic_s"] - self.plant.start_monotonic_s
        for machine in self.machines:
            arrival = self.collection["arrivals"][machine.name]
            machine.times_s["collected"] = arrival["monotonic_s"] - self.plant.start_monotonic_s
        for path in directory.glob("host*/trace/acknowledgements.csv"):
            self.read_drain_times(path)

    def read_drain_times(self, path: Path) -> None:
        """A machine has drained at the historian's last commit of a record of its sites."""
        with open(path, newline="") as file:
            times_ms = {row["site"]: int(row["time_ms"]) for row in csv.DictReader(file)}
        with contextlib.closing(sqlite3.connect(path.parent.parent / "historian.sqlite")) as database:
            names = dict(database.execute("SELECT site_id, name FROM sites"))
        for machine in self.site_machines:
            last_ms = max(times_ms.get(names[site], 0) for site in machine.plan["sites"])
            machine.times_s["drained"] = last_ms / 1000 / self.speed


def format_result(run: Run, fan_out_path: Path | None) -> str:
    cluster = run.summary["cluster"]
    sites = sum_counters([machine.sites for machine in run.site_machines])
    missed_count = run.summary["run"]["missed_deadline_count"]
    late_counts = [sites[key] for key in ("late_arrival_count", "late_handling_count")]
    byte_count = sum(arrival["byte_count"] for arrival in run.collection["arrivals"].values())
    rows = [
        ("machines with results", f"{len(run.machines)} of {run.collection['host_count']}"),
        ("speed; real period, ms", f"{run.speed:g}; {1000 * PERIOD_S / run.speed:.1f}"),
        ("whole job; storm, s", f"{run.end_s - run.origin_s:.1f}; {run.storm_s:.1f}"),
        ("deadlines missed", f"{missed_count:,} of {cluster['deadline_count']:,} "
                             f"({missed_count / cluster['deadline_count']:.4%})"),
        ("since each machine's last launch: sample lost, arrived late, handled late",
         f"{sites['missed_deadline_count'] - sum(late_counts):,}, {late_counts[0]:,}, {late_counts[1]:,}"),
        ("periods that the plant skipped", cluster["skipped_period_count"]),
        ("sample to handled: p50, p90, p99, simulated s", format_latencies(sites["completions"])),
        ("sample to actuator: p50, p90, p99; worst, simulated s",
         f"{format_latencies(run.plant.counters[-1]['plant']['replies'])}; "
         f"{cluster['decision_latency_max_s']:.2f}"),
        ("clock error, real ms", f"{cluster['max_clock_error_us'] / 1000:.1f}"),
        ("river spill; street flooding, m3",
         "; ".join(f"{run.summary['water'][key] / 1e6:,.0f}" for key in ("river_spill_ml", "flood_ml"))),
        ("results collected, MB", f"{byte_count / 1e6:.1f}"),
        ("machines with another manifest", len(run.collection["mismatched_hosts"]))]
    trials = map(json.loads, fan_out_path.read_text().splitlines() if fan_out_path else [])
    if periods_ms := [trial["period_ms"] for trial in trials if trial["lost_fraction"] <= MAX_LOST_FRACTION
                      and trial["p99_ms"] <= trial["period_ms"]]:
        limit_s = run.storm_s * run.speed / PERIOD_S * min(periods_ms) / 1000
        rows.insert(3, ("the network's limit: period, ms; storm, s", f"{min(periods_ms):g}; {limit_s:.1f}"))
    return format_table(("", ""), rows)


def format_phases(run: Run) -> str:
    punctual_machines = [machine for machine in run.machines if not machine.has_joined_late]
    rows: list[Sequence[object]] = []
    for title, event, machines in (
            ("launched", "launched", punctual_machines), ("start-up", "planned", punctual_machines),
            ("joining", "joined", punctual_machines), ("booting", "ready", punctual_machines),
            ("storm", "counters", run.machines), ("draining the logs", "drained", run.site_machines),
            ("told of the end", "stopping", run.machines), ("exporting evidence", "exported", run.machines),
            ("collecting evidence", "collected", run.machines)):
        if times_s := {machine: machine.times_s[event] for machine in machines if event in machine.times_s}:
            rows.append((title, *(f"{get_percentile(times_s.values(), fraction) - run.origin_s:.1f}"
                                  for fraction in (0.5, 0.9, 1)),
                         max(times_s, key=times_s.__getitem__).describe()))
    rows.append(("audit", "", "", f"{run.end_s - run.origin_s:.1f}", "on host0"))
    planning_s = statistics.median(machine.get_planning_s() for machine in punctual_machines)
    return (f"Real seconds from the first launch. The storm started at {-run.origin_s:.1f}. "
            f"The median machine commissioned in {planning_s:.1f} s.\n\n"
            + format_table(("phase ended", "50%", "90%", "last", "the last machine"), rows))


def format_usage(title: str, machines: Sequence[Machine], storm_s: float) -> Sequence[object]:
    usage: dict[str, float] = {}
    for key, value in (item for machine in machines for item in machine.facts["usage"].items()):
        usage[key] = usage.get(key, 0) + value
    programs, packets = ({key.removeprefix(prefix): usage.pop(key) for key in list(usage)
                          if key.startswith(prefix)} for prefix in ("program ", "packets "))
    machine_s = storm_s * sum(1 for machine in machines if machine.facts["usage"])
    total_s = sum(usage.values()) or math.nan
    core_count = machines[0].facts["core_count"]
    states = (("user", "nice"), ("system", "irq", "softirq"), ("iowait",), ("steal",), ("idle",))
    return (title, core_count,
            *(f"{sum(usage.get(key, 0) for key in keys) / total_s:.1%}" for keys in states),
            ", ".join(f"{name} {programs[name] / total_s * core_count:.2f}"
                      for name in sorted(programs, key=programs.__getitem__, reverse=True)[:4]),
            ", ".join(f"{name} {count / machine_s:,.0f}" for name, count in packets.items() if count > 0))


def format_shares(run: Run) -> str:
    groups = (("plant's", run.machines[:1]), ("historian's", run.machines[1:2]),
              ("controllers'", [machine for machine in run.site_machines if not machine.has_joined_late]))
    machine_table = format_table(
        ("machine", "cores", "user", "kernel", "disk wait", "stolen", "idle", "busiest programs, cores",
         "packets a second"),
        (format_usage(title, machines, run.storm_s) for title, machines in groups
         if any(machine.facts["usage"] for machine in machines)))
    sites = sum_counters([machine.sites for machine in run.site_machines])
    plant = combine_counters(run.plant.counters[-1]["plant"], run.plant.counters[0]["plant"], -1)
    period_us = 1e6 * PERIOD_S / run.speed
    period_count = run.storm_s * 1e6 / period_us
    parts_us = {"computing, or preempted": sites["awake_us"] - sites["sync_us"] - sites["send_us"],
                "sending": sites["send_us"], "syncing its log": sites["sync_us"],
                "waiting for a sample or a slot": sites["deadline_count"] * period_us - sites["awake_us"]}
    rows = [(f"a controller: {name}", parts_us[name] / sites["deadline_count"]) for name in parts_us]
    rows += [(f"the plant: {name}", plant[key] / period_count) for name, key in (
        ("advancing the water", "step_us"), ("sending, over all threads", "send_us"),
        ("syncing its journal, in the background", "commit_us"))]
    process_table = format_table(("in each period", "real us", "share"), (
        (name, f"{value_us:,.0f}", f"{value_us / period_us:.2%}") for name, value_us in rows))
    stages_ms = [0, plant["actuator_departure_sum_ms"] / max(1, plant["actuator_sample_count"]),
                 *(sites[f"actuator_{stage}_sum_ms"] / max(1, sites["actuator_sample_count"])
                   for stage in ("arrival", "completion")),
                 plant["reply_sum_ms"] / max(1, sum(plant["replies"]["counts"]))]
    names = ("waiting to leave the plant", "network, forwarder and wake-up", "controller", "network back")
    stage_table = format_table(("sample to actuator, mean", "real ms"), (
        (name, f"{(end_ms - start_ms) / run.speed:.2f}")
        for name, (start_ms, end_ms) in zip(names, itertools.pairwise(stages_ms))))
    return "\n".join((machine_table, process_table, stage_table))


def format_slowest_machines(run: Run) -> str:
    columns: dict[str, Callable[[Any], Any]] = {
        "missed": lambda sites: sites["missed_deadline_count"],
        "arrived late": lambda sites: sites["late_arrival_count"],
        "handled late": lambda sites: sites["late_handling_count"],
        "handled p50, s": lambda sites: get_latency_s(sites["completions"], 0.5),
        "handled p99, s": lambda sites: get_latency_s(sites["completions"], 0.99),
        "syncs": lambda sites: sites["sync_count"],
        "us a sync": lambda sites: sites["sync_us"] // max(1, sites["sync_count"])}
    slowest = sorted(run.site_machines, reverse=True, key=lambda machine: (
        machine.sites["missed_deadline_count"], get_latency_s(machine.sites["completions"], 0.99)))
    rows = [(machine.describe(), *(f"{get_value(machine.sites):g}" for get_value in columns.values()))
            for machine in slowest[:LISTED_MACHINE_COUNT]]
    rows.append(("the median", *(f"{statistics.median(get_value(machine.sites) for machine in slowest):g}"
                                 for get_value in columns.values())))
    rows.append(("machines above 0", *(f"{sum(get_value(machine.sites) > 0 for machine in slowest)}"
                                       for get_value in list(columns.values())[:3]), "", "", "", ""))
    return format_table(("the slowest machines", *columns), rows)


def format_intervals(run: Run, interval_s: int) -> str:
    """Each row has the counters that were first recorded at or after each end of its interval."""
    def subtract_counters(machine: Machine, key: str, start_ms: int) -> Any:
        first, last = (next((line for line in machine.counters if line["time_ms"] >= time_ms),
                            machine.counters[-1]) for time_ms in (start_ms, start_ms + 1000 * interval_s))
        return combine_counters(last[key], first[key], -1)

    rows = []
    for start_ms in range(0, run.plant.plan["duration_ms"], 1000 * interval_s):
        sites = sum_counters([subtract_counters(machine, "sites", start_ms) for machine in run.site_machines])
        plant = subtract_counters(run.plant, "plant", start_ms)
        rows.append((start_ms // 1000, sites["missed_deadline_count"], sites["sync_count"],
                     sum(plant["replies"]["counts"]), format_latencies(plant["replies"])))
    return format_table(("from, s", "missed", "syncs", "answers", "to actuator: p50, p90, p99"), rows)


def format_tables(directory: Path, fan_out_path: Path | None = None, interval_s: int = 1800) -> str:
    run = Run(directory)
    return "\n".join((format_result(run, fan_out_path), format_phases(run), format_shares(run),
                      format_slowest_machines(run), format_intervals(run, interval_s),
                      f"```\n{run.collection['audit']}```"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--fan-out", type=Path, help="the output of fan_out_benchmark on the same machines")
    parser.add_argument("--interval-s", type=int, default=1800, help="a multiple of 300 (default 1800)")
    arguments = parser.parse_args()
    print(format_tables(arguments.directory, arguments.fan_out, arguments.interval_s))


if __name__ == "__main__":
    main()
