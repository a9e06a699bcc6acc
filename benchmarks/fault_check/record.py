"""Reads everything that a run has left. Times are in ms on the deployment's calendar."""

import csv
import json
import struct
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from typing import NamedTuple

from findings import Findings
from run_files import LeaseChange, Run
from scenario import Scenario

from .history import Event, read_history
from .layout import read_settings

# Each period of a rehearsal's plant starts this long before the controllers read their PLCs.
PLANT_LEAD_MS = 1500
NO_PARENT = "65535"
Key = tuple[str, int, int]


class Row(NamedTuple):
    """A row of the view `records`. The first six fields never change."""

    key: Key
    time_ms: int
    kind: str
    asset: str
    value: float | None
    details: tuple[str, str]  # `reason` and `total_ml`.
    gap_last_sequence: int | None
    volume_ml: int
    is_lower_bound: bool
    is_provisional: bool

    def get_content(self) -> tuple[object, ...]:
        return self[:6]

    def is_final(self) -> bool:
        return self.kind != "gap" and not self.is_provisional


@cache
def parse_row(line: str) -> Row:
    (site, epoch, sequence, time_ms, kind, asset, value, reason, total_ml, last_sequence, volume_ml,
     is_lower_bound, is_provisional) = next(csv.reader([line]))
    # The two databases print a float32 with different numbers of digits.
    number = struct.unpack("f", struct.pack("f", float(value)))[0] if value else None
    return Row((site, int(epoch), int(sequence)), int(time_ms), kind, asset, number, (reason, total_ml),
               int(last_sequence) if last_sequence else None, int(volume_ml or 0), is_lower_bound == "1",
               is_provisional == "1")


@dataclass
class Record:
    events: dict[str, list[Event]]
    stores: dict[str, dict[Key, Row]]  # The last snapshot of each historian's store.
    scenario: Scenario
    run: Run  # Its times count from `origin_ms`.
    origin_ms: int

    def get_site_names(self) -> list[str]:
        return list(self.events["storm"][0]["sites"])

    def get_speed(self) -> float:
        return float(self.events["storm"][0]["speed"])

    def find_last_start_ms(self, machine: str, time_ms: int) -> int:
        return max((event["time_ms"] for event in self.events["start"]
                    if event["machine"] == machine and event["time_ms"] <= time_ms), default=0)

    def list_disk_losses_ms(self, machine: str) -> list[int]:
        return [event["time_ms"] for event in self.events["stop"]
                if event["machine"] == machine and event["action"] in ("erase", "roll_back")]


def apply_snapshot(rows: dict[Key, Row], snapshot: Event) -> None:
    for line in snapshot["removed"]:
        rows.pop(parse_row(line).key, None)
    rows.update((row.key, row) for row in map(parse_row, snapshot["added"]))


def read_leases(paths: Iterable[Path], names: list[str], origin_ms: int) -> list[LeaseChange]:
    rows = [row for path in paths for row in csv.DictReader(path.read_text().splitlines())
            if row["flow_mlps"] and row["parent"] != NO_PARENT]
    return sorted((LeaseChange(int(row["time_ms"]) - origin_ms, names[int(row["parent"] or row["site"])],
                               names[int(row["site"])] if row["parent"] else "", int(row["flow_mlps"]) / 1000)
                   for row in rows), key=lambda change: change.time_ms)


def read_record(directory: Path, duration_ms: int) -> Record:
    events = read_history(directory.glob("hosts/*/history.jsonl"))
    if missing_hosts := set(read_settings(directory).list_hosts()) - {
            event["host"] for event in events["datagrams"]}:
        raise ValueError(f"{directory}/hosts lacks the complete history of {sorted(missing_hosts)}")
    stores: dict[str, dict[Key, Row]] = defaultdict(dict)
    for snapshot in events["store"]:
        apply_snapshot(stores[snapshot["machine"]], snapshot)
    origin_ms = json.loads((directory / "plant/summary.json").read_text())["start_ms"] - PLANT_LEAD_MS
    run = Run([directory / "plant"], Findings(), origin_ms, duration_ms)
    leases = read_leases(directory.glob("hosts/*/leases.csv"), events["storm"][0]["sites"], origin_ms)
    run.set_leases([change for change in leases if not change.branch],
                   [change for change in leases if change.branch])
    return Record(events, stores, Scenario(directory / "city/storm.toml"), run, origin_ms)
