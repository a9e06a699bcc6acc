"""P2, the log's completeness and order, and P3, the water balance with the logged spills."""

import math
from collections import Counter
from itertools import accumulate, pairwise

from findings import Findings
from run_files import Actuation, Record, Run, group_by
from scenario import DISK_FAULTS, PLANT_FAULTS, STOP_FAULTS, Scenario

# The trace prints a 32-bit setting in decimal.
SETTING_TOLERANCE = 1e-6
EXPECTED_DATABASE_FACTS = {"application_id": 0x53544D48, "integrity": "ok", "conflict_count": 0,
                           "held_record_count": 0}
SPILL_READING_PERIOD_MS = 60_000
IDLE_READING_PERIOD_MS = 900_000


def get_last_sequence(record: Record) -> float:
    """Returns the last sequence number that `record` stands for; a gap may be open-ended."""
    return (record.gap_last_sequence or math.inf) if record.kind == "gap" else record.sequence


def check_site_log(scenario: Scenario, site: str, records: list[Record], findings: Findings) -> None:
    epoch, next_sequence, time_ms = 0, math.inf, 0
    for record in records:
        is_next = (record.epoch, record.sequence) in ((epoch, next_sequence), (epoch + 1, 1))
        findings.check("P2.key_sequence", is_next, record, "expected", (epoch, next_sequence))
        epoch, next_sequence = record.epoch, get_last_sequence(record) + 1
        if record.kind != "gap":
            findings.check("P2.boot_record", (record.kind == "boot") == (record.sequence == 1), record)
            findings.check("P2.time_order", record.time_ms >= time_ms, record, "after", time_ms)
            time_ms = record.time_ms
        elif record.reason != "empty_epoch":
            findings.check("P2.gap_cause", scenario.attribute_to_fault(DISK_FAULTS, site, time_ms, math.inf),
                           record)
    findings.check("P2.final_record", any(record.kind == "final" for record in records), site)


def is_in_gap(run: Run, actuation: Actuation) -> bool:
    return any((record.kind, record.reason, record.epoch) == ("gap", "lost", actuation.epoch)
               and record.sequence <= actuation.sequence <= get_last_sequence(record)
               for record in run.site_records[actuation.site])


def check_database(run: Run, findings: Findings) -> None:
    findings.check("P2.database", run.database_facts == EXPECTED_DATABASE_FACTS, run.database_facts)
    log = run.summary["log"]
    findings.check("P2.record_count", log["record_count"] == len(run.records) and not log["undrained_sites"],
                   log, "records in the view:", len(run.records))


def check_outcomes_logged(records: list[Record], findings: Findings) -> None:
    """A command has its outcome before the next for its asset, unless a boot or a gap intervenes."""
    pending: dict[str, Record] = {}
    for record in records:
        if record.kind in ("boot", "gap"):
            pending.clear()
        elif record.kind == "outcome":
            pending.pop(record.asset, None)
        elif record.kind in ("command", "latch"):
            findings.check("P2.outcome_logged", record.asset not in pending, pending.get(record.asset))
            pending[record.asset] = record


def check_log(scenario: Scenario, run: Run, findings: Findings) -> None:
    check_database(run, findings)
    lost_keys = run.acknowledged_keys - {record[:3] for record in run.records if record.kind != "gap"}
    findings.check("P2.acknowledged", bool(run.acknowledged_keys) and not lost_keys, sorted(lost_keys)[:3])
    for site in scenario.sites:
        check_site_log(scenario, site, run.site_records[site], findings)
        check_outcomes_logged(run.site_records[site], findings)
    for actuation in run.actuations:
        command = run.get_command(actuation)
        if command is None and is_in_gap(run, actuation):
            findings.add_note("applied commands lost with a disk, each covered by a gap record")
            continue
        findings.check("P2.command_logged", command is not None and command.asset == actuation.asset
                       and abs(command.value - actuation.value) <= SETTING_TOLERANCE, actuation, command)
        if command is not None:
            findings.check("P2.logged_before_action", command.time_ms <= actuation.time_ms, actuation,
                           command)
    applied_keys = {(actuation.site, actuation.epoch, actuation.sequence) for actuation in run.actuations}
    # The trace has settings only, and no latches.
    latch_keys = {record[:3] for record in run.records if record.kind == "latch"}
    for record in run.records:
        command_key = (record.site, record.epoch, record.command_sequence)
        if record.kind == "outcome" and command_key not in latch_keys:
            is_applied = command_key in applied_keys
            findings.check("P2.outcome", is_applied == (record.reason == "applied"), record)


def check_readings(scenario: Scenario, run: Run, readings: list[Record], findings: Findings) -> None:
    """The readings of one totaliser are cumulative, on time, and end with a final one."""
    findings.check("P3.cumulative", readings[-1].reason == "final" and [row.total_ml for row in readings]
                   == list(accumulate(row.volume_ml for row in readings)), readings[-1])
    for first, second in pairwise(readings):
        is_spilling = first.reason in ("start", "continue")
        if first.epoch != second.epoch or not (is_spilling or first.asset in scenario.river_outfalls):
            continue
        period_ms = SPILL_READING_PERIOD_MS if is_spilling else IDLE_READING_PERIOD_MS
        is_on_time = min(second.time_ms, run.duration_ms) - first.time_ms <= period_ms
        if not is_on_time and (run.summary["run"]["missed_deadline_count"] > 0 or any(
                fault.kind in STOP_FAULTS | PLANT_FAULTS and fault.start_ms <= second.time_ms
                and first.time_ms <= fault.end_ms for fault in scenario.faults)):
            findings.add_note("totaliser readings late during a fault, or in a run that missed deadlines")
        else:
            findings.check("P3.reading_period", is_on_time, first, second)


def check_conservation(scenario: Scenario, run: Run, findings: Findings) -> None:
    water = run.summary["water"]
    if "continuity_error_percent" in water:
        findings.add_note("run on EPA SWMM, to which P3 does not apply")
        return
    overflows = (record for record in run.records if record.kind == "overflow")
    logged_ml: Counter[str] = Counter()
    for node, records in group_by(overflows, lambda record: record.asset).items():
        logged_ml[node] = sum(record.volume_ml for record in records)
        findings.check("P3.totaliser", len({record.site for record in records}) == 1
                       and all(record.volume_ml >= 0 for record in records), node)
        check_readings(scenario, run, records, findings)
    outfalls_ml = {name.upper(): volume_ml for name, volume_ml in water["outfalls_ml"].items()}
    for node in scenario.river_outfalls:
        findings.check("P3.outfall", logged_ml[node] == outfalls_ml.get(node), node,
                       "logged", logged_ml[node], "summary", outfalls_ml.get(node))
    river_ml = sum(logged_ml[node] for node in scenario.river_outfalls)
    for key, volume_ml in (("river_spill_ml", river_ml), ("flood_ml", logged_ml.total() - river_ml)):
        findings.check("P3.spill_total", water[key] == volume_ml, key, water[key], "logged", volume_ml)
    imbalance_ml = (water["inflow_ml"] + water["initial_storage_ml"] - water["final_storage_ml"]
                    - water["treated_ml"] - water["other_outflow_ml"] - logged_ml.total())
    findings.check("P3.balance", imbalance_ml == 0, "imbalance_ml =", imbalance_ml)
