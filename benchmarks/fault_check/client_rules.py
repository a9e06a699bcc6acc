"""What crews and viewers were told, against the PLCs' registers and against each other's answers."""

import csv
import math
from bisect import bisect_left
from collections import defaultdict

from findings import Findings
from run_files import group_by

from .history import MINUTE_MS, Event
from .record import Record

ACKNOWLEDGED_STATE = 1  # In the table `orders`.
NEVER_APPLIED_STATES = ("superseded", "expired", "refused")
# One sample for the PLC's image to follow the latch, and one for the step of the plant.
STOP_DELAY_MS = 10_000
POSITION_TOLERANCE = 1e-4
# A historian that is cut off learns of it when its gateways have been silent for this long, and its `watch`
# calls it stalled after this many real seconds.
CUT_OFF_MS, STALL_TIMEOUT_S = 15_000, 8
# docs/meters.md: an older reading makes an outfall unknown.
MAX_READING_AGE_MS = 30 * MINUTE_MS
EXPECTED_REFUSALS = {"anonymous": 401, "viewer": 403}


def list_orders(record: Record, action: str, state: str) -> list[Event]:
    return [order for order in record.events["order"] if (order["action"], order["state"]) == (action, state)]


def find_next_order(record: Record, order: Event) -> Event | None:
    return next((other for other in record.events["order"] if other["sent_ms"] >= order["time_ms"]
                 and (other["crew"], other["asset"]) == (order["crew"], order["asset"])), None)


def find_release_times_ms(record: Record) -> dict[int, int]:
    """Returns when each lockout's crew was told that it has been released, by its id or by name."""
    times_ms: dict[int, int] = {}
    lockout_ids: dict[tuple[str, str], list[int]] = defaultdict(list)
    for order in record.events["order"]:
        own_ids = lockout_ids[order["crew"], order["asset"]]
        if order["action"] == "lockout" and order["id"]:
            own_ids.append(order["id"])
        elif (order["action"], order["state"]) == ("release", "acknowledged"):
            for order_id in [order["order"]] if "order" in order else own_ids:
                times_ms.setdefault(order_id, order["time_ms"])
    return times_ms


def check_lockouts(record: Record, findings: Findings) -> None:
    """From its acknowledgement until its crew sends a release, the PLC holds it and the actuator stands."""
    reads = group_by(record.events["plc"], lambda read: str(read["asset"]))
    for order in list_orders(record, "lockout", "acknowledged"):
        asset, release = order["asset"], find_next_order(record, order)
        end_ms = release["sent_ms"] if release else math.inf
        held_reads = [read for read in reads[asset]
                      if order["time_ms"] <= read["sent_ms"] and read["time_ms"] < end_ms]
        for read in held_reads:
            findings.check("order.lockout_latched", order["id"] in read["lockout_ids"], order, read)
        positions = [read["position"] for read in held_reads
                     if read["sent_ms"] >= order["time_ms"] + STOP_DELAY_MS]
        is_pump = record.scenario.model.links[asset].section == "PUMPS"
        commands = [actuation for actuation in record.run.asset_actuations[asset]
                    if order["time_ms"] < record.origin_ms + actuation.time_ms < end_ms]
        findings.check("order.lockout_still", not commands and all(
            abs(position - (0 if is_pump else positions[0])) < POSITION_TOLERANCE for position in positions),
            order, positions, commands)


def check_releases(record: Record, findings: Findings) -> None:
    """A released lockout never returns, and every lockout that a PLC holds at the end is on both pages."""
    release_times_ms = find_release_times_ms(record)
    final_ms = record.events["final_reads"][0]["time_ms"]
    pages = {state["watch"]: state for state in record.events["state"] if state["status"] == 200}
    for read in record.events["plc"]:
        findings.check("order.release_final", all(read["sent_ms"] <= release_times_ms.get(order_id, math.inf)
                                                  for order_id in read["lockout_ids"]), read)
        if read["sent_ms"] >= final_ms:
            findings.add_note("lockouts that a PLC holds at the end", len(read["lockout_ids"]))
            findings.check("order.latch_listed", all(set(read["lockout_ids"]) <= set(page["open_lockout_ids"])
                                                     for page in pages.values()), read)


def check_overrides(record: Record, findings: Findings) -> None:
    """An override runs with its own setting, not beyond its duration, and not if it was called void."""
    overrides = {order["id"]: order for order in record.events["order"]
                 if order["action"] == "override" and order["id"]}
    for read in record.events["plc"]:
        if order := overrides.get(read["override_id"]):
            is_due = read["sent_ms"] <= order["time_ms"] + 1000 * order["duration_s"] + STOP_DELAY_MS
            findings.check("order.override", order["state"] not in NEVER_APPLIED_STATES and (
                not read["is_override_running"]
                or (is_due and read["setting"] == order["setting"] and not read["lockout_ids"])), order, read)


def check_executed_overrides(record: Record, findings: Findings) -> None:
    """After an override's acknowledgement, the PLC's last override is neither 0 nor an earlier one."""
    reads = group_by(record.events["plc"], lambda read: str(read["asset"]))
    overrides = list_orders(record, "override", "acknowledged")
    for order in overrides:
        earlier_ids = {0, *(other["id"] for other in overrides if other["time_ms"] < order["sent_ms"])}
        for read in reads[order["asset"]]:
            if read["sent_ms"] >= order["time_ms"]:
                findings.check("order.override_executed", read["override_id"] not in earlier_ids, order, read)


def check_stored_orders(record: Record, findings: Findings) -> None:
    """Both stores end with each acknowledged order as acknowledged, and with each pending lockout."""
    for store in record.events["stored_orders"]:
        states = {int(order_id): int(state) for order_id, state in csv.reader(store["rows"] or [])}
        for order in record.events["order"]:
            if order["state"] == "acknowledged":
                findings.check("order.kept", states.get(order["id"]) == ACKNOWLEDGED_STATE, store["machine"],
                               "has state", states.get(order["id"]), order)
            elif (order["action"], order["state"]) == ("lockout", "pending"):
                findings.check("order.kept", order["id"] in states, store["machine"], "lacks", order)


def list_live_states(record: Record) -> list[Event]:
    return [state for state in record.events["state"] if state.get("phase") in ("running", "catching_up")]


def check_shown_lockouts(record: Record, findings: Findings) -> None:
    """A page does not show a released lockout as in force: not to the crew whose release it has confirmed,
    not if its historian has started since, and otherwise not after the time that detects a partition."""
    release_times_ms = find_release_times_ms(record)
    for page in record.events["own_page"]:
        orders_in_force = page["state"].get("orders_in_force", [])
        findings.check("viewer.own_release", all(release_times_ms.get(order_id) != page["release_ms"]
                                                 for order_id, _ in orders_in_force), page)
    max_delay_ms = CUT_OFF_MS + 1000 * STALL_TIMEOUT_S * record.get_speed()
    delays_ms = [0]
    for state in list_live_states(record):
        start_ms = record.find_last_start_ms(f"historian-{state['watch'] + 1}", state["sent_ms"])
        for order_id, action in state["orders_in_force"]:
            released_ms = release_times_ms.get(order_id, state["time_ms"])
            if action == "lockout":
                delays_ms.append(state["sent_ms"] - released_ms)
                findings.check("viewer.lockout_in_force", delays_ms[-1] <= 0 or (
                    delays_ms[-1] <= max_delay_ms and released_ms > start_ms), "watch", state["watch"],
                    "shows", order_id, "at", state["sent_ms"], "released at", released_ms)
    findings.add_note("s at most for which a page showed a released lockout", max(delays_ms) // 1000)


def check_listed_lockouts(record: Record, findings: Findings) -> None:
    """A page that lacks no site lists each lockout that is acknowledged and unreleased: at once if its
    historian has started since, and otherwise after the time that detects a partition."""
    max_delay_ms = CUT_OFF_MS + 1000 * STALL_TIMEOUT_S * record.get_speed()
    lockouts = [(order, release["sent_ms"] if (release := find_next_order(record, order)) else math.inf)
                for order in list_orders(record, "lockout", "acknowledged")]
    for state in (state for state in list_live_states(record) if not state["missing_sites"]):
        start_ms = record.find_last_start_ms(f"historian-{state['watch'] + 1}", state["sent_ms"])
        due_ms = max(start_ms, state["sent_ms"] - max_delay_ms)
        for order, end_ms in lockouts:
            if order["time_ms"] < due_ms and state["time_ms"] < end_ms:
                findings.check("viewer.lockout_listed", order["id"] in state["open_lockout_ids"], "watch",
                               state["watch"], "at", state["sent_ms"], "omits", order)


def check_shown_spills(record: Record, findings: Findings) -> None:
    """An unqualified total is at least every final one that was shown before the historian's start or
    30 minutes earlier, and the totals never exceed the plant's."""
    water = record.run.summary["water"]
    shown: dict[tuple[int, int], list[tuple[int, int]]] = defaultdict(list)
    for state in list_live_states(record):
        start_ms = record.find_last_start_ms(f"historian-{state['watch'] + 1}", state["sent_ms"])
        cutoff_ms = max(start_ms, state["sent_ms"] - MAX_READING_AGE_MS)
        spills = {(spill["site"], spill["node"]): spill for spill in state["spills"]}
        missing_sites = set(state["missing_sites"])
        for key, maxima in shown.items():
            spill = spills.get(key, {"total_ml": 0, "has_unknown_volume": False})
            index = bisect_left(maxima, (cutoff_ms, 0))
            if index and key[0] not in missing_sites and not spill["has_unknown_volume"]:
                findings.check("viewer.spill_total", spill["total_ml"] >= maxima[index - 1][1], "watch",
                               state["watch"], "at", state["sent_ms"], key, spill, maxima[index - 1])
        for key, spill in spills.items():
            if not spill["is_provisional"] and spill["total_ml"] > max(shown[key][-1:], default=(0, 0))[1]:
                shown[key].append((state["time_ms"], spill["total_ml"]))
        findings.check("viewer.spill_not_doubled", sum(spill["total_ml"] for spill in spills.values())
                       <= water["river_spill_ml"] + water["flood_ml"], state["watch"], state["sent_ms"])


def check_logins(record: Record, findings: Findings) -> None:
    for request in record.events["unauthorised"]:
        if request["status"]:
            findings.check("login.refused", request["status"] == EXPECTED_REFUSALS[request["role"]], request)
    for request in [*record.events["state"], *record.events["order"]]:
        if request["status"]:
            findings.check("login.accepted", request["status"] not in EXPECTED_REFUSALS.values(), request)


def check_exits(record: Record, findings: Findings) -> None:
    for event in record.events["exits"]:
        findings.check("program.keeps_running", not event["statuses"], event)
