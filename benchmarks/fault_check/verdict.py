"""Applies every rule to a record, and prints the verdict beside the saving and the clients' delays."""

import json
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from findings import Findings

from . import client_rules, control_rules, log_rules
from .defects import DEFECTS, copy_record
from .faults import STORM_MIN
from .history import MINUTE_MS
from .record import Record, read_record
from .timing import list_faults, print_timing

Check = Callable[[Record, Findings], None]
CHECKS: list[Check] = [
    control_rules.check_limits, control_rules.check_leases, control_rules.check_true_flows,
    log_rules.check_durability, log_rules.check_completeness, log_rules.check_recovery,
    log_rules.check_sequences, log_rules.check_commands, log_rules.check_conservation,
    client_rules.check_lockouts, client_rules.check_releases, client_rules.check_overrides,
    client_rules.check_stored_orders, client_rules.check_shown_lockouts, client_rules.check_shown_spills,
    client_rules.check_executed_overrides, client_rules.check_listed_lockouts,
    client_rules.check_logins, client_rules.check_exits]


def print_saving(record: Record, directory: Path) -> None:
    waters = [json.loads((directory / name / "summary.json").read_text())["water"]
              for name in ("passive", "plant")]
    for key in ("inflow_ml", "river_spill_ml", "flood_ml", "final_storage_ml"):
        print(f"{key[:-3]}: {waters[1][key] / 1e6:,.0f} m3, and {waters[0][key] / 1e6:,.0f} under passive")
    summary = record.run.summary
    loads = [event["average"] for event in record.events["load"]]
    print(f"hardware trips: {summary['hardware_trip_count']}; periods that the plant skipped: "
          f"{summary['skipped_period_count']}; load average: {min(loads):.0f} to {max(loads):.0f}")


def print_service(record: Record) -> None:
    events = record.events
    print("sites' datagrams: {} lost, {} delivered".format(*(
        sum(event[key] for event in events["datagrams"]) for key in ("lost_count", "delivered_count"))))
    for fault in list_faults(record):
        start_min, end_min = ((fault[key] - record.origin_ms) / MINUTE_MS for key in ("start_ms", "time_ms"))
        names = fault["machines"]
        print(f"minutes {start_min:.0f} to {end_min:.0f}: {fault['action']}",
              names[0] if len(names) == 1 else f"{len(names)} sites")
    print("orders:", dict(Counter(f"{order['action']} {order['state']}" for order in events["order"])))
    print("pages:", dict(Counter(state.get("phase", state["status"]) for state in events["state"])))


def count_planted_violations(record: Record, rule: str, check: Check) -> int:
    altered, findings = copy_record(record), Findings()
    DEFECTS[rule](altered)
    check(altered, findings)
    return findings.violation_counts[rule]


def print_verdict(directory: Path) -> bool:
    record = read_record(directory, STORM_MIN * MINUTE_MS)
    findings = Findings()
    # A storm need not exercise each limit of the equipment.
    checks_by_rule: dict[str, Check] = {rule: CHECKS[0] for rule in DEFECTS if rule.startswith("P1.")}
    for check in CHECKS:
        check(record, findings)
        checks_by_rule = dict.fromkeys(findings.checked_counts, check) | checks_by_rule
    print_saving(record, directory)
    print_service(record)
    print_timing(record)
    print(findings.format_report(), flush=True)
    undetected_rules = [rule for rule in DEFECTS if rule not in checks_by_rule or count_planted_violations(
        record, rule, checks_by_rule[rule]) <= findings.violation_counts[rule]]
    print(f"planted defects: {len(DEFECTS)}; not found: {undetected_rules}; "
          f"rules without one: {sorted(checks_by_rule.keys() - DEFECTS.keys())}")
    return not findings.violation_counts and not undetected_rules
