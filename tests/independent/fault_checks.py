"""What a site must do during a fault that the scenario names it in, and after the last fault."""

import math

from findings import Findings
from order_checks import is_locked_out
from run_files import Run
from scenario import PLANT_FAULTS, STOP_FAULTS, Fault, Scenario, Site

SAMPLE_PERIOD_MS = 5_000
DECISION_PERIOD_MS = 10_000
MAX_DATA_AGE_MS = 60_000
HEARTBEAT_TIMEOUT_MS = 60_000
LOAN_MS = 70_000
# A reading of 0 is suspect after 61 equal samples, and any other after 16.
STUCK_ZERO_SAMPLE_COUNT = 61
STUCK_SAMPLE_COUNT = 16
ALARM_SAMPLE_COUNT = 3
MIN_STUCK_NOISE_M = 0.002
RECOVERY_MS = 20 * 60_000
FINAL_WINDOW_MS = 15 * 60_000


def check_hardware_takeover(run: Run, site: Site, fault: Fault, findings: Findings) -> None:
    """The hardware has the actuators from 60 s after the last heartbeat, which may be a cycle late."""
    start_ms = fault.start_ms + DECISION_PERIOD_MS + HEARTBEAT_TIMEOUT_MS
    for release in run.find_releases(site.name, start_ms, fault.end_ms):
        if release.reason == "override" and run.has_lost_records(site.name):
            findings.add_note("minutes under a lockout whose record may have been lost with a disk")
            continue
        findings.check("P1.hardware_takeover", release.reason == "hardware" or any(
            is_locked_out(run, site.name, link.name, fault.start_ms, release.time_ms)
            for link in site.actuators), release, fault.kind)


def check_loan_expiry(scenario: Scenario, run: Run, site: Site, fault: Fault, findings: Findings) -> None:
    """Without grants, a site holds at most its share, with which its first boot starts."""
    holdings = run.own_holdings[site.name]
    start_ms = fault.start_ms + LOAN_MS + 1000 * scenario.max_response_time_s
    if start_ms >= fault.end_ms or not holdings or run.has_missing_leases(site.name, 0, fault.end_ms):
        return
    in_force = [row for row in holdings if row.time_ms <= start_ms][-1:]
    in_force += [row for row in holdings if start_ms < row.time_ms < fault.end_ms]
    findings.check("P4.loan_expiry", all(row.flow_lps <= holdings[0].flow_lps for row in in_force), in_force,
                   "share", holdings[0].flow_lps)


def check_local_rule(scenario: Scenario, run: Run, site: Site, fault: Fault, findings: Findings) -> None:
    """A site cut off from its parent leaves the mesh within 60 s and one cycle, by its own log."""
    start_ms = fault.start_ms + MAX_DATA_AGE_MS + DECISION_PERIOD_MS
    records = [record for record in run.site_records[site.name]
               if record.kind in ("command", "mode") and start_ms < record.time_ms < fault.end_ms]
    # Only a record shows that a disturbed site was running. Any other must leave the mesh even when idle.
    is_running = is_undisturbed(scenario, site, fault) and run.summary["run"]["missed_deadline_count"] == 0
    is_due = (is_running and start_ms < min(fault.end_ms, run.duration_ms)
              and not run.has_lost_records(site.name))
    if records or is_due:
        first_ms = start_ms if is_due else records[0].time_ms
        records += [record for record in run.find_records(site.name, "mode")
                    if record.time_ms <= first_ms][-1:]
        on_mesh = [record for record in records if record.reason == "mesh"]
        findings.check("P1.local_rule", not on_mesh, on_mesh[:1], "cut off at", fault.start_ms)


def check_stuck_sensor(run: Run, site: Site, fault: Fault, findings: Findings) -> None:
    """Every site, however idle, raises the alarm. Samples that a real process missed delay it."""
    alarms = [record for record in run.find_records(site.name, "alarm")
              if record.reason == "suspect_sensor" and record.is_raised and record.time_ms >= fault.start_ms]
    sample_count = STUCK_SAMPLE_COUNT if alarms and alarms[0].value > 0 else STUCK_ZERO_SAMPLE_COUNT
    deadline_ms = fault.start_ms + (sample_count + ALARM_SAMPLE_COUNT) * SAMPLE_PERIOD_MS
    if run.summary["run"]["missed_deadline_count"] > 0:
        deadline_ms = max(deadline_ms, fault.end_ms - SAMPLE_PERIOD_MS)
    if deadline_ms < min(fault.end_ms, run.duration_ms):
        findings.check("P1.stuck_sensor", bool(alarms) and alarms[0].time_ms <= deadline_ms, site.name,
                       alarms[:1], "deadline", deadline_ms)


def is_cut_off(run: Run, site: Site, fault: Fault) -> bool:
    holdings = run.own_holdings[site.name]
    return fault.kind == "partition" and bool(holdings) and (
        (site.name in fault.known_sites) != (holdings[0].site in fault.known_sites))


def is_undisturbed(scenario: Scenario, site: Site, fault: Fault) -> bool:
    """Returns whether no other fault can have stopped the samples of `site` during `fault`."""
    return not any(other.start_ms <= fault.end_ms and fault.start_ms <= other.end_ms
                   and other.kind in STOP_FAULTS | PLANT_FAULTS
                   and (site.name in other.known_sites or not other.known_sites) for other in scenario.faults)


def check_recovery(run: Run, site: Site, findings: Findings) -> None:
    """Neither the fallback nor the hardware has a site throughout the storm's last 15 minutes."""
    start_ms = run.duration_ms - FINAL_WINDOW_MS
    modes = run.find_records(site.name, "mode")[-1:]
    findings.check("recovery.mode", bool(modes) and (modes[0].reason != "fallback"
                                                     or modes[0].time_ms > start_ms), site.name, modes)
    reasons = {release.reason for release in run.find_releases(site.name, start_ms, run.duration_ms)}
    permits = run.find_records(site.name, "permit")
    recent_permits = [record for record in permits if record.time_ms <= start_ms][-1:]
    recent_permits += [record for record in permits if record.time_ms > start_ms]
    if any(record.reason not in ("held", "not_needed") for record in recent_permits):
        findings.add_note("sites without a rain permit in the last 15 minutes")
    elif site.name not in run.left_to_model_sites:
        findings.check("recovery.control", reasons != {"hardware"}, site.name)


def check_left_to_model(run: Run, site: Site, findings: Findings) -> None:
    """The control law never commands a site that commissioning has left to the model.

    After an order, the guard may hold a pump under the reason `local` until it can return it.
    """
    first_order_ms = min((record.time_ms for record in run.find_records(site.name, "order")),
                         default=math.inf)
    commands = [record for record in run.find_records(site.name, "command")
                if record.reason == "mesh" or (record.reason == "local" and record.time_ms < first_order_ms)]
    findings.check("P1.left_to_model", not commands, commands[:1])


def check_fault_responses(scenario: Scenario, run: Run, findings: Findings) -> None:
    has_recovered = all(fault.start_ms > run.duration_ms or fault.end_ms + RECOVERY_MS <= run.duration_ms
                        for fault in scenario.faults)
    for site in scenario.sites.values():
        if site.actuators and has_recovered:
            check_recovery(run, site, findings)
        if site.name in run.left_to_model_sites:
            check_left_to_model(run, site, findings)
        for fault in scenario.faults:
            is_named = site.name in fault.known_sites
            if (is_named and fault.kind == "sensor_stuck" and scenario.noise_m >= MIN_STUCK_NOISE_M
                    and is_undisturbed(scenario, site, fault)):
                check_stuck_sensor(run, site, fault, findings)
            if not site.actuators:
                continue
            is_stopped = is_named and fault.kind in STOP_FAULTS
            if is_stopped or fault.kind in PLANT_FAULTS:
                check_hardware_takeover(run, site, fault, findings)
            if is_stopped or is_cut_off(run, site, fault):
                check_loan_expiry(scenario, run, site, fault, findings)
            if is_cut_off(run, site, fault):
                check_local_rule(scenario, run, site, fault, findings)
