"""Checks what clients were told against the plant's trace and the final database."""

import csv
import math
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import pairwise

from launchers import RECORD_QUERY, Cluster, open_database
from history import Event

SAMPLE_PERIOD_S = 5
MINUTE_S = 60
SETTING_TOLERANCE = 1e-6
# The trace rounds an opening up to a whole percentage.
OPENING_TOLERANCE = 0.011


@dataclass
class OrderedState:
    """What one order asks of its gate. Times are simulated, and err toward allowing more."""

    action: str
    setting: float = 0
    sent_s: float = 0
    replaced_s: float = math.inf  # When a later order was acknowledged.
    earliest_expiry_s: float = 0


def list_states(orders: list[Event], answers: list[Event], speed: float) -> list[OrderedState]:
    """`answers` of the dashboard bound the offset between real and simulated time."""
    min_offset_s = max(answer["time_s"] - 1 - speed * answer["end_s"] for answer in answers)
    max_offset_s = min(answer["time_s"] + 1 - speed * answer["start_s"] for answer in answers)
    min_offset_s, max_offset_s = sorted((min_offset_s, max_offset_s))
    states = [OrderedState("release")]
    for order in orders:
        if order["answer"] == "acknowledged":
            for state in states:
                state.replaced_s = min(state.replaced_s, max_offset_s + speed * order["end_s"])
        if order["answer"] != "refused":
            sent_s = min_offset_s + speed * order["start_s"] - SAMPLE_PERIOD_S
            states.append(OrderedState(order["action"], order["setting"], sent_s,
                                       earliest_expiry_s=sent_s + order["duration_s"]))
    return states


def check_answers(orders: list[Event]) -> Iterator[str]:
    """An override is refused exactly while a confirmed lockout stands. A failed order may have acted."""
    possible_latches = {False}
    for order in orders:
        if order["action"] != "override":
            earlier_latches = possible_latches if order["answer"] == "failed" else set()
            possible_latches = earlier_latches | {order["action"] == "lockout"}
        elif order["answer"] != "failed" and (order["answer"] == "refused") not in possible_latches:
            yield f"the answer to an override contradicts the last lockout or release: {order['message']}"


def check_gate(gate: str, states: list[OrderedState], actuations: list[dict[str, str]],
               minutes: list[dict[str, str]]) -> Iterator[str]:
    def list_allowed_states(start_s: float, end_s: float) -> list[OrderedState]:
        return [state for state in states if state.sent_s <= end_s and start_s < state.replaced_s]

    def has_setting(candidates: list[OrderedState], setting: float, tolerance: float) -> bool:
        return any(state.action == "override" and abs(state.setting - setting) <= tolerance
                   for state in candidates)

    commands = [(int(row["time_ms"]) / 1000, float(row["value"])) for row in actuations]
    for row, ((_, previous_value), (time_s, value)) in zip(actuations, pairwise([(0.0, 1.0), *commands])):
        # A command whose record was lost with a disk shows its authority only by its setting.
        is_override = (row["reason"] == "override" if row["reason"]
                       else value != previous_value and has_setting(states, value, SETTING_TOLERANCE))
        if is_override and not has_setting(list_allowed_states(time_s, time_s), value, SETTING_TOLERANCE):
            yield f"at {time_s} s, {gate} obeyed an override to {value} that was not in force"
    for previous, minute in pairwise(minutes):
        end_s, opening = int(minute["time_ms"]) / 1000, float(minute["gate_opening"])
        allowed = list_allowed_states(end_s - MINUTE_S, end_s)
        if opening != float(previous["gate_opening"]):
            if all(state.action == "lockout" for state in allowed):
                yield f"at {end_s} s, {gate} had moved to {opening} under an acknowledged lockout"
        elif (all(state.earliest_expiry_s > end_s for state in allowed)
              and minute["reason"] not in ("safety", "hardware")
              and not any(end_s - MINUTE_S <= time_s <= end_s for time_s, _ in commands)
              and not has_setting(allowed, opening, OPENING_TOLERANCE)):
            yield f"at {end_s} s, {gate} stood at {opening} against an acknowledged override"


def check_orders(cluster: Cluster, answers: list[Event], speed: float) -> Iterator[str]:
    def read_trace(name: str, site: str) -> list[dict[str, str]]:
        with open(cluster.run_directories["plant"] / "trace" / f"{name}.csv", newline="") as file:
            return [row for row in csv.DictReader(file) if row["site"] == site]

    with open_database(cluster.database_path) as database:
        reasons = {row[:3]: row[3] for row in database.execute(
            "SELECT site, epoch, sequence, reason FROM records WHERE kind = 'command'")}
    all_orders = cluster.history.read_events("order")
    for site in cluster.sites:
        name, gate = site["node"], site["actuators"]
        if orders := [order for order in all_orders if order["asset"] == gate]:
            yield from check_answers(orders)
            minutes = [release | state for release, state
                       in zip(read_trace("releases", name), read_trace("release_states", name), strict=True)]
            actuations = [row | {"reason": reasons.get((name, int(row["epoch"]), int(row["sequence"])), "")}
                          for row in read_trace("actuations", name)]
            yield from check_gate(gate, list_states(orders, answers, speed), actuations, minutes)


def check_history(cluster: Cluster, speed: float) -> Iterator[str]:
    """Yields each violation."""
    history = cluster.history
    with open_database(cluster.database_path) as database:
        final_rows = set(database.execute(RECORD_QUERY))
    shown_rows = {tuple(row) for event in history.read_events("records") for row in event["rows"]}
    if lost_rows := shown_rows - final_rows:
        yield f"{len(lost_rows)} records that a client had read are lost, such as {lost_rows.pop()}"
    answers = [answer for answer in history.read_events("state") if answer["phase"] == "running"]
    spills_ml = [sum(spill["total_ml"] for spill in answer["spills"])
                 for answer in answers if not answer["missing_sites"]]
    for earlier_ml, later_ml in pairwise(spills_ml):
        if later_ml < earlier_ml:
            yield f"the dashboard's spill fell from {earlier_ml} ml to {later_ml} ml"
    for event in history.read_events("full_disk"):
        if exited := event["pids_before"].items() - event["pids_after"].items():
            yield f"{len(exited)} controllers exited on a full disk"
    yield from check_orders(cluster, answers, speed)
