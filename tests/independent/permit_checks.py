"""P4, part 6: each site's logged rain permit against the gauges' logged rain, and against its releases."""

import math
from itertools import pairwise
from typing import NamedTuple

from findings import Findings
from run_files import Rain, Run, Storage
from scenario import Scenario

MINUTE_MS = 60_000
REVOKED_STATES = {"revoked_by_rain", "revoked_by_runoff"}
# A filter of one minute passes a level in any minute that has this multiple of it.
CERTAIN_FACTOR = 2
# A level is at most this multiple of a minute's mean rain and one tip, if all of it falls at once.
POSSIBLE_FACTOR = 2
MAX_REVOCATION_MS = 60 * MINUTE_MS
MIN_DRY_TIME_MS = 120 * MINUTE_MS
REACTION_MS = 45_000
HOP_REPEAT_MS = 3_000
# A gauge wakes the mesh with 0.3 mm more than the leak. The rest covers the rounding of a record's times.
WAKING_RAIN_MM = 0.35
LEAK_MM_PER_H = 1
MAX_WAKING_MS = 4 * MINUTE_MS
RECOVERY_MS = 5 * MINUTE_MS
HARMLESS_FAULT_PREFIXES = ("historian_", "meter_")


class Span(NamedTuple):
    start_ms: float
    end_ms: float


def list_route(run: Run, site: str) -> list[str]:
    holdings = run.own_holdings[site]
    return [site, *(list_route(run, holdings[0].site) if holdings else [])]


def find_path(run: Run, site: str, gauge: str) -> set[str]:
    """Returns the sites that carry the level of `gauge` to `site`, both included."""
    route, gauge_route = list_route(run, site), list_route(run, gauge)
    return set(route) ^ set(gauge_route) | set([name for name in route if name in gauge_route][:1])


def is_path_working(scenario: Scenario, run: Run, path: set[str], span: Span) -> bool:
    """A fault that names no sites may be at any, and a real process that misses a deadline may be any."""
    return run.summary["run"]["missed_deadline_count"] == 0 and not any(
        fault.start_ms <= span.end_ms and span.start_ms <= fault.end_ms + RECOVERY_MS
        and not fault.kind.startswith(HARMLESS_FAULT_PREFIXES)
        and (not fault.known_sites or fault.known_sites & path)
        for fault in [*scenario.faults, *[scenario.disk_replacement] * scenario.disk_replacement.site_count])


def compute_transport_ms(scenario: Scenario, path: set[str]) -> float:
    return REACTION_MS + (len(path) - 1) * (1000 * scenario.max_hop_delay_s + HOP_REPEAT_MS)


def list_revocations(run: Run, site: str) -> list[Span]:
    spans: list[Span] = []
    for record in run.find_records(site, "permit"):
        is_open = bool(spans) and spans[-1].end_ms == math.inf
        if record.reason in REVOKED_STATES and not is_open:
            spans.append(Span(record.time_ms, math.inf))
        elif record.reason not in REVOKED_STATES and is_open:
            spans[-1] = Span(spans[-1].start_ms, record.time_ms)
    return spans


def list_rests(run: Run, site: str) -> list[Span]:
    records = run.find_records(site, "permit")
    ends_ms = [*(record.time_ms for record in records[1:]), run.duration_ms]
    return [Span(record.time_ms, end_ms) for record, end_ms in zip(records, ends_ms)
            if record.reason == "resting"]


def compute_intensity_mm_per_h(rain: Rain) -> float:
    return rain.depth_mm * 60 * MINUTE_MS / max(rain.end_ms - rain.start_ms, 1)


def check_heavy_rain(scenario: Scenario, run: Run, site: str, storage: Storage, findings: Findings) -> None:
    """Two consecutive records of heavy rain at a covering gauge revoke the permit in time.

    A site that is still waking by then holds no water either.
    """
    revocations, rests = list_revocations(run, site), list_rests(run, site)
    min_mm_per_h = CERTAIN_FACTOR * storage.revoking_mm_per_h + 60 * scenario.tip_mm
    for gauge in storage.gauges:
        path = find_path(run, site, gauge)
        for first, second in pairwise(run.rain[gauge]):
            span = Span(first.start_ms, second.end_ms + compute_transport_ms(scenario, path))
            if (min(map(compute_intensity_mm_per_h, (first, second))) >= min_mm_per_h
                    and RECOVERY_MS <= span.start_ms and span.end_ms <= run.duration_ms
                    and is_path_working(scenario, run, path, span)
                    and not any(start_ms <= span.end_ms <= end_ms for start_ms, end_ms in rests)):
                findings.check("P4.6.revocation", any(
                    start_ms <= span.end_ms and span.start_ms <= end_ms for start_ms, end_ms in revocations),
                    site, "rain at", gauge, span)


def list_waking_spans(rains: list[Rain]) -> list[Span]:
    """Returns the shortest span up to the end of each record that has WAKING_RAIN_MM more than the leak."""
    spans = []
    for index, last in enumerate(rains):
        depth_mm = 0.0
        for first in reversed(rains[:index + 1]) if last.depth_mm > 0 else []:
            depth_mm += first.depth_mm
            if last.end_ms - first.start_ms > MIN_DRY_TIME_MS:
                break
            if depth_mm - LEAK_MM_PER_H * (last.end_ms - first.start_ms) / (60 * MINUTE_MS) >= WAKING_RAIN_MM:
                spans.append(Span(first.start_ms, last.end_ms))
                break
    return spans


def check_rests(scenario: Scenario, run: Run, site: str, storage: Storage, findings: Findings) -> None:
    """Rain at a covering gauge ends a rest in time."""
    rests = list_rests(run, site)
    for gauge in storage.gauges:
        path = find_path(run, site, gauge)
        for start_ms, end_ms in list_waking_spans(run.rain[gauge]):
            span = Span(start_ms, end_ms + compute_transport_ms(scenario, path) + MAX_WAKING_MS)
            if is_path_working(scenario, run, path, span):
                findings.check("P4.6.rest", not any(
                    rest.start_ms <= span.start_ms and span.end_ms < rest.end_ms for rest in rests),
                    site, "rested through rain at", gauge, span)


def check_returns(scenario: Scenario, run: Run, site: str, findings: Findings) -> None:
    """The law drives no site through a whole minute of a revocation, once its pumps may switch."""
    pumps = [link for link in scenario.sites[site].actuators if link.section == "PUMPS"]
    delay_ms = REACTION_MS + 1000 * max(
        (scenario.get_limit(pump, key) for pump in pumps for key in ("pump_min_run_s", "pump_min_rest_s")),
        default=0)
    for span in list_revocations(run, site):
        if is_path_working(scenario, run, {site}, span):
            for release in run.find_releases(site, span.start_ms + delay_ms, span.end_ms):
                findings.check("P4.6.return", release.reason != "mesh", release, "revoked", span)


def check_denials(scenario: Scenario, run: Run, site: str, storage: Storage, findings: Findings) -> None:
    """A revocation by rain needs rain, and a dry or expired permit no tip that the site must know of.

    The last state must still have its cause at the end of the run, or the site has not recovered.
    """
    min_mm_per_h = storage.revoking_mm_per_h / POSSIBLE_FACTOR - 60 * scenario.tip_mm
    has_all_rain = not any(map(run.has_lost_records, run.rain))
    records = run.find_records(site, "permit")
    for record, time_ms in [*((record, record.time_ms) for record in records),
                            *((record, run.duration_ms) for record in records[-1:])]:
        if record.reason == "revoked_by_rain":
            span = Span(time_ms - MAX_REVOCATION_MS, time_ms)
            has_rain = any(
                rain.end_ms >= span.start_ms and rain.start_ms <= time_ms and rain.depth_mm > 0
                and compute_intensity_mm_per_h(rain) >= min_mm_per_h
                for rains in run.rain.values() for rain in rains)
            # A gauge's site that stops may have published tips that it had not logged yet.
            if has_rain or (has_all_rain and is_path_working(scenario, run, {site, *run.rain}, span)):
                findings.check("P4.6.revoking_rain", has_rain, record)
        elif record.reason in ("dry", "expired"):
            for gauge in storage.gauges:
                path = find_path(run, site, gauge)
                last_ms = time_ms - RECOVERY_MS - compute_transport_ms(scenario, path)
                findings.check("P4.6.dry_gauges", not any(
                    rain.depth_mm > 0 and time_ms - MIN_DRY_TIME_MS <= rain.start_ms
                    and rain.end_ms <= last_ms
                    and is_path_working(scenario, run, path, Span(rain.start_ms, time_ms))
                    for rain in run.rain[gauge]), record, "tips at", gauge, "before", time_ms)


def check_permits(scenario: Scenario, run: Run, findings: Findings) -> None:
    for site, storage in run.storage.items():
        if run.has_lost_records(site):
            findings.add_note("sites whose permit records may have been lost with a disk")
            continue
        check_heavy_rain(scenario, run, site, storage, findings)
        check_rests(scenario, run, site, storage, findings)
        check_returns(scenario, run, site, findings)
        check_denials(scenario, run, site, storage, findings)
