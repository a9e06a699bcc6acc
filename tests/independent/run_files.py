"""Reads the public outputs of one run from the directories of its machines. Names are in upper case."""

import contextlib
import csv
import json
import sqlite3
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

from findings import Findings

Row = TypeVar("Row")

TRACE_HEADERS = {
    "actuations": "time_ms,site,epoch,sequence,asset,value,true_depth_m,data_age_ms",
    "offers": "time_ms,site,offer_lps",
    "holdings": "time_ms,site,branch,flow_lps",
    "releases": "time_ms,site,flow_lps,reason",
    "release_states": "time_ms,site,depth_m,peak_depth_m,downstream_freeboard_m,gate_opening,"
                      "uncontrolled_fraction",
    "depths": "time_ms,site,depth_m",
    "runoff": "time_ms,site,flow_lps",
    "overflow_draws": "time_ms,site,flow_lps",
    "acknowledgements": "time_ms,site,epoch,first_sequence,last_sequence",
    "missing_leases": "time_ms,end_ms,site",
}
RECORD_QUERY = """SELECT upper(site), epoch, sequence, time_ms - ?, kind, upper(asset), value, volume_ml,
                         reason, command_sequence, is_raised, gap_last_sequence, total_ml, author
                  FROM records"""
RELEASED_AUTHOR_QUERY = """SELECT target.author FROM orders JOIN orders AS target
                           ON (target.site_id, target.order_id) = (orders.site_id, orders.target_id)
                           WHERE orders.action >= 2 AND orders.state = 1"""
AUTHOR_QUERY = "SELECT author FROM orders ORDER BY site_id, asset_id, sequence"
RAIN_QUERY = """SELECT upper(site), start_ms, time_ms, rain_mm FROM rain
                WHERE start_ms IS NOT NULL ORDER BY 1, 3"""
DATABASE_QUERIES = {
    "application_id": "PRAGMA application_id",
    "integrity": "PRAGMA integrity_check",
    "conflict_count": "SELECT count(*) FROM conflicts",
    "held_record_count": "SELECT count(*) FROM held_records",
}


class Actuation(NamedTuple):
    time_ms: int
    site: str
    epoch: int
    sequence: int
    asset: str
    value: float
    true_depth_m: float
    data_age_ms: int


class LeaseChange(NamedTuple):
    """A row of holdings.csv, or of offers.csv if `branch` is empty."""

    time_ms: int
    site: str
    branch: str
    flow_lps: float


class Release(NamedTuple):
    time_ms: int
    site: str
    flow_lps: float
    reason: str
    depth_m: float
    peak_depth_m: float
    downstream_freeboard_m: float
    gate_opening: float
    uncontrolled_fraction: float

    def get_controlled_flow_lps(self) -> float:
        return self.flow_lps * (1 - self.uncontrolled_fraction)


class Runoff(NamedTuple):
    time_ms: int
    site: str
    flow_lps: float


class Rain(NamedTuple):
    """What a site's gauge counted between two of its records."""

    site: str
    start_ms: int
    end_ms: int
    depth_mm: float


class Storage(NamedTuple):
    """A site of storage.json."""

    revoking_mm_per_h: float
    gauges: list[str]


class Record(NamedTuple):
    """A row of `records`. Columns that do not apply to its `kind` are None."""

    site: str
    epoch: int
    sequence: int
    time_ms: int
    kind: str
    asset: str
    value: float
    volume_ml: int
    reason: str
    command_sequence: int
    is_raised: int
    gap_last_sequence: int | None
    total_ml: int
    author: str | None


def group_by(rows: Iterable[Row], get_key: Callable[[Row], str]) -> dict[str, list[Row]]:
    groups = defaultdict(list)
    for row in rows:
        groups[get_key(row)].append(row)
    return groups


def find_only_file(directories: list[Path], name: str) -> Path:
    paths = [directory / name for directory in directories if (directory / name).exists()]
    if len(paths) != 1:
        raise ValueError(f"expected {name} in exactly one directory, found it in {len(paths)}")
    return paths[0]


def read_trace(directories: list[Path], name: str, findings: Findings) -> Iterator[list[str]]:
    """Yields the rows of trace/`name`.csv of every directory, and checks each file's header and order."""
    for path in (directory / "trace" / f"{name}.csv" for directory in directories):
        with open(path, newline="", errors="replace") as file:
            header, *rows = csv.reader(file)
        findings.check("format.trace_header", ",".join(header) == TRACE_HEADERS[name], path, header)
        times_ms = [int(row[0]) for row in rows]
        findings.check("format.trace_order", times_ms == sorted(times_ms), path)
        yield from rows


def parse_name(cell: str) -> str:
    return cell.removeprefix("'").upper()


class Run:
    def __init__(self, directories: list[Path], findings: Findings, origin_ms: int = 0,
                 duration_ms: int = 0) -> None:
        """A rehearsal's records count from `origin_ms` before its storm, and its summary has no duration."""
        self.summary: dict[str, Any] = json.loads(find_only_file(directories, "summary.json").read_text())
        uri = find_only_file(directories, "historian.sqlite").resolve().as_uri() + "?mode=ro"
        with contextlib.closing(sqlite3.connect(uri, uri=True)) as database:
            self.records = [Record(*row) for row in database.execute(RECORD_QUERY, [origin_ms])]
            self.database_facts = {name: database.execute(query).fetchone()[0]
                                   for name, query in DATABASE_QUERIES.items()}
            self.released_authors = {row[0] for row in database.execute(RELEASED_AUTHOR_QUERY)}
            self.order_authors = [row[0] for row in database.execute(AUTHOR_QUERY)]
            self.rain = group_by((Rain(*row) for row in database.execute(RAIN_QUERY)), lambda rain: rain.site)
        plan_path = directories[0] / "storage.json"
        self.storage = {
            row["site"].upper(): Storage(row["revoking_mm_per_h"], [name.upper() for name in row["gauges"]])
            for row in (json.loads(plan_path.read_text())["sites"] if plan_path.exists() else [])}
        self.duration_ms = duration_ms or int(1000 * self.summary["run"]["simulated_s"])
        self.site_records = group_by(self.records, lambda record: record.site)
        self.commands = {(record.site, record.epoch, record.sequence): record
                         for record in self.records if record.kind == "command"}
        self.set_actuations([
            Actuation(int(time_ms), parse_name(site), int(epoch), int(sequence), parse_name(asset),
                      float(value), float(depth_m), int(age_ms))
            for time_ms, site, epoch, sequence, asset, value, depth_m, age_ms
            in read_trace(directories, "actuations", findings)])
        self.set_leases([LeaseChange(int(time_ms), parse_name(site), "", float(flow_lps))
                         for time_ms, site, flow_lps in read_trace(directories, "offers", findings)],
                        [LeaseChange(int(time_ms), parse_name(site), parse_name(branch), float(flow_lps))
                         for time_ms, site, branch, flow_lps
                         in read_trace(directories, "holdings", findings)])
        self.releases = group_by(
            (Release(int(time_ms), parse_name(site), float(flow_lps), reason, *map(float, state[2:]))
             for (time_ms, site, flow_lps, reason), state
             in zip(read_trace(directories, "releases", findings),
                    read_trace(directories, "release_states", findings))),
            lambda release: release.site)
        self.depths_m: dict[str, list[tuple[int, float]]] = defaultdict(lambda: [(0, 0.0)])
        for time_ms, site, depth_m in read_trace(directories, "depths", findings):
            self.depths_m[parse_name(site)].append((int(time_ms), float(depth_m)))
        self.runoff = [Runoff(int(time_ms), parse_name(site), float(flow_lps))
                       for time_ms, site, flow_lps in read_trace(directories, "runoff", findings)]
        with open(directories[0] / "trace/limits.csv", newline="", errors="replace") as file:
            limits = {parse_name(row["site"]): row for row in csv.DictReader(file)}
        self.full_depths_m = {site: float(row["full_depth_m"]) for site, row in limits.items()}
        self.flood_flows_lps = {site: float(row["flood_flow_lps"]) for site, row in limits.items()}
        self.draw_thresholds_lps = {site: float(row["draw_threshold_lps"]) for site, row in limits.items()}
        self.overflow_shares_lps = {site: float(row["overflow_share_lps"]) for site, row in limits.items()}
        self.draws_lps: dict[str, list[tuple[int, float]]] = defaultdict(list)
        for time_ms, site, flow_lps in read_trace(directories, "overflow_draws", findings):
            self.draws_lps[parse_name(site)].append((int(time_ms), float(flow_lps)))
        self.overflow_sites = {site for site, row in limits.items() if int(row["is_overflow"])}
        self.left_to_model_sites = {site for site, row in limits.items() if int(row["is_left_to_model"])}
        self.acknowledged_keys = {
            (parse_name(site), int(epoch), sequence)
            for _, site, epoch, first, last in read_trace(directories, "acknowledgements", findings)
            for sequence in range(int(first), int(last) + 1)}
        self.missing_spans: dict[str, list[tuple[int, int]]] = defaultdict(list)
        for start_ms, end_ms, site in read_trace(directories, "missing_leases", findings):
            self.missing_spans[parse_name(site)].append((int(start_ms), int(end_ms)))

    def set_actuations(self, actuations: list[Actuation]) -> None:
        self.actuations = actuations
        self.asset_actuations = group_by(actuations, lambda actuation: actuation.asset)

    def set_leases(self, offers: list[LeaseChange], holdings: list[LeaseChange]) -> None:
        self.offers = offers
        self.holdings = holdings
        self.own_holdings = group_by(holdings, lambda holding: holding.branch)
        self.branches: dict[str, set[str]] = defaultdict(set)
        for holding in self.holdings:
            self.branches[holding.site].add(holding.branch)

    def get_command(self, actuation: Actuation) -> Record | None:
        return self.commands.get((actuation.site, actuation.epoch, actuation.sequence))

    def find_records(self, site: str, kind: str) -> list[Record]:
        return [record for record in self.site_records[site] if record.kind == kind]

    def find_releases(self, site: str, start_ms: float, end_ms: float) -> list[Release]:
        """Returns the minutes that lie wholly inside the interval."""
        return [release for release in self.releases[site] if start_ms + 60_000 <= release.time_ms <= end_ms]

    def has_lost_records(self, site: str) -> bool:
        return any(gap.reason == "lost" for gap in self.find_records(site, "gap"))

    def has_missing_leases(self, site: str, start_ms: float, end_ms: float) -> bool:
        return any(first_ms <= end_ms and start_ms <= last_ms
                   for first_ms, last_ms in self.missing_spans[site])

    def has_hardware_control(self, site: str, start_ms: int, end_ms: int) -> bool:
        """Returns whether the fail-safe drove an actuator of `site` in a minute touching the interval."""
        return any(release.reason == "hardware"
                   for release in self.releases[site][max(start_ms - 1, 0) // 60_000:end_ms // 60_000 + 1])
