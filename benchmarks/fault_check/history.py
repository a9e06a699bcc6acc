"""The history of a run: one JSON object a line, with times in ms on the deployment's calendar."""

import json
import threading
import time
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import Any

Event = dict[str, Any]
MINUTE_MS = 60_000


class Clock:
    def __init__(self, start_unix_s: int, speed: float) -> None:
        self.start_unix_s = start_unix_s
        self.speed = speed

    def read_ms(self) -> int:
        return int((time.time() - self.start_unix_s) * self.speed * 1000)

    def convert_to_real_s(self, duration_ms: float) -> float:
        return duration_ms / 1000 / self.speed

    def sleep_until(self, time_ms: float) -> None:
        time.sleep(max(0, self.convert_to_real_s(time_ms - self.read_ms())))


class HistoryWriter:
    def __init__(self, path: Path, clock: Clock, host: str) -> None:
        self.path = path
        self.host = host
        self.clock = clock
        self.lock = threading.Lock()

    def append_event(self, kind: str, **fields: Any) -> Event:
        """`time_ms` is now, which for a request is the time of its response."""
        with self.lock, open(self.path, "a") as file:
            event = {"kind": kind, "time_ms": self.clock.read_ms(), "host": self.host, **fields}
            file.write(json.dumps(event) + "\n")
        return event

    def end_torn_line(self) -> None:
        with open(self.path, "a") as file:
            file.write(" \n")


def read_history(paths: Iterable[Path]) -> dict[str, list[Event]]:
    """Returns the events by kind, in order of time."""
    events = defaultdict(list)
    for path in paths:
        with open(path) as file:
            # A power loss can cut a line short, and the next start ends that line with a space.
            for event in (json.loads(line) for line in file if line.endswith("}\n")):
                events[event["kind"]].append(event)
    for same_events in events.values():
        same_events.sort(key=lambda event: int(event["time_ms"]))
    return events
