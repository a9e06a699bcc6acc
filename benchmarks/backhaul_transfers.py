#!/usr/bin/env python3
"""Times the bulk transfers of the backhaul on real processes, in real time, through link_proxy.py.

  read     a historian with an empty disk reads the full replica of the only gateway
  write    it writes the window to that gateway's empty replica
  records  a historian with an empty disk copies its peer's records
  levels   it copies its peer's levels

Each time counts from the historian's start. A LINK is ROUND_TRIP_MS,LOSS_PERCENT[,RATE_KBIT_S[,QUEUE_MS]].
The queue's delay and overflow are what an order or a new record on the same link meets. Run it in a network
namespace of its own:

  unshare --net benchmarks/backhaul_transfers.py read write --links 20,10 300,10,1000
"""
import argparse
import contextlib
import csv
import itertools
import os
import re
import shutil
import sqlite3
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from link_proxy import HOST, PROXY_HOST, LinkConditions, LinkProxy
from long_history import DAY_S, GAUGE_LINE, ROOT, read_cpu_s, wait_until

HISTORIAN_PORTS = {"historian": 7400, "historian-2": 7399}
FIRST_SITE_PORT, FIRST_PLC_PORT = 7401, 18000
BLOCK_BYTES, REPLICA_BYTES = 512, 16 << 20
COUNT_RECORDS = ("SELECT total(row_count) + (SELECT count(*) FROM held_records WHERE epoch <= {0}) "
                 "FROM runs WHERE NOT is_gap AND epoch <= {0}")
PEER_TRANSFERS = ("records", "levels")
COUNT_LEVELS = "SELECT count(*) FROM level_rows"


class Benchmark(contextlib.ExitStack):
    """A deployment with one gateway. It runs that gateway, or a second historian if `has_peer`."""

    def __init__(self, arguments: argparse.Namespace, proxy: LinkProxy, has_peer: bool) -> None:
        super().__init__()
        self.arguments, self.proxy, self.has_peer = arguments, proxy, has_peer
        self.work = Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.directory = self.work / "deployment"
        self.scenario = self.work / "city/cells.toml"
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.programs: Path = arguments.build / "bin"

    def run_program(self, program: str, *words: object) -> None:
        subprocess.run([self.arguments.build / program, *map(str, words)], check=True, capture_output=True)

    def start_process(self, name: str, program: str, *words: object) -> None:
        with open(self.work / f"{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen([self.programs / program, *map(str, words)], stdout=log,
                                                    stderr=log)
        self.callback(self.stop_process, name)

    def stop_process(self, name: str) -> None:
        if process := self.processes.pop(name, None):
            process.kill()
            process.wait()

    def start_historian(self, name: str = "historian") -> None:
        self.start_process(name, "stormmesh-historian", "--config", self.directory / f"{name}.toml")

    def start_gateway(self, *options: object) -> None:
        self.start_process(self.gateway, "stormmesh-controller", "--config",
                           self.directory / "sites" / self.gateway / "controller.toml", *options)

    def query_value(self, statement: str, name: str = "historian") -> int:
        """Returns 0 while the store cannot be read."""
        uri = f"file:{self.work / name}.sqlite?mode=rw"
        with contextlib.suppress(sqlite3.OperationalError):
            with contextlib.closing(sqlite3.connect(uri, uri=True)) as store, store:
                return int((store.execute(statement).fetchone() or [0])[0] or 0)
        return 0

    def replace_store(self, name: str, source_path: Path | None) -> None:
        self.stop_process(name)
        for path in self.work.glob(f"{name}.sqlite*"):
            path.unlink()
        if source_path:
            shutil.copy(source_path, self.work / f"{name}.sqlite")

    def commission_city(self) -> None:
        self.run_program("bin/stormmesh", "generate", "--sites", self.arguments.sites, "--out",
                         self.scenario.parent)
        sites_path = self.scenario.parent / "sites.csv"
        with open(sites_path, newline="") as file:
            rows = list(csv.DictReader(file))
        gateway_index = [row["gateway"] for row in rows].index("true")
        with open(sites_path, "w", newline="") as file:
            writer = csv.DictWriter(file, rows[0])
            writer.writeheader()
            writer.writerows(row | {"gateway": str(row is rows[gateway_index]).lower()} for row in rows)
        self.run_program("bin/stormmesh", "run", self.scenario, "--out", self.work / "storm")
        self.run_program("bin/stormmesh", "check", self.scenario, "--write-sites", self.work / "sites.csv")
        with open(self.work / "sites.csv", newline="") as file:
            self.sites = list(csv.DictReader(file))
        self.gateway = self.sites[gateway_index]["node"]
        self.log_path = self.directory / "sites" / self.gateway / "state/log"
        lines = []
        for name, port in list(HISTORIAN_PORTS.items())[:1 + self.has_peer]:
            lines += [f"[{name.replace('-', '_')}]", f'address = "{HOST}:{port}"',
                      f'store = "{self.work / name}.sqlite"']
        for index, site in enumerate(self.sites):
            port = FIRST_SITE_PORT + (index - gateway_index) % len(self.sites)
            lines += [f"[sites.{site['node']}]", f'address = "{HOST}:{port}"',
                      f'modbus.tcp = "{HOST}:{FIRST_PLC_PORT + index}"']
            lines += [GAUGE_LINE] if site["rain_gauge"] else []
        (self.work / "field.toml").write_text("\n".join(lines) + "\n")
        self.run_program("bin/stormmesh", "commission", self.scenario, "--field", self.work / "field.toml",
                         "--out", self.directory)
        start_line = f"start_unix_s = {int(time.time()) - self.arguments.days * DAY_S}"
        for path in self.directory.rglob("*.toml"):
            text = re.sub(r"(?m)^start_unix_s = \d+", start_line, path.read_text())
            if path.stem in HISTORIAN_PORTS or path.parent.name == self.gateway:
                ports = "|".join(map(str, self.proxy.sockets))
                text = re.sub(rf'(\[\[links\]\]\nid = \d+\naddress = "){HOST}:({ports})"',
                              rf'\g<1>{PROXY_HOST}:\2"', text)
            path.write_text(text)

    def write_history(self, day_count: int) -> Path:
        self.run_program("tests/bin/history_benchmark", self.directory / "historian.toml",
                         self.work / "storm/historian.sqlite", day_count)
        self.last_epoch = self.query_value("SELECT max(epoch) FROM runs")
        self.record_count = self.query_value(COUNT_RECORDS.format(self.last_epoch))
        path = self.work / f"{day_count}-days.sqlite"
        self.query_value(f"VACUUM INTO '{path}'")
        self.replace_store("historian", None)
        return path

    def read_replica(self) -> bytes:
        with open(self.log_path, "rb") as file:
            file.seek(-REPLICA_BYTES, os.SEEK_END)
            return file.read()

    def count_blocks(self) -> int:
        replica = self.read_replica()
        return sum(not replica.startswith(bytes(32), start) for start in range(0, REPLICA_BYTES, BLOCK_BYTES))

    def has_replicas(self) -> bool:
        return self.query_value("SELECT count(*) FROM replicated_keys") == len(self.sites)

    def count_records(self) -> int:
        return self.query_value(COUNT_RECORDS.format(self.last_epoch))

    def prepare_replica(self) -> None:
        """A replica fills as its window moves, so the historian starts with ever longer histories."""
        paths = [self.write_history(self.arguments.days * part // 3) for part in (1, 2, 3)]
        self.history_path = paths[-1]
        self.start_process("plant", "stormmesh", "rehearse", self.directory, self.scenario,
                           "--duration-h", 24, "--out", self.work / "plant")
        wait_until(lambda: "has started" in (self.work / "plant.log").read_text())
        self.start_gateway("--last-epoch", self.last_epoch)
        for path in paths:
            self.replace_store("historian", path)
            self.start_historian()
            wait_until(self.has_replicas)
        self.full_block_count = self.count_blocks()
        self.replace_store("historian", None)
        self.start_historian()
        self.record_count = 0
        while self.record_count == 0 or self.record_count < self.count_records():
            self.record_count = self.count_records()
            time.sleep(10)
        self.stop_process("historian")
        self.full_replica = self.read_replica()

    def restart_gateway(self, replica: bytes) -> None:
        self.stop_process(self.gateway)
        with open(self.log_path, "r+b") as file:
            file.seek(-REPLICA_BYTES, os.SEEK_END)
            file.write(replica)
        self.start_gateway()
        time.sleep(10)

    def prepare_transfer(self, transfer: str) -> tuple[Callable[[], int], int, str]:
        """Returns a function that counts what has been transferred, its final value, and its unit."""
        self.replace_store("historian", self.history_path if transfer in ("write", "levels") else None)
        if transfer == "read":
            self.restart_gateway(self.full_replica)
            return self.count_records, self.record_count, f"records of {self.full_block_count} blocks"
        if transfer == "write":
            self.restart_gateway(bytes(REPLICA_BYTES))
            return self.count_blocks, self.window_block_count, "blocks"
        self.replace_store("historian-2", self.history_path)
        for table in ("level_rows", "status_history"):
            self.query_value(f"DELETE FROM {table}", "historian" if transfer == "levels" else "historian-2")
        self.start_historian("historian-2")
        wait_until(lambda: self.query_value("SELECT time_ms FROM heartbeat", "historian-2"))
        if transfer == "records":
            return self.count_records, self.record_count, "records"
        return lambda: self.query_value(COUNT_LEVELS), self.query_value(COUNT_LEVELS, "historian-2"), "levels"

    def prepare_deployment(self) -> None:
        self.proxy.set_conditions(LinkConditions())
        self.commission_city()
        if self.has_peer:
            self.history_path = self.write_history(self.arguments.days)
            return
        self.prepare_replica()
        self.window_block_count = 0
        self.prepare_transfer("write")
        self.start_historian()
        wait_until(self.has_replicas)
        # The few blocks of new records differ between runs.
        self.window_block_count = self.count_blocks() - 8

    def measure_transfer(self, transfer: str, link: str, programs: Path) -> None:
        self.programs = programs
        count_items, expected_count, unit = self.prepare_transfer(transfer)
        self.proxy.set_conditions(LinkConditions(*map(float, link.split(","))))
        other_end = self.processes["historian-2" if self.has_peer else self.gateway]
        start_s, other_start_cpu_s = time.monotonic(), read_cpu_s(other_end)
        self.start_historian()
        deadline_s = start_s + self.arguments.timeout_s
        while (count := count_items()) < expected_count and time.monotonic() < deadline_s:
            time.sleep(0.25)
        elapsed_s, counters = time.monotonic() - start_s, self.proxy.counters
        delays_s = sorted(counters.queue_delays_s)
        median_ms, p99_ms = (1000 * delays_s[int(fraction * len(delays_s))] for fraction in (0.5, 0.99))
        print(f"| {transfer} | {link} | {programs} | {count:,} of {expected_count:,} {unit} | "
              f"{elapsed_s:.1f} | {count / elapsed_s:,.0f} | {counters.byte_count / 1e6:.1f} | "
              f"{read_cpu_s(self.processes['historian']):.1f}, "
              f"{read_cpu_s(other_end) - other_start_cpu_s:.1f} | {median_ms:.0f}, {p99_ms:.0f} | "
              f"{counters.overflow_count / (counters.overflow_count + len(delays_s)):.1%} |", flush=True)
        self.stop_process("historian")
        self.proxy.set_conditions(LinkConditions())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("transfers", nargs="+", choices=("read", "write", *PEER_TRANSFERS))
    parser.add_argument("--links", nargs="+", metavar="LINK", default=["0,0", "20,10", "300,10"])
    parser.add_argument("--build", type=Path, default=ROOT / "build", help="prepares the deployment")
    parser.add_argument("--programs", type=Path, nargs="+", help="the bin directories to time alternately")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--timeout-s", type=float, default=300, help="a transfer is reported unfinished then")
    parser.add_argument("--sites", type=int, default=30)
    parser.add_argument("--days", type=int, default=900, help="of history")
    arguments = parser.parse_args()
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    proxy = LinkProxy([*HISTORIAN_PORTS.values(), FIRST_SITE_PORT])
    print("| transfer | link | programs | done | s | per s | MB sent | CPU s: historian, other end | "
          "queue ms: median, p99 | overflow |")
    print("| --- | --- | --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |")
    for has_peer, transfers in itertools.groupby(arguments.transfers, PEER_TRANSFERS.__contains__):
        with Benchmark(arguments, proxy, has_peer) as benchmark:
            benchmark.prepare_deployment()
            for transfer, link, _, programs in itertools.product(
                    transfers, arguments.links, range(arguments.repeats),
                    arguments.programs or [arguments.build / "bin"]):
                benchmark.measure_transfer(transfer, link, programs)


if __name__ == "__main__":
    main()
