"""The history of a run: one JSON object a line, with times in ms on the deployment's calendar."""

import json
import threading
import time
from collections import defaultdict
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
    def __init__(self, path: Path, clock: Clock) -> None:
        self.path = path
        self.clock = clock
        self.lock = threading.Lock()

    def append_event(self, kind: str, **fields: Any) -> Event:
        """`time_ms` is now, which for a request is the time of its response."""
        with self.lock, open(self.path, "a") as file:
            event = {"kind": kind, "time_ms": self.clock.read_ms(), **fields}
            file.write(json.dumps(event) + "\n")
        return event


def read_history(path: Path) -> dict[str, list[Event]]:
    """Returns the events by kind, in order of time."""
    events = defaultdict(list)
    with open(path) as file:
        for event in map(json.loads, file):
            events[event["kind"]].append(event)
    return events
