"""What clients sent and got back during a run, as one JSON object on each line."""

import contextlib
import json
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

Event = dict[str, Any]


class History:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.lock = threading.Lock()

    @contextlib.contextmanager
    def record_event(self, kind: str, **fields: Any) -> Iterator[Event]:
        """Appends the yielded event unless the block raises. `start_s` and `end_s` are monotonic times."""
        event = {"kind": kind, "start_s": time.monotonic(), **fields}
        yield event
        event["end_s"] = time.monotonic()
        with self.lock, open(self.path, "a") as file:
            print(json.dumps(event), file=file)

    def read_events(self, kind: str) -> list[Event]:
        events = map(json.loads, self.path.read_text().splitlines())
        return [event for event in events if event["kind"] == kind]
