"""Checks the alarm actions, the listed overrides and the refusals in a record of run_clients_load.py.

Usage: check_alarm_record.py RECORD.json...   Exits 1 if a rule is violated.
"""

import json
import sys
from collections import Counter, defaultdict
from typing import Any

# The time that a confirmed action or a PLC's change may take to reach a page, in simulated seconds.
DISPLAY_LAG_S = 120
MAX_PRINTED_COUNT = 3


def make_key(occurrence: dict[str, Any]) -> tuple[str, int | None]:
    return occurrence["alarm"], occurrence["site"]


class Checker:
    def __init__(self, record: dict[str, Any]) -> None:
        self.check_counts: Counter[str] = Counter()
        self.violations: dict[str, list[Any]] = defaultdict(list)
        self.events: dict[str, list[dict[str, Any]]] = defaultdict(list)
        for event in record["events"]:
            self.events[event["kind"]].append(event)

    def check_rule(self, rule: str, is_correct: bool, detail: Any) -> None:
        self.check_counts[rule] += 1
        if not is_correct:
            self.violations[rule].append(detail)

    def check_action(self, action: dict[str, Any], page: dict[str, Any], rule_suffix: str) -> None:
        kind, occurrences = action["body"]["action"], action["body"]["occurrences"]
        detail = (action["time_s"], action["watch"], occurrences, page["time_s"], page["watch"])
        if kind == "acknowledge":
            self.check_rule(f"an acknowledgement shows {rule_suffix}", not any(
                alarm["state"] in ("unacknowledged", "returned") and
                all(occurrence in occurrences for occurrence in alarm["occurrences"])
                for alarm in page["alarms"]), detail)
            return
        shelved_keys = {make_key(occurrence) for alarm in page["alarms"] if alarm["state"] == "shelved"
                        for occurrence in alarm["occurrences"]}
        later_keys = {make_key(occurrence) for other in self.events["alarm_action"]
                      for occurrence in other["body"]["occurrences"]
                      if other["body"]["action"] != "acknowledge" and
                      action["time_s"] < other["time_s"] <= page["time_s"]}
        for key in set(map(make_key, occurrences)) - later_keys:
            self.check_rule(f"the last {kind} shows {rule_suffix}",
                            (key in shelved_keys) == (kind == "shelve"), detail)

    def check_alarms(self) -> None:
        for action in self.events["alarm_action"]:
            if action["status"] != 200:
                continue
            if action["phase"] == "running":
                self.check_action(action, action, "at once")
            for page in self.events["alarms"]:
                if page["phase"] == "running" and page["time_s"] > action["time_s"] + DISPLAY_LAG_S:
                    self.check_action(action, page, "later")

    def check_listed_overrides(self) -> None:
        held_times_s: dict[int, list[float]] = {}
        last_ids: dict[str, int] = {}
        for event in self.events["plc"]:
            if (last_id := last_ids.get(event["asset"], 0)) != event["override"]:
                held_times_s.setdefault(last_id, [0, 0])[1] = event["time_s"]
                held_times_s[event["override"]] = [event["time_s"], float("inf")]
                last_ids[event["asset"]] = event["override"]
        for page in self.events["state"]:
            for order in page["orders"] if page["phase"] == "running" else []:
                start_s, end_s = held_times_s.get(order["id"], (0, 0))
                if start_s + DISPLAY_LAG_S < page["time_s"] < end_s - 30:
                    self.check_rule("a held override is not listed as ended",
                                    "ended_s" not in order or "is_ending" in order,
                                    (page["time_s"], page["watch"], start_s, end_s, order))


def main() -> None:
    has_violation = False
    for path in sys.argv[1:]:
        with open(path) as file:
            checker = Checker(json.load(file))
        checker.check_alarms()
        checker.check_listed_overrides()
        print(f"== {path}", dict(Counter(action["status"] for action in checker.events["alarm_action"])))
        for rule, count in sorted(checker.check_counts.items()):
            print(f"{len(checker.violations[rule]):6} of {count:7}  {rule}")
            for detail in checker.violations[rule][:MAX_PRINTED_COUNT]:
                print(f"          {detail}")
        has_violation |= any(checker.violations.values())
    sys.exit(int(has_violation))


if __name__ == "__main__":
    main()
