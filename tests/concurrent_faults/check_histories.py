#!/usr/bin/python3
"""Checks what the clients of run_machine.py were told. Exit status: 0 no violation, 1 a violation.

It needs a generated city or Lindmere, whose names tell gates from pumps.
"""

import argparse
import math
import sys
from collections import Counter, defaultdict
from itertools import groupby, pairwise
from operator import itemgetter
from pathlib import Path

from clients import compute_checksum, summarise_records
from fault_rounds import DISK_ACTIONS
from machine import Event
from order_rules import SETTING_TOLERANCE, check_orders
from recording import Recording, Verdicts, get_record_key

# In real time: the documented 8 s, and the dashboard's cache.
MAX_STALL_DETECTION_S = 9
HEARTBEAT_TIMEOUT_S = 60
SENSOR_NOISE_M = 0.01
# The 11 minutes of docs/control-room.md, and two for the last status to arrive.
MAX_SILENCE_S = 780


def check_safety(recording: Recording) -> Verdicts:
    max_depths_m = {site["node"]: float(site["max_depth_m"]) for site in recording.sites}
    for asset, commands in recording.read_trace("actuations", "asset").items():
        changes = [row for previous, row in pairwise(commands) if row["value"] != previous["value"]]
        for command in commands:
            yield "P1.news_within_60_s", int(command["data_age_ms"]) <= 60_000, command
            excess_m = float(command["true_depth_m"]) - max_depths_m[command["site"]]
            if asset.startswith("G") and excess_m > SENSOR_NOISE_M:
                yield "P1.open_above_limit", float(command["value"]) == 1, command
        for previous, command in pairwise(commands):
            yield "P1.keys_increase", get_record_key(previous) < get_record_key(command), command
        for previous, change in pairwise(changes):
            yield "P1.one_change_in_10_s", int(change["time_ms"]) - int(previous["time_ms"]) >= 10_000, change


def check_log(recording: Recording) -> Verdicts:
    gaps = defaultdict(list)
    damaged_sites = {recording.sites[int(name)]["node"] for fault in recording.list_events("fault")
                     if fault["action"] in DISK_ACTIONS for name in fault["processes"] if name.isdigit()}
    for row in recording.rows:
        if row[3] == "gap" and row[8] == "lost":
            gaps[row[:2]].append((row[2], row[4] or math.inf))
            yield "P2.gap_only_after_disk_damage", row[0] in damaged_sites, row
    for commands in recording.read_trace("actuations", "site").values():
        for command in commands:
            key = get_record_key(command)
            if row := recording.rows_by_key.get(key):
                yield ("P2.command_matches_record", (row[3], row[6]) == ("command", command["asset"])
                       and abs(row[7] - float(command["value"])) < SETTING_TOLERANCE, (command, row))
            else:
                yield "P2.no_silent_loss", any(first <= key[2] <= last for first, last in gaps[key[:2]]), key


def check_queries(recording: Recording) -> Verdicts:
    answers = [answer for answer in recording.list_events("records") if "runs" in answer]
    answers.append({"end_s": math.inf, "runs": summarise_records(recording.rows), "complete_s": math.inf})
    checksums = {key: compute_checksum(row) for key, row in recording.rows_by_key.items()}
    for site, epoch, first, last, checksum in {tuple(run) for answer in answers for run in answer["runs"]}:
        if checksum is not None:
            final_checksum = sum(checksums.get((site, epoch, index), 0) for index in range(first, last + 1))
            yield "P2.read_records_survive", final_checksum == checksum, (site, epoch, first, last)
    for index, answer in enumerate(answers):
        counts: Counter[str] = Counter()
        for site, runs in groupby(answer["runs"], itemgetter(0)):
            for previous, run in pairwise([[site, 0, 0, None], *runs]):
                next_keys = ([previous[1] + 1, 1], [previous[1], (previous[3] or math.inf) + 1])
                yield "P2.no_holes", run[1:3] in next_keys, (answer["end_s"], previous, run)
                counts[site] += 0 if run[4] is None else run[3] - run[2] + 1
        answer["counts"] = counts
        # A restored file that no historian has opened yet is complete only as of its old heartbeat.
        for earlier in answers[:index]:
            if 0 < earlier["end_s"] < answer["complete_s"]:
                missing_counts = earlier["counts"] - counts
                yield "P2.complete_after_catch_up", not missing_counts, (answer["end_s"], missing_counts)


def check_conservation(recording: Recording) -> Verdicts:
    water = recording.summary["water"]
    spill_ml = (water["inflow_ml"] + water["initial_storage_ml"] - water["final_storage_ml"]
                - water["treated_ml"] - water["other_outflow_ml"])
    logged_ml = sum(volume_ml for _, volume_ml, _ in recording.overflows)
    yield "P3.balance", logged_ml == spill_ml, (logged_ml, spill_ml)
    for node, volume_ml, min_volume_ml in recording.overflows:
        true_ml = water["outfalls_ml"].get(node, volume_ml)
        yield "P3.node_volume", min_volume_ml >= 0 and true_ml == volume_ml, node


def check_grants(recording: Recording) -> Verdicts:
    offers, lost_spans = (recording.read_trace(name, "site") for name in ("offers", "missing_leases"))

    def is_recorded(site: str, time_s: float) -> bool:
        return not any(span["time_s"] <= time_s <= int(span["end_ms"]) / 1000 for span in lost_spans[site])

    for site, holdings in recording.read_trace("holdings", "site").items():
        flows_lps = {site: 0.0}
        for time_s, rows in groupby(sorted(offers[site] + holdings, key=itemgetter("time_s")),
                                    itemgetter("time_s")):
            for row in rows:
                flows_lps[row.get("branch", site)] = float(row.get("flow_lps") or row["offer_lps"])
            if is_recorded(site, time_s):
                held_lps = sum(flow_lps for branch, flow_lps in flows_lps.items()
                               if branch != site and is_recorded(branch, time_s))
                yield "P4.holdings_within_offer", held_lps <= flows_lps[site] + 1e-6, (time_s, flows_lps)


def list_paused_throughout(recording: Recording, pause: Event) -> set[str]:
    """Leaves out the processes that another fault or a power loss may have restarted."""
    other_names = {name for other in recording.list_events("fault") if other is not pause
                   and other["start_s"] < pause["end_s"] and pause["start_s"] < other["end_s"]
                   for name in other["processes"]}
    return set(pause["processes"]) - other_names if pause["end_s"] < math.inf else set()


def check_dashboard(recording: Recording) -> Verdicts:
    states = [state for state in recording.list_events("state") if "phase" in state]
    detection_s = MAX_STALL_DETECTION_S * recording.speed
    stalls_s = [(fault["start_s"] + detection_s, fault["end_s"]) for fault in recording.list_events("fault")
                if fault["action"] == "pause" and "historian" in list_paused_throughout(recording, fault)]
    max_totals_ml: Counter[int] = Counter()
    for state in states:
        time_s = state["start_s"]
        if any(start_s < time_s and state["end_s"] < end_s for start_s, end_s in stalls_s):
            yield "dashboard.shows_stall", state["phase"] != "running", time_s
        if state["phase"] in ("catching_up", "running"):
            totals_ml: Counter[int] = Counter()
            for spill in state["spills"]:
                totals_ml[spill["site"]] += spill["total_ml"]
            lower_sites = set(max_totals_ml - totals_ml) - set(state["missing_sites"])
            yield "dashboard.spill_never_falls", not lower_sites, (time_s, lower_sites)
            max_totals_ml |= totals_ml
    last = states[-1]
    yield ("dashboard.recovers", last["phase"] in ("running", "ended")
           and not last["missing_sites"] and not last["unreachable_sites"], last)


def check_paused_sites(recording: Recording) -> Verdicts:
    faults, minutes = recording.list_events("fault"), recording.read_trace("releases", "site")
    # A spill puts the city into the fast status mode.
    states = [state for state in recording.list_events("state")
              if state.get("phase") == "running" and any(spill["is_spilling"] for spill in state["spills"])]
    for pause in (fault for fault in faults if fault["action"] == "pause"):
        start_s, end_s = pause["start_s"], pause["end_s"]
        for index in map(int, filter(str.isdigit, list_paused_throughout(recording, pause))):
            for minute in minutes[recording.sites[index]["node"]]:
                if start_s + 2 * HEARTBEAT_TIMEOUT_S < minute["time_s"] < end_s:
                    yield "P1.hardware_takes_over", minute["reason"] in ("hardware", "override"), minute
            for state in states:
                if max(start_s, states[0]["start_s"]) + MAX_SILENCE_S < state["start_s"] < end_s:
                    yield "dashboard.lists_stopped_site", index in state["unreachable_sites"], (index, pause)


def check_launchers(recording: Recording) -> Verdicts:
    for event in recording.list_events("launcher"):
        yield "launcher.exits_0", not event.get("status"), event


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("histories", type=Path, nargs="+", help="NAME.jsonl, beside its run directory NAME")
    arguments = parser.parse_args()
    recording = Recording(arguments.scenario, arguments.histories)
    checked_counts: Counter[str] = Counter()
    violation_counts: Counter[str] = Counter()
    for check in (check_safety, check_log, check_queries, check_conservation, check_grants, check_orders,
                  check_dashboard, check_paused_sites, check_launchers):
        for rule, has_held, case in check(recording):
            checked_counts[rule] += 1
            violation_counts[rule] += not has_held
            if not has_held and violation_counts[rule] <= 3:
                print(f"violation of {rule}: {case!s:.900}")
    for rule, count in sorted(checked_counts.items()):
        print(f"{rule:40} {count:9} checked, {violation_counts[rule]} violations")
    return int(violation_counts.total() > 0)


if __name__ == "__main__":
    sys.exit(main())
