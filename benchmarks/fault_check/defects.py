"""A defect for each rule. It is planted in a copy of the record, and that rule must then find it."""

import copy
import dataclasses
from collections import defaultdict
from collections.abc import Callable
from typing import Any

from run_files import Actuation

from . import client_rules, log_rules
from .history import MINUTE_MS, Event
from .record import PLANT_LEAD_MS, Record, Row, parse_row

Defect = Callable[[Record], object]
HUGE_FLOW_LPS = 1e6


def copy_record(record: Record) -> Record:
    """A defect may change events, stores and the attributes of `run`, but no list inside those."""
    events = defaultdict(list, {kind: [event.copy() for event in events]
                                for kind, events in record.events.items()})
    return dataclasses.replace(record, events=events, run=copy.copy(record.run),
                               stores={name: dict(rows) for name, rows in record.stores.items()})


def get_store(record: Record) -> dict[Any, Row]:
    return next(iter(record.stores.values()))


def find_applied_row(record: Record) -> Row:
    rows = get_store(record)
    return next(rows[key] for key in (actuation[1:4] for actuation in record.run.actuations)
                if key in rows and not record.list_disk_losses_ms(key[0]))


def delete_command(record: Record) -> None:
    del get_store(record)[find_applied_row(record).key]


def replace_command_by_gap(record: Record) -> None:
    row = find_applied_row(record)
    get_store(record)[row.key] = row._replace(kind="gap", details=("lost", ""))


def add_millilitre(record: Record) -> None:
    row = next(row for row in get_store(record).values() if row.kind == "overflow")
    get_store(record)[row.key] = row._replace(volume_ml=row.volume_ml + 1)


def drop_row_from_refill(record: Record) -> None:
    start = next(event for event in record.events["start"]
                 if event["machine"] in record.stores and event["action"] == "erase")
    key = next(iter(log_rules.find_final_rows(record)))
    for snapshot in record.events["store"]:
        if snapshot["machine"] == start["machine"] and snapshot["sent_ms"] > start["time_ms"]:
            snapshot["removed"] = snapshot["removed"] + [line for snapshot in record.events["store"][:20]
                                                         for line in snapshot["added"]
                                                         if parse_row(line).key == key]
            snapshot["added"] = [line for line in snapshot["added"] if parse_row(line).key != key]


def find_latched_read(record: Record) -> Event:
    """The last read of a lockout that is acknowledged and not yet released."""
    for order in client_rules.list_orders(record, "lockout", "acknowledged"):
        release = client_rules.find_next_order(record, order)
        reads = [read for read in record.events["plc"] if release and read["asset"] == order["asset"]
                 and order["time_ms"] + MINUTE_MS < read["sent_ms"] and read["time_ms"] < release["sent_ms"]]
        if reads:
            return reads[-1]
    raise ValueError("the record has no lockout of over a minute")


def get_released_id(record: Record) -> int:
    return next(iter(client_rules.find_release_times_ms(record)))


def run_override_late(record: Record) -> None:
    order = client_rules.list_orders(record, "override", "acknowledged")[0]
    record.events["plc"][-1].update(override_id=order["id"], is_override_running=True, lockout_ids=[],
                                    setting=order["setting"])


def clear_override_ids(record: Record) -> None:
    for read in record.events["plc"]:
        read["override_id"] = 0


def clear_listed_lockouts(record: Record) -> None:
    for state in client_rules.list_live_states(record):
        state["open_lockout_ids"] = []


def get_last_state(record: Record) -> Event:
    return client_rules.list_live_states(record)[-1]


def show_own_release_in_force(record: Record) -> None:
    order_id, release_ms = next(iter(client_rules.find_release_times_ms(record).items()))
    record.events["own_page"][0].update(release_ms=release_ms, state={"orders_in_force": [[order_id, ""]]})


def change_actuations(record: Record, change: Callable[[Actuation], list[Actuation]]) -> None:
    record.run.set_actuations([altered for row in record.run.actuations for altered in change(row)])


def set_actuations(**fields: Any) -> Defect:
    return lambda record: change_actuations(record, lambda actuation: [actuation._replace(**fields)])


def repeat_actuations(record: Record) -> None:
    change_actuations(record, lambda actuation: [actuation, actuation])


def delay_actuations(record: Record) -> None:
    delay_ms = PLANT_LEAD_MS + 10_001
    change_actuations(record, lambda actuation: [actuation._replace(time_ms=actuation.time_ms + delay_ms)])


def cycle_dry_pump(record: Record) -> None:
    """An hour after the storm it starts at a depth below 0 and stops at a high one, every 20 s."""
    site, pump = next((site, link) for site in record.scenario.sites.values() for link in site.actuators
                      if link.section == "PUMPS")
    record.run.set_actuations([*record.run.actuations, *(
        Actuation(record.run.duration_ms + 60 * MINUTE_MS + 10_000 * index, site.name, 2**31, index,
                  pump.name, index % 2, -1 if index % 2 else 100, 0) for index in range(40))])


def replace_gate_log(record: Record) -> None:
    """A shut gate's site boots, raises two alarms, and at once follows an override that it never logged."""
    run = record.run
    site, gate = next((site, link) for site in record.scenario.sites.values() for link in site.actuators
                      if link.section != "PUMPS" and not record.list_disk_losses_ms(site.name))
    blank = run.records[0]._replace(site=site.name, epoch=2, sequence=1, time_ms=0, asset=gate.name,
                                    is_raised=1)
    command = blank._replace(kind="command", reason="override", sequence=2)
    run.site_records = defaultdict(list, {**run.site_records, site.name: [
        blank._replace(kind="boot"), blank._replace(kind="alarm", reason="suspect_sensor"),
        blank._replace(kind="alarm", reason="high_level"), command]})
    run.commands = {**run.commands, (site.name, 2, 2): command}
    run.releases = copy.copy(run.releases)
    run.releases[site.name] = []
    run.set_actuations([Actuation(0, site.name, 2, 2, gate.name, 0, 0, 0),
                        *(row for row in run.actuations if row.asset != gate.name)])


def raise_runoff(record: Record) -> None:
    record.run.runoff = [row._replace(flow_lps=HUGE_FLOW_LPS) for row in record.run.runoff]


def raise_holdings(record: Record) -> None:
    """One branch keeps a grant of 1 L/s more than its site's largest offer."""
    run = record.run
    holding = run.holdings[len(run.holdings) // 2]
    flow_lps = 1 + max(offer.flow_lps for offer in run.offers if offer.site == holding.site)
    run.set_leases(run.offers, [other._replace(flow_lps=flow_lps) if other.branch == holding.branch else other
                                for other in run.holdings])


def raise_offers(record: Record) -> None:
    run = record.run
    run.set_leases([offer._replace(flow_lps=offer.flow_lps + HUGE_FLOW_LPS) for offer in run.offers],
                   run.holdings)


def withdraw_holdings(record: Record) -> None:
    run = record.run
    run.set_leases(run.offers, [holding._replace(flow_lps=0) for holding in run.holdings])


DEFECTS: dict[str, Defect] = {
    **dict.fromkeys(("P1.dry_run", "P1.pump_rest", "P1.pump_run", "P1.pump_starts"), cycle_dry_pump),
    **dict.fromkeys(("P1.boot_delay", "P1.high_level", "P1.override_order", "P1.suspect_sensor"),
                    replace_gate_log),
    "P1.change_interval": repeat_actuations,
    "P1.data_age": set_actuations(data_age_ms=60_001),
    "P1.flood_level": set_actuations(true_depth_m=100),
    "P1.key_order": repeat_actuations,
    "P1.sample_age": delay_actuations,
    "P2.command_logged": delete_command,
    "P2.final_record_kept": delete_command,
    "P2.gap_has_cause": replace_command_by_gap,
    "P2.no_conflict": lambda record: record.events["store"][-1].update(conflict_count=1),
    "P2.no_hole": delete_command,
    "P2.stores_agree": delete_command,
    "P3.balance": add_millilitre,
    "P3.spill_by_node": add_millilitre,
    "P4.1.holdings": raise_holdings,
    "P4.2.relay_offer": raise_offers,
    "P4.3.owner_offer": raise_offers,
    "P4.4.release": withdraw_holdings,
    "P4.4.runoff": raise_runoff,
    "historian.catches_up": lambda record: record.events["store"][-1].update(lacking_sites=[0]),
    "historian.complete_is_true": drop_row_from_refill,
    "login.accepted": lambda record: get_last_state(record).update(status=401),
    "login.refused": lambda record: record.events["unauthorised"][-1].update(status=200),
    "order.kept": lambda record: record.events["stored_orders"][0].update(rows=[]),
    "order.latch_listed": lambda record: record.events["plc"][-1].update(lockout_ids=[1]),
    "order.lockout_latched": lambda record: find_latched_read(record).update(lockout_ids=[]),
    "order.lockout_still": lambda record: find_latched_read(record).update(position=2),
    "order.override": run_override_late,
    "order.override_executed": clear_override_ids,
    "order.release_final": lambda record: record.events["plc"][-1].update(
        lockout_ids=[get_released_id(record)]),
    "program.keeps_running": lambda record: record.events["exits"][0].update(statuses=[1]),
    "viewer.lockout_in_force": lambda record: get_last_state(record).update(
        orders_in_force=[[get_released_id(record), "lockout"]]),
    "viewer.lockout_listed": clear_listed_lockouts,
    "viewer.own_release": show_own_release_in_force,
    "viewer.spill_not_doubled": lambda record: get_last_state(record).update(
        spills=[{**spill, "total_ml": spill["total_ml"] + 1} for spill in get_last_state(record)["spills"]]),
    "viewer.spill_total": lambda record: get_last_state(record).update(spills=[], missing_sites=[]),
}
