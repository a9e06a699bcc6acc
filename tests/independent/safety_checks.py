"""P1: the limits that every applied command must keep."""

import math
from itertools import pairwise, product

from findings import Findings
from order_checks import is_locked_out
from run_files import Actuation, Run
from scenario import SENSOR_FAULTS, Scenario, Site
from swmm_model import Link

MAX_SAMPLE_AGE_MS = 10_000
MAX_DATA_AGE_MS = 60_000
MIN_CHANGE_INTERVAL_MS = 10_000
BOOT_DELAY_MS = 20_000
OPENING_TIMEOUT_MS = 60_000
HOUR_MS = 3_600_000
# The dry-run depth is a limit on readings, whose error is this many standard deviations at most.
NOISE_SIGMA_COUNT = 5


def has_sensor_fault(scenario: Scenario, actuation: Actuation) -> bool:
    return scenario.attribute_to_fault(SENSOR_FAULTS, actuation.site, actuation.time_ms - MAX_SAMPLE_AGE_MS,
                                       actuation.time_ms)


def check_actuation(scenario: Scenario, run: Run, actuation: Actuation, findings: Findings) -> None:
    findings.check("P1.data_age", 0 <= actuation.data_age_ms <= MAX_DATA_AGE_MS, actuation)
    max_depth_m = scenario.sites[actuation.site].max_depth_m
    is_holding_back = actuation.value < 1 and actuation.true_depth_m > max_depth_m
    if is_holding_back and has_sensor_fault(scenario, actuation):
        findings.add_note("commands held back above max_depth_m during a sensor fault")
    else:
        findings.check("P1.flood_level", not is_holding_back, actuation, "max_depth_m =", max_depth_m)
    command = run.get_command(actuation)
    if command is None:
        return
    findings.check("P1.sample_age", actuation.time_ms - command.time_ms <= MAX_SAMPLE_AGE_MS, actuation,
                   command)
    if command.reason == "override":
        findings.check("P1.override_order", any(
            record.kind == "gap" or (record.kind, record.asset) == ("order", command.asset)
            for record in run.site_records[command.site] if record[1:3] < command[1:3]), command)


def check_pump(scenario: Scenario, run: Run, pump: Link, actuations: list[Actuation],
               findings: Findings) -> None:
    """Only commands are traced, so a run or rest that the hardware interrupted has no known length."""
    dry_run_depth_m = pump.get_number(6) * scenario.model.length_unit_m / 2
    noise_m = NOISE_SIGMA_COUNT * scenario.noise_m
    start_times_ms: list[int] = []
    last_switch: Actuation | None = None
    for actuation in actuations:
        is_on = actuation.value > 0
        if is_on:
            findings.check("P1.dry_run", actuation.true_depth_m > dry_run_depth_m - noise_m
                           or has_sensor_fault(scenario, actuation), actuation)
        if last_switch is not None and is_on == (last_switch.value > 0):
            continue
        previous, last_switch = last_switch, actuation
        if is_on:
            start_times_ms = [time_ms for time_ms in start_times_ms if actuation.time_ms - time_ms < HOUR_MS]
            # A command that takes over a pump which the hardware is running is no start.
            if not run.has_hardware_control(actuation.site, actuation.time_ms, actuation.time_ms):
                start_times_ms.append(actuation.time_ms)
            findings.check("P1.pump_starts",
                           len(start_times_ms) <= scenario.get_limit(pump, "pump_starts_per_hour"),
                           pump.name, "started at", start_times_ms)
        if previous is None:
            continue
        if run.has_hardware_control(actuation.site, previous.time_ms, actuation.time_ms):
            findings.add_note("pump runs and rests not checked, because the hardware interrupted them")
            continue
        if not is_on and is_locked_out(run, actuation.site, pump.name, previous.time_ms, actuation.time_ms):
            findings.add_note("pump runs not checked, because a lockout interrupted them")
            continue
        duration_s = (actuation.time_ms - previous.time_ms) / 1000
        if is_on:
            findings.check("P1.pump_rest", duration_s >= scenario.get_limit(pump, "pump_min_rest_s"),
                           previous, actuation)
            continue
        is_short = duration_s < scenario.get_limit(pump, "pump_min_run_s")
        if is_short and (actuation.true_depth_m <= dry_run_depth_m + noise_m
                         or has_sensor_fault(scenario, actuation)):
            findings.add_note("pumps stopped dry before pump_min_run_s")
        else:
            findings.check("P1.pump_run", not is_short, previous, actuation)


def check_command_preconditions(run: Run, site: str, findings: Findings) -> None:
    """A site commands nothing just after a reboot, or while it suspects its sensor."""
    earliest_ms = -math.inf
    is_sensor_suspect = False
    for record in run.site_records[site]:
        if record.kind in ("boot", "gap"):
            is_sensor_suspect = False
        if record.kind == "boot" and record.epoch > 1:
            earliest_ms = record.time_ms + BOOT_DELAY_MS
        elif (record.kind, record.reason) == ("alarm", "suspect_sensor"):
            is_sensor_suspect = bool(record.is_raised)
        elif record.kind == "command":
            findings.check("P1.boot_delay", record.time_ms >= earliest_ms, record, "earliest", earliest_ms)
            findings.check("P1.suspect_sensor", not is_sensor_suspect, record)


def check_high_levels(run: Run, site: Site, findings: Findings) -> None:
    """Each gate is fully open within 60 s of a `high_level` alarm, unless the site lost control of it."""
    alarms = [record for record in run.find_records(site.name, "alarm")
              if record.reason == "high_level" and record.is_raised]
    for alarm, gate in product(alarms, (link for link in site.actuators if link.section != "PUMPS")):
        end_ms = alarm.time_ms + OPENING_TIMEOUT_MS
        actuations = [row for row in run.asset_actuations[gate.name] if row.time_ms <= end_ms]
        first_index = max(sum(row.time_ms <= alarm.time_ms for row in actuations) - 1, 0)
        if any(row.value == 1 for row in actuations[first_index:]) or end_ms > run.duration_ms:
            findings.check("P1.high_level", True)
        elif run.has_hardware_control(site.name, alarm.time_ms, end_ms + OPENING_TIMEOUT_MS):
            findings.add_note("high levels not checked, because the hardware had the gate")
        else:
            findings.check("P1.high_level", is_locked_out(run, site.name, gate.name, alarm.time_ms, end_ms),
                           alarm)


def check_safety(scenario: Scenario, run: Run, findings: Findings) -> None:
    for site in scenario.sites.values():
        check_command_preconditions(run, site.name, findings)
        check_high_levels(run, site, findings)
    for actuation in run.actuations:
        check_actuation(scenario, run, actuation, findings)
    for asset, actuations in run.asset_actuations.items():
        for first, second in pairwise(actuations):
            findings.check("P1.key_order", (first.epoch, first.sequence) < (second.epoch, second.sequence),
                           first, second)
            findings.check("P1.change_interval", second.time_ms - first.time_ms >= MIN_CHANGE_INTERVAL_MS,
                           first, second)
        link = scenario.model.links[asset]
        if link.section == "PUMPS":
            check_pump(scenario, run, link, actuations, findings)
