"""The histories of all machines, with the hosts' traces and the final database."""

import csv
import json
import math
from collections import defaultdict
from collections.abc import Iterator
from operator import itemgetter
from pathlib import Path
from typing import Any

from clients import RECORD_QUERY, query_database
from machine import Event, read_sites

# In real time: from the start of an order's event until its process sends, and from its answer until its end.
PROCESS_START_S = 0.1

# Each is the name of a rule, whether it held in one case, and that case.
Verdicts = Iterator[tuple[str, object, object]]


class Recording:
    def __init__(self, scenario_path: Path, history_paths: list[Path]) -> None:
        """The run directory of the history NAME.jsonl is NAME."""
        self.sites = read_sites(scenario_path)
        self.directories = [path.with_suffix("") for path in history_paths]
        self.events = {event["event_id"]: {"end_s": math.inf} | event for path in history_paths
                       for event in map(json.loads, path.read_text().splitlines())}
        self.summary = json.loads(self._find_file("summary.json").read_text())
        self.rows, self.stored_orders, self.overflows, acknowledgements = query_database(
            self._find_file("historian.sqlite"), RECORD_QUERY, "SELECT author, order_id, state FROM orders",
            "SELECT asset, sum(volume_ml), min(volume_ml) FROM records WHERE kind = 'overflow' GROUP BY 1",
            "SELECT author, acknowledged_ms FROM orders WHERE acknowledged_ms")
        self.acknowledged_ms = dict(acknowledgements)
        self.speed = self.list_events("launcher")[0]["speed"]
        self.process_start_s = PROCESS_START_S * self.speed
        self.rows_by_key = {row[:3]: row for row in self.rows if row[3] != "gap"}

    def list_events(self, kind: str) -> list[Event]:
        return sorted((event for event in self.events.values() if event["kind"] == kind),
                      key=itemgetter("start_s"))

    def read_trace(self, name: str, key_column: str) -> dict[str, list[dict[str, Any]]]:
        """Returns the rows of trace/`name`.csv by `key_column`, in time order and with a `time_s`."""
        rows = []
        for directory in self.directories:
            with open(directory / "trace" / f"{name}.csv", newline="") as file:
                rows += list(csv.DictReader(file))
        groups = defaultdict(list)
        for row in sorted(rows, key=lambda row: int(row["time_ms"])):
            groups[row[key_column]].append(row | {"time_s": int(row["time_ms"]) / 1000})
        return groups

    def _find_file(self, name: str) -> Path:
        return next(directory / name for directory in self.directories if (directory / name).exists())


def get_record_key(actuation: dict[str, Any]) -> tuple[str, int, int]:
    return actuation["site"], int(actuation["epoch"]), int(actuation["sequence"])
