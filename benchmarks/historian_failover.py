#!/usr/bin/env python3
"""Rehearses a storm on real controller processes and two historians, on this machine's loopback.

Viewers poll one `stormmesh watch`, and clients lock and release actuators, most often a few popular ones. The
first historian is destroyed with its disk and replaced, then paused, and then cut off. The script prints a
Markdown table, and exits 1 if an order or a record is lost or a lockout is over 30 s later than usual.
"""
import argparse
import contextlib
import os
import random
import re
import resource
import signal
import sqlite3
import statistics
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import urllib.request
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
# Process ids have 22 bits, so no other run has this address.
HOST = ".".join(map(str, (0x7F800000 + os.getpid()).to_bytes(4, "big")))
STEMS = ("historian", "historian-2")
FIRST_PORT, FIRST_PLC_PORT = 7400, 12000
PEAK_MIN = 5
MAX_EXTRA_DELAY_S = 30
# The keys of each link but those of operators and of `apply`.
LINK_KEYS = re.compile(r"(\[\[links\]\]\nid = (?!6553[89]\n)\d+\n(?:address.*\n)?)key.*\nalternate_key.*\n")
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


@dataclass
class Phase:
    """Times are simulated, except for those of the viewers."""
    name: str
    lockouts: list[tuple[int, float]] = field(default_factory=list)  # Its id, and when it was given.
    failed_commands: list[str] = field(default_factory=list)
    response_times_s: list[float] = field(default_factory=list)
    stale_response_count: int = 0


class Rehearsal:
    def __init__(self, directory: Path, arguments: argparse.Namespace) -> None:
        self.directory = directory
        self.arguments = arguments
        self.deployment = directory / "deployment"
        self.scenario = directory / "city/scenario.toml"
        self.processes: dict[str, subprocess.Popen[str]] = {}
        self.phases = [Phase("start")]
        self.has_ended = threading.Event()
        self.busy_assets: set[str] = set()
        self.acknowledged_order_ids: set[int] = set()
        self.lock = threading.Lock()

    def run_command(self, *words: object, check: bool = True) -> subprocess.CompletedProcess[str]:
        result = subprocess.run([self.arguments.program, *map(str, words)], text=True, capture_output=True)
        if check and result.returncode != 0:
            raise RuntimeError(result.stderr)
        return result

    def start_process(self, name: str, words: list[object], **options: Any) -> None:
        with open(self.directory / f"{name.split(':')[0]}.log", "a") as log:
            self.processes[name] = subprocess.Popen(list(map(str, words)), stderr=log, text=True, **options)

    def start_historian(self, stem: str) -> None:
        self.start_process(stem, [f"{self.arguments.program}-historian", "--config",
                                  self.directory / stem / "historian.toml"])

    def install_historian(self, stem: str, text: str) -> None:
        (self.directory / stem).mkdir(exist_ok=True)
        (self.directory / stem / "historian.toml").write_text(text)

    def skip_to_peak(self) -> None:
        """Cuts off the start of the rain, so that its peak comes with the first fault."""
        path = self.scenario.parent / "rain/cells.csv"
        header, *rows = (line.split(",") for line in path.read_text().splitlines())
        start_min = int(max(rows, key=lambda row: sum(map(float, row[1:])))[0]) - PEAK_MIN
        rows = [[str(int(row[0]) - start_min), *row[1:]] for row in rows if int(row[0]) >= start_min]
        path.write_text("".join(",".join(row) + "\n" for row in [header, *rows]))

    def commission(self) -> None:
        self.run_command("generate", "--sites", self.arguments.sites, "--seed", self.arguments.seed, "--out",
                         self.scenario.parent)
        self.skip_to_peak()
        text = "".join(f'[{stem.replace("-", "_")}]\naddress = "{HOST}:{FIRST_PORT - index}"\n'
                       f'store = "{self.get_store_path(stem)}"\n' for index, stem in enumerate(STEMS))
        rows = (self.scenario.parent / "sites.csv").read_text().splitlines()[1:]
        for index, row in enumerate(rows):
            name = row.split(",")[0]
            text += (f'[sites."{name}"]\naddress = "{HOST}:{FIRST_PORT + 1 + index}"\n'
                     f'modbus.tcp = "{HOST}:{FIRST_PLC_PORT + index}"\n')
        (self.directory / "field.toml").write_text(text)
        self.run_command("commission", self.scenario, "--field", self.directory / "field.toml", "--out",
                         self.deployment, "--speed", self.arguments.speed)
        self.start_unix_s = tomllib.loads((self.deployment / "deployment.toml").read_text())["calendar"][
            "start_unix_s"]
        sites = tomllib.loads((self.deployment / "historian.toml").read_text())["sites"]
        self.assets = [name for site in sites for name in site["catalogue"]["actuators"]]
        random.Random(self.arguments.seed).shuffle(self.assets)

    def start_programs(self) -> None:
        self.start_process("plant", [self.arguments.program, "rehearse", self.deployment, self.scenario,
                                     "--duration-h", 6, "--out", self.directory / "plant"])
        self.wait_until(lambda: "has started" in (self.directory / "plant.log").read_text())
        self.storm_start_s = self.read_time_s()
        for stem in STEMS:
            self.install_historian(stem, (self.deployment / f"{stem}.toml").read_text())
            self.start_historian(stem)
        for path in self.deployment.glob("sites/*/controller.toml"):
            self.start_process(f"sites:{path.parent.name}",
                               [f"{self.arguments.program}-controller", "--config", path, "--last-epoch", 0])
        self.start_process("watch", [self.arguments.program, "watch", self.deployment, "--port", 0],
                           stdout=subprocess.PIPE)
        output = self.processes["watch"].stdout
        assert output is not None
        self.state_url = output.readline().split()[-1].rstrip("/") + "/api/state"

    def read_time_s(self) -> float:
        return float((time.time() - self.start_unix_s) * self.arguments.speed)

    def wait_until(self, condition: Callable[[], object]) -> None:
        deadline = time.monotonic() + 900
        while not condition():
            if time.monotonic() > deadline or self.processes["plant"].poll() is not None:
                raise RuntimeError(f"timeout in the phase '{self.phases[-1].name}'")
            time.sleep(0.2)

    def get_store_path(self, stem: str) -> Path:
        return self.directory / stem / "historian.sqlite"

    def query_store(self, stem: str, statement: str) -> list[Any]:
        """Empty until the historian has created its store."""
        with contextlib.suppress(sqlite3.OperationalError):
            uri = f"file:{self.get_store_path(stem)}?mode=ro"
            with contextlib.closing(sqlite3.connect(uri, uri=True, timeout=30)) as database:
                return database.execute(statement).fetchall()
        return []

    def read_records(self, stem: str) -> set[Any]:
        return set(self.query_store(stem, "SELECT site, epoch, sequence, kind FROM records "
                                          "WHERE kind != 'gap' AND NOT is_provisional"))

    def is_complete(self, stem: str) -> bool:
        return self.query_store(stem, "SELECT is_catching_up, (SELECT count(*) FROM lacking_sites) "
                                      "FROM heartbeat") == [(0, 0)]

    def run_viewer(self) -> None:
        while not self.has_ended.wait(random.uniform(1, 3)):
            phase, start = self.phases[-1], time.monotonic()
            with OPENER.open(self.state_url, timeout=60) as response:
                body = response.read()
            phase.response_times_s.append(time.monotonic() - start)
            phase.stale_response_count += not re.search(rb'"phase": ?"running"', body)

    def send_order(self, action: str, asset: str, author: str) -> None:
        phase, given_s = self.phases[-1], self.read_time_s()
        result = self.run_command(action, self.deployment, asset, "--by", author, "--wait-s",
                                  600 / self.arguments.speed, check=False)
        if match := re.match(r"order (\d+): .*: acknowledged", result.stdout):
            self.acknowledged_order_ids.add(int(match[1]))
            if action == "lockout":
                phase.lockouts.append((int(match[1]), given_s))
        else:
            phase.failed_commands.append(f"{action} {asset}: {result.stdout}{result.stderr}".strip())

    def run_client(self, index: int) -> None:
        """An actuator's share of the orders is the inverse of its rank, and it has one crew at a time."""
        generator = random.Random(index)
        weights = [1 / rank for rank in range(1, len(self.assets) + 1)]
        while not self.has_ended.wait(generator.uniform(0, 20) / self.arguments.speed):
            asset = generator.choices(self.assets, weights)[0]
            with self.lock:
                if asset in self.busy_assets:
                    continue
                self.busy_assets.add(asset)
            for action in ("lockout", "release"):
                self.send_order(action, asset, f"crew {index}")
            self.busy_assets.remove(asset)

    def run_phase(self, name: str) -> None:
        print(f"{(self.read_time_s() - self.storm_start_s) / 60:.0f} min: {name}", file=sys.stderr)
        self.phases.append(Phase(name))
        time.sleep(self.arguments.phase_s / self.arguments.speed)

    def wait_for_recovery(self, records: set[Any]) -> float:
        """Returns the time until the first historian calls everything complete, which it must then be."""
        self.phases.append(Phase(f"return after: {self.phases[-1].name}"))
        start_s = self.read_time_s()
        time.sleep(30 / self.arguments.speed)
        self.wait_until(lambda: self.is_complete(STEMS[0]))
        duration_s = self.read_time_s() - start_s
        stored = set(self.query_store(STEMS[0], "SELECT site, epoch, sequence, kind FROM records"))
        if not records <= stored:
            raise RuntimeError(f"the first historian is complete without {len(records - stored)} records")
        return duration_s

    def inject_faults(self) -> list[float]:
        self.run_phase("no fault")
        records = self.read_records(STEMS[0])
        self.processes[STEMS[0]].kill()
        self.processes[STEMS[0]].wait()
        for path in self.get_store_path(STEMS[0]).parent.glob("historian.sqlite*"):
            path.unlink()
        self.run_phase("destroyed")
        if lost_records := records - self.read_records(STEMS[1]):
            raise RuntimeError(f"the second historian lacks {len(lost_records)} acknowledged records")
        records = self.read_records(STEMS[1])
        self.start_historian(STEMS[0])
        recovery_times_s = [self.wait_for_recovery(records)]

        self.processes[STEMS[0]].send_signal(signal.SIGSTOP)
        self.run_phase("paused")
        records = self.read_records(STEMS[1])
        self.processes[STEMS[0]].send_signal(signal.SIGCONT)
        recovery_times_s.append(self.wait_for_recovery(records))

        # Without its links to the sites and to its peer it still answers operators, which is the worst case.
        text = (self.deployment / "historian.toml").read_text()
        self.install_historian(STEMS[0], LINK_KEYS.sub(rf'\1key = "{0:064}"\nalternate_key = "{0:064}"\n',
                                                       text))
        self.processes[STEMS[0]].send_signal(signal.SIGHUP)
        self.run_phase("cut off")
        records = self.read_records(STEMS[1])
        self.install_historian(STEMS[0], text)
        self.processes[STEMS[0]].send_signal(signal.SIGHUP)
        return [*recovery_times_s, self.wait_for_recovery(records)]

    def run(self) -> bool:
        self.commission()
        self.start_programs()
        self.wait_until(lambda: all(map(self.is_complete, STEMS)))
        threads = [threading.Thread(target=self.run_viewer) for _ in range(self.arguments.viewers)]
        threads += [threading.Thread(target=self.run_client, args=(index,))
                    for index in range(self.arguments.clients)]
        for thread in threads:
            thread.start()
        try:
            recovery_times_s = self.inject_faults()
        finally:
            self.has_ended.set()
            for thread in threads:
                thread.join()
        time.sleep(30 / self.arguments.speed)
        print(f"Complete again after {', '.join(f'{time_s:.0f}' for time_s in recovery_times_s)} s.")
        return self.report_results()

    def report_results(self) -> bool:
        orders = [dict(self.query_store(stem, "SELECT order_id, acknowledged_ms FROM orders "
                                              "WHERE acknowledged_ms IS NOT NULL")) for stem in STEMS]
        lost_count = sum(len(self.acknowledged_order_ids - set(stored)) for stored in orders)
        print(f"{len(self.acknowledged_order_ids)} acknowledged orders; {lost_count} are not in a store.\n")
        print("| phase | lockouts | latched, median s | worst s | failed commands | pages | not `running` "
              "| page p99, ms |\n| --- |" + " ---: |" * 7)
        worst_delays_s = []
        for phase in self.phases[1:]:
            delays_s = [orders[1][order_id] / 1000 - given_s for order_id, given_s in phase.lockouts] or [0]
            worst_delays_s.append(max(delays_s))
            times_s = sorted(phase.response_times_s) or [0]
            print(f"| {phase.name} | {len(phase.lockouts)} | {statistics.median(delays_s):.0f} "
                  f"| {max(delays_s):.0f} | {len(phase.failed_commands)} | {len(phase.response_times_s)} "
                  f"| {phase.stale_response_count} | {1000 * times_s[len(times_s) * 99 // 100]:.0f} |")
        failures = [line for phase in self.phases for line in phase.failed_commands]
        print(*failures, sep="\n")
        is_late = max(worst_delays_s) > worst_delays_s[0] + MAX_EXTRA_DELAY_S
        return lost_count == 0 and not failures and not is_late

    def close(self) -> None:
        for process in self.processes.values():
            process.kill()
        for process in self.processes.values():
            process.wait()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default=str(ROOT / "build/bin/stormmesh"))
    parser.add_argument("--sites", type=int, default=2400)
    parser.add_argument("--seed", type=int, default=3)
    parser.add_argument("--speed", type=float, default=1,
                        help="A client's timeouts are in real time, so a higher speed overstates the delays")
    parser.add_argument("--viewers", type=int, default=50)
    parser.add_argument("--clients", type=int, default=8)
    parser.add_argument("--phase-s", type=float, default=180, help="Simulated")
    arguments = parser.parse_args()
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    with tempfile.TemporaryDirectory() as directory:
        with contextlib.closing(Rehearsal(Path(directory), arguments)) as rehearsal:
            return 0 if rehearsal.run() else 1


if __name__ == "__main__":
    sys.exit(main())
