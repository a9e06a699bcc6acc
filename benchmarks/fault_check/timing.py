"""Where the time of a run went. Delays are on the deployment's clock, and rates are per real second."""

import math
from collections import Counter
from collections.abc import Mapping
from itertools import pairwise

from run_files import group_by

from .history import Event
from .record import Key, Record, Row, parse_row

SLOWEST_COUNT = 3
MAX_START_DELAY_MS = 600_000
# A boot has the date of its first sample, which is the start of a period of 5 s, by its own host's clock.
BOOT_DATE_ERROR_MS = 6000


def list_faults(record: Record) -> list[Event]:
    """Each host reports every fault of the plan, late if its power was off, and its own power losses."""
    faults = {(event["host"], event["time_ms"]) if event["index"] is None else event["index"]: event
              for event in sorted(record.events["fault"], key=lambda fault: -int(fault["start_ms"]))}
    return sorted(faults.values(), key=lambda fault: int(fault["start_ms"]))


def print_delays(title: str, delays_ms: Mapping[str, float]) -> None:
    """An infinite delay means that the run ended first."""
    ranked = sorted(delays_ms, key=delays_ms.__getitem__)
    if ranked:
        columns = [f"{delays_ms[ranked[math.ceil(fraction * len(ranked)) - 1]] / 1000:>7.0f}"
                   for fraction in (0.5, 0.9, 0.99, 1)]
        print(f"{title:<56}{len(ranked):>7}{''.join(columns)}  {', '.join(ranked[:-SLOWEST_COUNT - 1:-1])}")


def find_first_stored_rows(record: Record) -> dict[Key, tuple[int, Row]]:
    """Returns each record, and the start of the first query of either store that had it."""
    rows: dict[Key, tuple[int, Row]] = {}
    for snapshot in record.events["store"]:
        for row in map(parse_row, snapshot["added"]):
            if row.kind != "gap":
                rows.setdefault(row.key, (snapshot["sent_ms"], row))
    return rows


def print_boot_delays(title: str, start_times_ms: dict[str, int],
                      boots: dict[str, list[tuple[int, Row]]]) -> None:
    boot_delays_ms, stored_delays_ms = {}, {}
    for name, start_ms in start_times_ms.items():
        times_ms = min(((row.time_ms, stored_ms) for stored_ms, row in boots[name]
                        if row.time_ms > start_ms - BOOT_DATE_ERROR_MS), default=(math.inf, math.inf))
        boot_delays_ms[name], stored_delays_ms[name] = (max(time_ms - start_ms, 0) for time_ms in times_ms)
    print_delays(f"{title}: booted", boot_delays_ms)
    print_delays(f"{title}: boot stored", stored_delays_ms)


def print_catch_up_delays(record: Record, start: Event) -> None:
    names = record.get_site_names()
    delays_ms = dict.fromkeys(names, math.inf)
    for snapshot in reversed(record.events["store"]):
        if snapshot["machine"] == start["machine"] and snapshot["heartbeat_ms"] > start["time_ms"]:
            for name in set(names) - {names[index] for index in snapshot["lacking_sites"]}:
                delays_ms[name] = snapshot["sent_ms"] - start["time_ms"]
    minute = (start["time_ms"] - record.origin_ms) / 60_000
    print_delays(f"minute {minute:.0f}, {start['action']} of {start['machine']}: site complete", delays_ms)


def print_phases(record: Record) -> None:
    print(f"{'seconds until':<56}{'count':>7}{'50%':>7}{'90%':>7}{'99%':>7}{'last':>7}  the last")
    stored_rows = find_first_stored_rows(record)
    boots = group_by((entry for entry in stored_rows.values() if entry[1].kind == "boot"),
                     lambda entry: entry[1].key[0])
    start_ms = min(event["time_ms"] for event in record.events["storm"])
    print_boot_delays("start", dict.fromkeys(record.get_site_names(), start_ms), boots)
    for fault in list_faults(record):
        starts = [start for start in record.events["start"] if start["machine"] in fault["machines"]
                  and start["action"] == fault["action"]
                  and fault["start_ms"] <= start["time_ms"] <= fault["time_ms"] + MAX_START_DELAY_MS]
        minute = (fault["time_ms"] - record.origin_ms) / 60_000
        print_boot_delays(f"minute {minute:.0f}, {fault['action']}", {
            start["machine"]: start["time_ms"] for start in starts if start["machine"] not in record.stores},
            boots)
        for start in starts:
            if start["machine"] in record.stores:
                print_catch_up_delays(record, start)
    print_delays("a record is in either store", {
        f"{key[0]} at minute {(row.time_ms - record.origin_ms) // 60_000} #{key[2]}": stored_ms - row.time_ms
        for key, (stored_ms, row) in stored_rows.items()})
    for action in ("lockout", "release", "override"):
        orders = [order for order in record.events["order"] if order["action"] == action]
        delays_ms = {f"{order['asset']} at {(order['sent_ms'] - record.origin_ms) / 1000:.0f} s":
                     order["time_ms"] - order["sent_ms"] if order["state"] == "acknowledged" else math.inf
                     for order in orders if order["state"] in ("acknowledged", "pending")}
        print_delays(f"{action} acknowledged, or inf if answered as pending", delays_ms)
        print_delays(f"{action} acknowledged", {name: delay_ms for name, delay_ms in delays_ms.items()
                                                if delay_ms < math.inf})


def format_shares(counts: Mapping[str, int]) -> str:
    total_count = sum(counts.values())
    return ", ".join(f"{name} {count / total_count:.1%}" for name, count in sorted(counts.items()) if count)


def print_usage(record: Record) -> None:
    for host, loads in sorted(group_by(record.events["load"], lambda event: str(event["host"])).items()):
        ticks: Counter[str] = Counter()
        totals: Counter[str] = Counter()
        states: Counter[str] = Counter()
        for earlier, later in pairwise(loads):
            # The counters start again after a power loss.
            ticks += Counter[str](later["cpu_ticks"]) - Counter[str](earlier["cpu_ticks"])
            states.update(later["controller_states"])
            totals += Counter({key: later[key] - earlier[key] for key in later if key.endswith(
                ("_count", "_bytes")) and later[key] > earlier[key]})
        duration_s = (loads[-1]["time_ms"] - loads[0]["time_ms"]) / 1000 / record.get_speed()
        print(f"{host}, {loads[0]['core_count']} cores: {format_shares(ticks)}")
        print("    a second:", ", ".join(f"{key} {total / duration_s:,.0f}" for key, total in totals.items()))
        if states:
            print("    a controller:", format_shares(states))


def print_timing(record: Record) -> None:
    print_phases(record)
    print_usage(record)
