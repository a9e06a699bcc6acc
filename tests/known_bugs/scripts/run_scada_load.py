"""Records what SCADA and /metrics report of two outfalls under faults, and checks it against the PLCs.

Usage: run_scada_load.py [--postgres] [--historians N] [--faults KIND,...]   Exits 1 if a rule is violated.
"""

import argparse
import random
import struct
import subprocess
import sys
import threading
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import Any

import clients_harness as harness
import run_clients_load

BROKER_PORT, GOOD_QUALITY, OUTFALL_SITES = 20030, 192, ("R2", "R6")
# The time that a change at a PLC may take to reach a client, in simulated seconds.
DISPLAY_LAG_S = 420


def parse_fields(data: bytes) -> Iterator[tuple[int, Any]]:
    """Yields each field of a protobuf message as its number and its integer or bytes."""
    offset = 0

    def read_varint() -> int:
        nonlocal offset
        value = shift = 0
        while True:
            value, offset, shift = value | (data[offset] & 127) << shift, offset + 1, shift + 7
            if data[offset - 1] < 128:
                return value

    while offset < len(data):
        number, wire_type = divmod(read_varint(), 8)
        if wire_type == 0:
            yield number, read_varint()
        else:
            size = read_varint() if wire_type == 2 else 8
            offset += size
            yield number, data[offset - size:offset]


class ScadaLoad(run_clients_load.Load):
    def __init__(self, deployment: Any, arguments: argparse.Namespace) -> None:
        super().__init__(deployment, arguments)
        self.metrics: dict[str, tuple[Any, int]] = {}
        self.true_totals: dict[str, list[tuple[float, int]]] = {name: [(0, 0)] for name in OUTFALL_SITES}
        self.check_counts: Counter[str] = Counter()
        self.violations: dict[str, list[Any]] = defaultdict(list)

    def check_rule(self, rule: str, is_correct: bool, detail: Any) -> None:
        self.check_counts[rule] += 1
        if not is_correct:
            self.violations[rule].append((round(self.deployment.read_clock_s()), detail))

    def run_weather(self) -> None:
        deployment, generator = self.deployment, random.Random(self.arguments.seed)
        switch_times_s = dict.fromkeys(OUTFALL_SITES, 100.0)
        while not self.wait_for_event(self.is_run_over, 2):
            for name in OUTFALL_SITES:
                plc, time_s = deployment.plcs[name], deployment.read_clock_s()
                if time_s > switch_times_s[name]:
                    switch_times_s[name] = time_s + generator.uniform(500, 1000)
                    is_spilling = getattr(plc, "is_spilling", False)
                    (deployment.stop_spill if is_spilling else deployment.start_spill)(name)
                index = plc.config["totaliser_names"].index(f"CSO_{name}")
                self.true_totals[name].append((time_s, plc.totals_ml[index]))

    def run_host(self, subscriber: Any) -> None:
        expected_sequence, online_devices = None, set[str]()
        for line in subscriber.stdout:
            topic, _, payload = line.strip().partition(" ")
            kind, device = topic.split("/")[2], "".join(topic.split("/")[4:])
            fields = list(parse_fields(bytes.fromhex(payload)))
            if kind in ("NBIRTH", "NDEATH"):
                self.metrics, expected_sequence, online_devices = {}, 0, set()
            if kind == "NDEATH":
                continue
            sequence = dict(fields)[3]
            self.check_rule("seq has no hole", sequence == expected_sequence, (topic, sequence))
            expected_sequence = (sequence + 1) % 256
            if kind in ("DDATA", "DDEATH"):
                self.check_rule("a dead device sends nothing", device in online_devices, topic)
            online_devices = (online_devices | {device}) - ({device} if kind == "DDEATH" else set())
            for metric in (dict(parse_fields(value)) for number, value in fields if number == 2):
                quality = dict(parse_fields(dict(parse_fields(metric[9]))[2]))[3]
                value = struct.unpack("<d", metric[13])[0] if 13 in metric else metric.get(14)
                self.metrics[f"{device}/{metric[1].decode()}"] = value, quality

    def check_outfall(self, name: str, last_volumes_m3: dict[str, float]) -> None:
        metrics, start_s = dict(self.metrics), self.deployment.read_clock_s() - DISPLAY_LAG_S
        totals_ml = [total_ml for time_s, total_ml in self.true_totals[name] if time_s >= start_s]
        if start_s < 0 or f"/Outfalls/CSO_{name}/Is Lower Bound" not in metrics:
            return
        is_spilling, quality = metrics[f"/Outfalls/CSO_{name}/Spilling"]
        has_risen = all(later > earlier for earlier, later in zip(totals_ml, totals_ml[5:]))
        if quality == GOOD_QUALITY and (has_risen or totals_ml[0] == totals_ml[-1]):
            self.check_rule("a good `Spilling` is right", bool(is_spilling) == has_risen,
                            (name, has_risen))
        volume_m3, quality = metrics[f"/Outfalls/CSO_{name}/Volume"]
        if quality == GOOD_QUALITY:
            detail = (name, volume_m3, totals_ml[0] / 1e6, totals_ml[-1] / 1e6)
            self.check_rule("`Volume` is at most true", volume_m3 <= totals_ml[-1] / 1e6 + 0.5, detail)
            self.check_rule("`Volume` does not fall", volume_m3 >= last_volumes_m3.get(name, 0), detail)
            last_volumes_m3[name] = volume_m3
            if not metrics[f"/Outfalls/CSO_{name}/Is Lower Bound"][0]:
                self.check_rule("an exact `Volume` is current", volume_m3 >= totals_ml[0] / 1e6, detail)

    def run_checks(self) -> None:
        last_values: dict[str, float] = {}
        while not self.wait_for_event(self.is_run_over, 10):
            for name in OUTFALL_SITES:
                self.check_outfall(name, last_values)
            for index in range(len(self.deployment.watches)):
                for line in self.deployment.list_series(index, "stormmesh_river_spill"):
                    key, text = f"{index} {line}".rsplit(" ", 1)
                    self.check_rule("a counter does not fall", float(text) >= last_values.get(key, 0),
                                    (key, last_values.get(key), text))
                    last_values[key] = float(text)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in (("seed", 1), ("minutes", 70), ("speed", 12), ("historians", 2), ("assets", 4),
                          ("radio-loss", 20), ("backhaul-loss", 3), ("server-faults", 1), ("interrupts", 0),
                          ("pause", 300)):
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--faults", default="")
    parser.add_argument("--postgres", action="store_true")
    arguments = parser.parse_args()
    harness.crews.enter_network_namespace()
    with harness.run_deployment(arguments.speed, historian_count=arguments.historians, accounts=(),
                                uses_postgres=arguments.postgres) as deployment:
        if arguments.postgres:
            deployment.share_stores()
        config_path = deployment.root / "scada.toml"
        config_path.write_text(f'brokers = ["mqtt://127.0.0.1:{BROKER_PORT}"]\ngroup = "Test"\n')
        deployment.add_program("broker", 0, None, "/usr/sbin/mosquitto", "-p", BROKER_PORT).start_process()
        deployment.sleep_seconds(20)
        subscriber = subprocess.Popen(["mosquitto_sub", "-h", "127.0.0.1", "-p", str(BROKER_PORT), "-t",
                                       "spBv1.0/#", "-F", "%t %x"], text=True, stdout=subprocess.PIPE)
        deployment.commands.add(subscriber)
        deployment.sleep_seconds(10)
        deployment.add_program("scada", 0, None, harness.crews.BIN / "stormmesh", "scada",
                               deployment.watches[0].disk, "--config", config_path).start_process()
        load = ScadaLoad(deployment, arguments)
        threading.Thread(target=load.run_host, args=(subscriber,), daemon=True).start()
        threading.Thread(target=load.run_checks, daemon=True).start()
        record = load.run_all()
    for event in record["events"]:
        if event["kind"] in ("fault", "clock"):
            print(*event.values())
    print("exited:", record["exited"])
    for rule, count in sorted(load.check_counts.items()):
        print(f"{len(load.violations[rule]):6} of {count:7}  {rule}: {load.violations[rule][::4][:12]}")
    sys.exit(int(any(load.violations.values())))


if __name__ == "__main__":
    main()
