"""docs/orders.md, for operators who send concurrent orders to the same actuators."""

import math
from itertools import pairwise
from operator import itemgetter
from typing import Any

from machine import Event
from recording import Recording, Verdicts, get_record_key

STATE_NAMES = ("pending", "acknowledged", "superseded", "expired", "refused", "unknown")
SETTING_TOLERANCE = 1e-6
MAX_LOCKOUT_COUNT = 4
# A command may be applied this long after the sample that it was decided from.
COMMAND_LIFETIME_S = 10
# For a gateway that returns to upload its log, once its process runs.
UPLOAD_TIME_S = 180


def can_end(other: Event, order: Event) -> bool:
    """A release ends only the order that it names, and nothing else ends a lockout."""
    if other["action"] == "release":
        return bool(other["owner"] == order["author"])
    return bool(order["action"] == "override")


def list_orders(recording: Recording, asset: str) -> list[Event]:
    """Adds to each order its `answer`, and when it is `certain_until_s` and `possible_until_s` in force."""
    orders = [dict(order) for order in recording.list_events("order") if order["asset"] == asset]
    for order in orders:
        status = order.get("status")
        failure = "refused" if status == 2 and "order refused" in order["stderr"] else "failed"
        order["answer"] = order["stdout"].split()[-1] if status == 0 else failure
        order["id"] = int(order["stdout"].split()[1].rstrip(":")) if status == 0 else 0
    for order in orders:
        order["possible_until_s"] = -math.inf if order["answer"] == "refused" else min(
            [later["end_s"] for later in orders
             if later["answer"] == "acknowledged" and later["start_s"] > order["end_s"]
             and can_end(later, order)], default=math.inf)
    for order in orders:
        ends_s = [other["start_s"] for other in orders if other is not order and other["answer"] != "refused"
                  and other["end_s"] > order["start_s"] and can_end(other, order)]
        if order["action"] == "override":
            ends_s += [order["start_s"] + order["duration_s"]]
        order["certain_until_s"] = min(ends_s, default=math.inf) if order["answer"] == "acknowledged" else 0
    return orders


def list_certain(orders: list[Event], action: str, start_s: float, end_s: float) -> list[Event]:
    return [order for order in orders
            if order["action"] == action and order["end_s"] <= start_s and end_s < order["certain_until_s"]]


def list_possible(orders: list[Event], action: str, start_s: float, end_s: float) -> list[Event]:
    return [order for order in orders if order["action"] == action
            and order["start_s"] <= end_s and start_s < order["possible_until_s"]]


def has_cause_for_refusal(orders: list[Event], order: Event) -> bool:
    span_s = (order["start_s"], order["end_s"])
    if order["action"] == "release":
        targets = list_certain(orders, "lockout", *span_s) + list_certain(orders, "override", *span_s)
        return all(target["author"] != order["owner"] for target in targets)
    min_count = MAX_LOCKOUT_COUNT if order["action"] == "lockout" else 1
    return len(list_possible(orders, "lockout", *span_s)) >= min_count


def may_lack_gateway_log(recording: Recording, order: Event) -> bool:
    """An override is refused until a gateway has had the time to upload since the historian's last start."""
    def list_faults(*names: str) -> list[Event]:
        return [fault for fault in recording.list_events("fault") if fault["start_s"] <= order["end_s"]
                and not set(names).isdisjoint(fault["processes"])]

    def is_unread(gateway: str, start_s: float) -> bool:
        for fault in sorted(list_faults(gateway, "historian", "launcher"), key=itemgetter("start_s")):
            if fault["start_s"] <= start_s + upload_time_s:
                start_s = max(start_s, fault.get("end_s", math.inf))
        return bool(order["start_s"] <= start_s + upload_time_s)

    upload_time_s = UPLOAD_TIME_S + recording.process_start_s
    restarts_s = [fault["start_s"] for fault in list_faults("historian") if fault["action"] != "pause"]
    # An order may have been refused before a restart that it overlaps.
    earlier_s = sorted(time_s for time_s in restarts_s if time_s < order["start_s"])
    return order["action"] == "override" and any(
        f"gateway '{site['node']}'" in order["stderr"] and list_faults(str(index))
        and is_unread(str(index), start_s)
        for index, site in enumerate(recording.sites)
        for start_s in earlier_s[-1:] + [time_s for time_s in restarts_s if time_s >= order["start_s"]])


def check_answers(recording: Recording, orders: list[Event]) -> Verdicts:
    for order in orders:
        answer, span_s = order["answer"], (order["start_s"], order["end_s"])
        states = {order_id: STATE_NAMES[state] for author, order_id, state in recording.stored_orders
                  if author == order["author"]}
        yield "order.stored_at_most_once", len(states) <= 1, (states, order)
        yield "order.settled_after_recovery", "pending" not in states.values(), order
        if answer == "refused":
            yield "order.refused_is_not_stored", not states, (states, order)
            yield ("order.refused_only_with_cause",
                   has_cause_for_refusal(orders, order) or may_lack_gateway_log(recording, order), order)
        elif answer != "failed":
            state = states.get(order["id"])
            yield "order.confirmed_is_stored", state, order
            if answer == "acknowledged":
                yield "order.stays_acknowledged", state == answer, (state, order)
            elif answer != "pending":
                yield ("order.no_effect_after_final_answer",
                       recording.acknowledged_ms.get(order["author"], 0) <= 1000 * order["end_s"], order)
            if (order["action"], answer) == ("lockout", "acknowledged"):
                answered_s = order["end_s"] - recording.process_start_s
                yield "lockout.not_released_when_acknowledged", not any(
                    other["id"] and can_end(other, order) and other["end_s"] < answered_s
                    for other in orders), order
            has_warning = f"{order['asset']} is not" in order["stderr"]
            yield "order.warns_unless_in_force", has_warning != (answer == "acknowledged"), order
            if order["action"] == "override":
                yield "order.no_override_under_lockout", not list_certain(orders, "lockout", *span_s), order


def check_commands(recording: Recording, orders: list[Event], commands: list[dict[str, Any]]) -> Verdicts:
    def get_reason(command: dict[str, Any]) -> str:
        row = recording.rows_by_key.get(get_record_key(command))
        return str(row[8]) if row else "lost"

    def follows_order(command: dict[str, Any], order: Event) -> bool:
        return abs(float(command["value"]) - float(order["setting"])) < SETTING_TOLERANCE

    for command in commands:
        span_s = (command["time_s"] - COMMAND_LIFETIME_S, command["time_s"])
        lockouts = list_certain(orders, "lockout", command["time_s"], command["time_s"])
        yield "lockout.no_command", not lockouts, (command, lockouts)
        if get_reason(command) == "override":
            candidates = list_possible(orders, "override", *span_s)
            yield "override.has_an_order", any(follows_order(command, order) for order in candidates), command
        elif get_reason(command) in ("mesh", "local"):
            overrides = list_certain(orders, "override", *span_s)
            yield "override.outranks_control", not overrides, (command, overrides)
    for order in orders:
        # A pump's protection may outrank an override with no new command.
        is_certain = order in list_certain(orders, "override", order["end_s"], order["end_s"])
        if is_certain and order["asset"].startswith("G"):
            command = [command for command in commands if command["time_s"] <= order["end_s"]][-1]
            yield ("override.commanded_when_acknowledged",
                   follows_order(command, order) or get_reason(command) in ("safety", "lost"), order)


def check_positions(orders: list[Event], minutes: list[dict[str, Any]]) -> Verdicts:
    for previous, minute in pairwise(minutes):
        if lockouts := list_certain(orders, "lockout", previous["time_s"], minute["time_s"]):
            yield "lockout.no_motion", previous["gate_opening"] == minute["gate_opening"], (minute, lockouts)
            if lockouts[0]["asset"].startswith("P"):
                yield "lockout.no_pumping", float(minute["flow_lps"]) == 0, (minute, lockouts)


def check_listed_orders(orders: list[Event], states: list[Event]) -> Verdicts:
    for state in states:
        span_s = (state["start_s"], state["end_s"])
        listed = [order for order in orders if order["author"] in state["active_authors"]]
        for order in listed:
            yield "dashboard.lists_no_ended_order", span_s[0] < order["possible_until_s"], (span_s, order)
        for action in ("lockout", "override"):
            for order in list_certain(orders, action, *span_s):
                # A historian that has not caught up lists an order without a state.
                is_listed = order in listed or (order["author"] in state["unconfirmed_authors"]
                                                and state["phase"] == "catching_up")
                yield f"dashboard.lists_{action}_in_force", is_listed, (span_s, order)


def check_orders(recording: Recording) -> Verdicts:
    commands = recording.read_trace("actuations", "asset")
    flows, openings = (recording.read_trace(name, "site") for name in ("releases", "release_states"))
    states = [state for state in recording.list_events("state")
              if state.get("phase") in ("catching_up", "running")]
    assets = {order["asset"] for order in recording.list_events("order")}
    for index, site in enumerate(recording.sites):
        for asset in assets.intersection(site["actuators"].split()):
            orders = list_orders(recording, asset)
            yield from check_answers(recording, orders)
            yield from check_commands(recording, orders, commands[asset])
            yield from check_listed_orders(
                orders, [state for state in states if index not in state["missing_sites"]])
            if site["actuators"] == asset:
                rows = zip(flows[site["node"]], openings[site["node"]], strict=True)
                yield from check_positions(orders, [flow | opening for flow, opening in rows])
