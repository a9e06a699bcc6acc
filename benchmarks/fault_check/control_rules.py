"""P1 and P4. The limits of equipment and the true flows are judged by the rules of tests/independent."""

import math
from itertools import pairwise

from findings import Findings
from grant_checks import SUM_TOLERANCE_LPS, check_owner, replay_changes
from release_checks import check_releases
from run_files import LeaseChange, group_by
from safety_checks import check_safety

from .record import Record

# Each controller dates its rows by its own clock, as in tests/rehearsal/check_rehearsal.py.
CLOCK_TOLERANCE_MS = 3000


def check_limits(record: Record, findings: Findings) -> None:
    check_safety(record.scenario, record.run, findings)
    findings.add_note("ms was the oldest data behind a command, as the plant dates it",
                      max(actuation.data_age_ms for actuation in record.run.actuations))


def check_excess(rule: str, site: str, excesses_lps: list[tuple[int, float]], findings: Findings) -> None:
    start_ms = math.inf
    for (time_ms, excess_lps), (end_ms, _) in pairwise([*excesses_lps, (math.inf, 0)]):
        start_ms = min(start_ms, time_ms) if excess_lps > SUM_TOLERANCE_LPS else math.inf
        duration_ms = 0 if start_ms == math.inf else end_ms - start_ms
        findings.check(rule, duration_ms <= CLOCK_TOLERANCE_MS, site, "exceeds by", excess_lps, "L/s from",
                       start_ms, "to", end_ms)
        if 0 < duration_ms < math.inf:
            findings.add_note(f"excesses of a lease of up to {100 * math.ceil(duration_ms / 100)} ms")


def list_changes_after_boot(changes: list[LeaseChange]) -> list[tuple[int, float, dict[str, float]]]:
    """Controllers first boot at different times, and a site has no row before that."""
    first_times_ms = {change.branch: change.time_ms for change in reversed(changes)}
    return [(time_ms, offer_lps, dict(holdings_lps)) for time_ms, offer_lps, holdings_lps
            in replay_changes(changes) if time_ms >= first_times_ms.get("", math.inf)]


def check_leases(record: Record, findings: Findings) -> None:
    run = record.run
    offers = group_by(run.offers, lambda change: change.site)
    holdings = group_by(run.holdings, lambda change: change.site)
    for name, site in record.scenario.sites.items():
        check_excess("P4.1.holdings", name, [
            (time_ms, sum(holdings_lps.values()) - offer_lps)
            for time_ms, offer_lps, holdings_lps in list_changes_after_boot(offers[name] + holdings[name])],
            findings)
        if run.own_holdings[name] and not site.actuators:
            check_excess("P4.2.relay_offer", name, [
                (time_ms, offer_lps - holdings_lps.get(name, 0)) for time_ms, offer_lps, holdings_lps
                in list_changes_after_boot(offers[name] + run.own_holdings[name])], findings)


def check_true_flows(record: Record, findings: Findings) -> None:
    run = record.run
    offers = group_by((offer for offer in run.offers if 0 <= offer.time_ms <= run.duration_ms),
                      lambda change: change.site)
    for name, site in record.scenario.sites.items():
        if site.actuators or not run.own_holdings[name]:
            check_owner(record.scenario, run, site, offers[name], findings)
    check_releases(record.scenario, run, findings)
