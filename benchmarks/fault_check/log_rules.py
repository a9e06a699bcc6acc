"""P2 and P3: what the stores showed during the run and hold at its end."""

import math
from collections import Counter, defaultdict

from findings import Findings

from .history import MINUTE_MS, Event
from .record import Key, Record, Row, parse_row

# Later records may still be on their way when the run ends, 10 minutes after the storm.
DELIVERED_AFTER_STORM_MS = 2 * MINUTE_MS


def find_final_rows(record: Record) -> dict[Key, tuple[int, Row]]:
    """Returns each record that a store has shown as final, and when a reader first had it."""
    final_rows: dict[Key, tuple[int, Row]] = {}
    for snapshot in record.events["store"]:
        for row in filter(Row.is_final, map(parse_row, snapshot["added"])):
            final_rows.setdefault(row.key, (snapshot["time_ms"], row))
    return final_rows


def has_row(rows: dict[Key, Row], row: Row) -> bool:
    return row.key in rows and rows[row.key].get_content() == row.get_content()


def check_durability(record: Record, findings: Findings) -> None:
    final_rows = find_final_rows(record)
    end_ms = record.origin_ms + record.run.duration_ms + DELIVERED_AFTER_STORM_MS
    for machine, rows in record.stores.items():
        for _, row in final_rows.values():
            if row.time_ms <= end_ms:
                findings.check("P2.final_record_kept", has_row(rows, row), machine, row, rows.get(row.key))
        for other_rows in (other for other in record.stores.values() if other is not rows):
            for row in other_rows.values():
                if row.kind != "gap" and row.time_ms <= end_ms:
                    findings.check("P2.stores_agree", has_row(rows, row), machine, "lacks", row)
    for snapshot in record.events["store"]:
        findings.check("P2.no_conflict", snapshot["conflict_count"] == 0, snapshot["machine"],
                       snapshot["time_ms"])


def check_completeness(record: Record, findings: Findings) -> None:
    """A historian that has committed since its start lists a site as lacking, or has every record of it that
    any store had shown as final before that start."""
    final_rows = find_final_rows(record)
    names = record.get_site_names()
    required_keys = {start["time_ms"]: {key for key, (time_ms, _) in final_rows.items()
                                        if time_ms < start["time_ms"]}
                     for start in record.events["start"] if start["machine"] in record.stores}
    stored_keys: dict[str, set[Key]] = defaultdict(set)
    for snapshot in record.events["store"]:
        machine = snapshot["machine"]
        keys = stored_keys[machine]
        keys.difference_update(row.key for row in map(parse_row, snapshot["removed"]))
        keys.update(row.key for row in map(parse_row, snapshot["added"]) if row.kind != "gap")
        start_ms = record.find_last_start_ms(machine, snapshot["sent_ms"])
        if not 0 < start_ms < snapshot["heartbeat_ms"]:
            continue
        missing_keys = {key[0]: key for key in required_keys[start_ms] - keys}
        findings.add_note("snapshots of a restarted store that still lacked records", bool(missing_keys))
        for name in set(names) - {names[index] for index in snapshot["lacking_sites"]}:
            findings.check("historian.complete_is_true", name not in missing_keys, machine, "at",
                           snapshot["time_ms"], "lacks", missing_keys.get(name))


def is_complete(snapshot: Event) -> bool:
    return not snapshot["is_catching_up"] and not snapshot["lacking_sites"]


def check_recovery(record: Record, findings: Findings) -> None:
    """Each historian is complete before its next start, and at the end."""
    last_snapshots = {snapshot["machine"]: snapshot for snapshot in record.events["store"]}
    for machine, snapshot in last_snapshots.items():
        findings.check("historian.catches_up", is_complete(snapshot), machine, "is not complete at the end")
    for start in (event for event in record.events["start"] if event["machine"] in record.stores):
        end_ms = min((stop["time_ms"] for stop in record.events["stop"]
                      if stop["machine"] == start["machine"] and stop["time_ms"] > start["time_ms"]),
                     default=math.inf)
        times_ms = [snapshot["time_ms"] for snapshot in record.events["store"]
                    if snapshot["machine"] == start["machine"] and is_complete(snapshot)
                    and start["time_ms"] < snapshot["heartbeat_ms"] < end_ms]
        findings.check("historian.catches_up", bool(times_ms), start)
        if times_ms:
            findings.add_note(f"s until {start['machine']} was complete after `{start['action']}`",
                              (times_ms[0] - start["time_ms"]) // 1000)


def check_sequences(record: Record, findings: Findings) -> None:
    """Keys follow each other without a hole, and only a site that has lost its disk has lost records."""
    for machine, rows in record.stores.items():
        next_key = ("", 0, 0)
        for key, row in sorted(rows.items()):
            findings.check("P2.no_hole", key == next_key or (key[2] == 1 and key[:2] != next_key[:2]),
                           machine, "expected", next_key, "and found", key)
            next_key = (key[0], key[1], (row.gap_last_sequence or key[2]) + 1)
            if row.kind == "gap" and row.details[0] == "lost":
                findings.check("P2.gap_has_cause", bool(record.list_disk_losses_ms(key[0])), machine, row)


def check_commands(record: Record, findings: Findings) -> None:
    """Each command that the plant applied is stored, or behind a gap if its site lost its disk afterwards."""
    for machine, rows in record.stores.items():
        gaps = [row for row in rows.values() if row.kind == "gap" and row.details[0] == "lost"]
        for actuation in record.run.actuations:
            row = rows.get((actuation.site, actuation.epoch, actuation.sequence))
            if row and row.kind == "command":
                is_logged = row.asset == actuation.asset and abs((row.value or 0) - actuation.value) < 1e-4
            else:
                last_loss_ms = max(record.list_disk_losses_ms(actuation.site), default=0)
                is_logged = record.origin_ms + actuation.time_ms <= last_loss_ms and any(
                    gap.key[:2] == (actuation.site, actuation.epoch)
                    and gap.key[2] <= actuation.sequence <= (gap.gap_last_sequence or math.inf)
                    for gap in gaps)
                findings.add_note(f"applied commands behind a gap in {machine}", is_logged)
            findings.check("P2.command_logged", is_logged, machine, actuation, row)


def check_conservation(record: Record, findings: Findings) -> None:
    water = record.run.summary["water"]
    expected_ml = (water["inflow_ml"] + water["initial_storage_ml"] - water["final_storage_ml"]
                   - water["treated_ml"] - water["other_outflow_ml"])
    true_ml = water["floods_ml"] | {node: volume_ml for node, volume_ml in water["outfalls_ml"].items()
                                    if node.upper() in record.scenario.river_outfalls}
    for machine, rows in record.stores.items():
        logged_ml: Counter[str] = Counter()
        for row in rows.values():
            if row.kind == "overflow":
                logged_ml[row.asset] += row.volume_ml
                findings.add_note(f"overflow records that are lower bounds in {machine}", row.is_lower_bound)
        findings.check("P3.balance", logged_ml.total() == expected_ml, machine, "has", logged_ml.total(),
                       "ml, expected", expected_ml)
        for node in (+logged_ml).keys() | true_ml.keys():
            findings.check("P3.spill_by_node", logged_ml[node] == true_ml.get(node, 0), machine, node, "has",
                           logged_ml[node], "ml, expected", true_ml.get(node, 0))
