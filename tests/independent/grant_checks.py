"""P4: offers, holdings and true releases, with the tolerances of docs/promises.md."""

from bisect import bisect_right
from collections.abc import Iterator
from itertools import groupby

from findings import Findings
from run_files import LeaseChange, Run, group_by
from scenario import SENSOR_FAULTS, Scenario, Site

MINUTE_MS = 60_000
LEASE_S = 60
LOOKBACK_S = 120
METERING_FRACTION = 0.15
METERING_OFFSET_LPS = 5
GATE_SURGE_FRACTION = 0.05
# Absorbs floating-point summation; the trace's resolution is 0.001 L/s.
SUM_TOLERANCE_LPS = 1e-6


def replay_changes(changes: list[LeaseChange]) -> Iterator[tuple[int, float, dict[str, float]]]:
    """Yields the time, the offer and the holdings by branch, after all the rows of each timestamp."""
    offer_lps = 0.0
    holdings_lps: dict[str, float] = {}
    for time_ms, rows in groupby(sorted(changes, key=lambda row: row.time_ms), lambda row: row.time_ms):
        for row in rows:
            if row.branch:
                holdings_lps[row.branch] = row.flow_lps
            else:
                offer_lps = row.flow_lps
        yield time_ms, offer_lps, holdings_lps


def check_holdings(run: Run, site: Site, changes: list[LeaseChange], findings: Findings) -> None:
    """Part 1."""
    for time_ms, offer_lps, holdings_lps in replay_changes(changes):
        if run.has_missing_leases(site.name, time_ms, time_ms):
            findings.add_note("offers not checked, inside a span of missing_leases.csv")
            continue
        held_lps = sum(flow_lps for branch, flow_lps in holdings_lps.items()
                       if not run.has_missing_leases(branch, time_ms, time_ms))
        findings.check("P4.1.holdings", held_lps <= offer_lps + SUM_TOLERANCE_LPS, site.name, "at", time_ms,
                       "offers", offer_lps, "and its branches hold", held_lps)


def check_relay(run: Run, site: Site, changes: list[LeaseChange], findings: Findings) -> None:
    """Part 2."""
    for time_ms, offer_lps, holdings_lps in replay_changes(changes):
        if not run.has_missing_leases(site.name, time_ms, time_ms):
            findings.check("P4.2.relay_offer", offer_lps <= holdings_lps.get(site.name, 0), site.name, "at",
                           time_ms, "offers", offer_lps, "and holds", holdings_lps.get(site.name))


def check_owner(scenario: Scenario, site: Site, offers: list[LeaseChange], findings: Findings) -> None:
    """Part 3. Overflows to the river are no capacity."""
    model = scenario.model
    capacity_lps = 1000 * model.compute_reach_volume_m3(site.name) / LEASE_S + sum(
        model.compute_capacity_lps(link, model.get_full_depth_m(site.name))
        for link in model.outlets[site.name] if link.target not in scenario.river_outfalls)
    for offer in offers:
        findings.check("P4.3.owner_offer", offer.flow_lps <= capacity_lps, offer, "capacity", capacity_lps)


def compute_excess_limit_l(scenario: Scenario, site: Site) -> float:
    limit_l = 0.0
    for link in site.actuators:
        duration_s = GATE_SURGE_FRACTION * 60
        if link.section == "PUMPS":
            cycle_s = 3600 / scenario.get_limit(link, "pump_starts_per_hour")
            duration_s = max(scenario.get_response_time_s(link), cycle_s / 4)
        limit_l += duration_s * scenario.model.compute_capacity_lps(link, site.max_depth_m)
    return limit_l


def check_releases(scenario: Scenario, run: Run, site: Site, holdings: list[LeaseChange],
                   findings: Findings) -> None:
    """Part 4."""
    states = [(time_ms, flows_lps[site.name]) for time_ms, _, flows_lps in replay_changes(holdings)]
    times_ms = [time_ms for time_ms, _ in states]
    window_ms = MINUTE_MS + 1000 * (LOOKBACK_S + max(map(scenario.get_response_time_s, site.actuators)))
    limit_l = compute_excess_limit_l(scenario, site)
    excess_l = 0.0
    for release in run.releases[site.name]:
        start_ms = release.time_ms - window_ms
        if release.reason not in ("mesh", "local"):
            findings.add_note(f"release minutes labelled {release.reason}, which are not grants")
            continue
        if run.has_missing_leases(site.name, start_ms, release.time_ms):
            findings.add_note("release minutes not checked, inside a span of missing_leases.csv")
            continue
        window = states[max(bisect_right(times_ms, start_ms) - 1, 0):bisect_right(times_ms, release.time_ms)]
        holding_lps = max((flow_lps for _, flow_lps in window), default=0)
        excess_lps = release.flow_lps - (1 + METERING_FRACTION) * holding_lps - METERING_OFFSET_LPS
        excess_l = max(0, excess_l + 60 * excess_lps)
        is_within_limit = excess_l <= limit_l
        if not is_within_limit and scenario.attribute_to_fault(SENSOR_FAULTS | {"actuator_stuck"}, site.name,
                                                               start_ms, release.time_ms):
            findings.add_note("releases above the holding during a sensor or actuator fault")
        else:
            findings.check("P4.4.release", is_within_limit, release, "holding", holding_lps,
                           f"excess {excess_l:.0f} L, limit {limit_l:.0f} L")
            if is_within_limit and excess_lps > 0:
                findings.add_note("release minutes above the metering tolerance, within the excess limit")
        if not is_within_limit:
            excess_l = 0


def check_grants(scenario: Scenario, run: Run, findings: Findings) -> None:
    offers = group_by(run.offers, lambda row: row.site)
    branch_holdings = group_by(run.holdings, lambda row: row.site)
    for name, site in scenario.sites.items():
        check_holdings(run, site, offers[name] + branch_holdings[name], findings)
        if run.own_holdings[name] and not site.actuators:
            check_relay(run, site, offers[name] + run.own_holdings[name], findings)
        else:
            check_owner(scenario, site, offers[name], findings)
        if site.actuators:
            check_releases(scenario, run, site, run.own_holdings[name], findings)
