#!/usr/bin/env python3
"""Times a deployment of Lindmere's 2,400 sites whose SQLite store holds years of history.

`history_benchmark` writes the history: the storm `cells` every third day, 100 orders a day, and a restart of
every site each month. Five years need 7 GB under --work, and four times that for the backups. The controllers
and `rehearse` then run in real time on one loopback address. A second run with the same --work reuses the
store.
"""
import argparse
import contextlib
import csv
import http.client
import os
import re
import resource
import sqlite3
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta, timezone
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
LINDMERE = ROOT / "examples/lindmere"
HISTORIAN_PORT, FIRST_SITE_PORT, FIRST_PLC_PORT, WATCH_PORT = 20000, 20001, 24000, 29900
GAUGE_LINE = 'modbus.rain_gauge = { counter = { address = 30, table = "input" }, tip_mm = 0.2 }'
DAY_S = 86_400
VIEWER_COUNT = 50


def measure_seconds(action: Callable[[], object]) -> float:
    start_s = time.monotonic()
    action()
    return time.monotonic() - start_s


def read_cpu_s(process: "subprocess.Popen[bytes]") -> float:
    user_ticks, kernel_ticks = Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()[11:13]
    return (int(user_ticks) + int(kernel_ticks)) / os.sysconf("SC_CLK_TCK")


def print_result(text: str, cpu_s: float) -> None:
    print(f"{text}; CPU {cpu_s:.2f} s; load average {os.getloadavg()[0]:.0f}", flush=True)


def wait_until(predicate: Callable[[], object], timeout_s: float = 600) -> None:
    deadline_s = time.monotonic() + timeout_s
    while time.monotonic() < deadline_s:
        with contextlib.suppress(sqlite3.DatabaseError, ConnectionError):
            if predicate():
                return
        time.sleep(0.02)
    raise TimeoutError(f"{predicate} is false after timeout_s={timeout_s}")


class Benchmark(contextlib.ExitStack):
    def __init__(self, arguments: argparse.Namespace) -> None:
        super().__init__()
        self.arguments = arguments
        self.work: Path = arguments.work.resolve()
        self.directory = self.work / "deployment"
        self.store_path = self.directory / "historian.sqlite"
        with open(LINDMERE / "sites.csv", newline="") as file:
            self.sites = list(csv.DictReader(file))

    def run_program(self, *arguments: object) -> None:
        with open(self.work / "stormmesh.log", "a") as log:
            subprocess.run([self.arguments.build / "bin/stormmesh", *map(str, arguments)], check=True,
                           stdout=log, stderr=log)

    def start_program(self, program: str, *arguments: object) -> "subprocess.Popen[bytes]":
        with open(self.work / f"{program}.log", "a") as log:
            process = subprocess.Popen([self.arguments.build / "bin" / program, *map(str, arguments)],
                                       stdout=log, stderr=log)
        self.callback(process.wait)
        self.callback(process.kill)
        return process

    def query_value(self, statement: str) -> Any:
        with contextlib.closing(sqlite3.connect(f"file:{self.store_path}?mode=ro", uri=True)) as store:
            return store.execute(statement).fetchone()[0]

    def read_heartbeat_ms(self) -> int:
        return int(self.query_value("SELECT time_ms FROM heartbeat"))

    def write_history(self) -> None:
        host, day_count = self.arguments.host, self.arguments.days
        self.work.mkdir(parents=True, exist_ok=True)
        scenario, storm_store_path = LINDMERE / "cells.toml", self.work / "storm/historian.sqlite"
        self.run_program("run", scenario, "--threads", 2, "--out", storm_store_path.parent)
        with contextlib.closing(sqlite3.connect(storm_store_path)) as store:
            gauge_sites = {site for site, in store.execute("SELECT DISTINCT site FROM rain")}
        lines = ["[historian]", f'address = "{host}:{HISTORIAN_PORT}"']
        for index, site in enumerate(self.sites):
            lines += [f"[sites.{site['node']}]", f'address = "{host}:{FIRST_SITE_PORT + index}"',
                      f'modbus.tcp = "{host}:{FIRST_PLC_PORT + index}"']
            lines += [GAUGE_LINE] if site["node"] in gauge_sites else []
        (self.work / "field.toml").write_text("\n".join(lines) + "\n")
        self.run_program("commission", scenario, "--field", self.work / "field.toml", "--out", self.directory)
        start_line = f"start_unix_s = {int(time.time()) - day_count * DAY_S}"
        for path in self.directory.rglob("*.toml"):
            path.write_text(re.sub(r"^start_unix_s = \d+", start_line, path.read_text(), flags=re.MULTILINE))
        subprocess.run([self.arguments.build / "tests/bin/history_benchmark",
                        self.directory / "historian.toml", storm_store_path, str(day_count)], check=True)

    def measure_pause_s(self, action: Callable[[], object]) -> float:
        """Returns the longest time between two commits while `action` runs."""
        is_done = threading.Event()

        def observe_commits() -> float:
            max_pause_s = 0.0
            while not is_done.is_set():
                heartbeat_ms = self.read_heartbeat_ms()
                max_pause_s = max(max_pause_s, measure_seconds(
                    lambda: wait_until(lambda: self.read_heartbeat_ms() != heartbeat_ms)))
            return max_pause_s

        with ThreadPoolExecutor() as executor:
            pause = executor.submit(observe_commits)
            try:
                action()
            finally:
                is_done.set()
            return pause.result()

    def start_historian(self) -> "subprocess.Popen[bytes]":
        heartbeat_ms = self.read_heartbeat_ms()
        process = self.start_program("stormmesh-historian", "--config", self.directory / "historian.toml")
        start_s = measure_seconds(lambda: wait_until(lambda: self.read_heartbeat_ms() != heartbeat_ms))
        print_result(f"start, to the first commit: {start_s:.2f} s", read_cpu_s(process))
        return process

    def start_sites(self) -> None:
        (self.work / "stormmesh.log").write_text("")
        self.start_program("stormmesh", "rehearse", self.directory, LINDMERE / "cells.toml", "--out",
                           self.work / f"rehearsal-{int(time.time())}")
        wait_until(lambda: "has started" in (self.work / "stormmesh.log").read_text())
        last_epoch = self.query_value("SELECT max(epoch) FROM runs")
        for site in self.sites:
            self.start_program("stormmesh-controller", "--last-epoch", last_epoch, "--config",
                               self.directory / "sites" / site["node"] / "controller.toml")
        wait_until(lambda: self.query_value("SELECT count(*) FROM lacking_sites") < 10)

    def fetch_path(self, path: str) -> bytes:
        with contextlib.closing(http.client.HTTPConnection(self.arguments.host, WATCH_PORT)) as connection:
            connection.request("GET", path)
            return connection.getresponse().read()

    def measure_dashboard(self) -> None:
        def poll_state(viewer_index: int) -> list[float]:
            time.sleep(viewer_index / VIEWER_COUNT)
            latencies_s = []
            for _ in range(60):
                latencies_s.append(measure_seconds(lambda: self.fetch_path("/api/state")))
                time.sleep(1)
            return latencies_s

        watch = self.start_program("stormmesh", "watch", self.directory, "--bind", self.arguments.host,
                                   "--port", WATCH_PORT)
        wait_until(lambda: self.fetch_path("/api/state"))
        start_cpu_s = read_cpu_s(watch)
        with ThreadPoolExecutor(VIEWER_COUNT) as executor:
            latencies_s = sorted(sum(executor.map(poll_state, range(VIEWER_COUNT)), []))
        median_ms, p99_ms, max_ms = (1000 * latencies_s[int(fraction * (len(latencies_s) - 1))]
                                     for fraction in (0.5, 0.99, 1))
        print_result(f"/api/state, {VIEWER_COUNT} viewers: {len(self.fetch_path('/api/state'))} bytes; "
                     f"median {median_ms:.0f} ms, p99 {p99_ms:.0f} ms, worst {max_ms:.0f} ms",
                     read_cpu_s(watch) - start_cpu_s)
        events_s = max(measure_seconds(lambda: self.fetch_path(f"/api/events/{site}"))
                       for site in range(0, len(self.sites), 24))
        print(f"/api/events, worst of 100 sites: {1000 * events_s:.0f} ms", flush=True)

    def measure_command(self, name: str, *arguments: object) -> None:
        start_cpu_s = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
        elapsed_s = measure_seconds(lambda: self.run_program(*arguments))
        print_result(f"{name}: {elapsed_s:.1f} s",
                     sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - start_cpu_s)

    def measure_reports(self) -> None:
        for age_days in (35, self.arguments.days - 35):
            month = f"{datetime.now(timezone.utc) - timedelta(age_days):%Y-%m}"
            for command in ("report", "export"):
                self.measure_command(f"{command} of {month}", command, self.directory, "--month", month)

    def measure_backups(self) -> None:
        backup_path, new_path = self.work / "backup.sqlite", self.work / "restored.sqlite"
        self.start_historian()
        for name in ("backup", "backup over an earlier one"):
            self.measure_command(name, "backup", self.directory, backup_path)
        self.close()
        for name in ("restore to an empty disk", "restore over a store"):
            self.measure_command(name, "restore", self.directory, backup_path, "--store", new_path)
        for path in (backup_path, *self.work.glob(f"{new_path.name}*")):
            path.unlink()

    def damage_early_record(self) -> None:
        """Damages an early record of the first river site, which has the longest replay, and reports it."""
        # The first commit after an opening deletes the reports of the sites that it has repaired.
        heartbeat_ms = self.read_heartbeat_ms()
        wait_until(lambda: self.read_heartbeat_ms() > heartbeat_ms + 2000)
        with contextlib.closing(sqlite3.connect(self.store_path, timeout=30)) as store, store:
            site, row_id, epoch, sequence = store.execute(
                "SELECT site_id, first_row_id, epoch, first_sequence FROM runs WHERE epoch >= 2 AND "
                "site_id = (SELECT min(site_id) FROM totalisers WHERE is_river) AND row_count > 2 "
                "ORDER BY epoch, first_sequence").fetchone()
            store.execute("UPDATE record_rows SET amount = amount + 1 WHERE row_id = ?", (row_id + 1,))
            store.execute("INSERT INTO damage_reports VALUES(?, ?)", (site, epoch << 32 | sequence + 1))

    def revoke_sensor(self) -> None:
        with contextlib.closing(sqlite3.connect(self.store_path)) as store:
            active_names = {name for name, in store.execute("SELECT name FROM sites WHERE NOT is_retired")}
        self.run_program("revoke", self.directory, next(
            site["node"] for site in reversed(self.sites)
            if not site["actuators"] and site["node"] in active_names))

    def run_benchmark(self) -> None:
        if not self.store_path.exists():
            self.write_history()
        print(f"store: {self.store_path.stat().st_size / 1e9:.2f} GB", flush=True)
        for _ in range(3):
            historian = self.start_historian()
            historian.terminate()
            historian.wait()
        historian = self.start_historian()
        self.start_sites()

        def print_pause(name: str, action: Callable[[], object]) -> None:
            start_cpu_s = read_cpu_s(historian)
            pause_s = self.measure_pause_s(action)
            print_result(f"longest pause {name}: {pause_s:.2f} s", read_cpu_s(historian) - start_cpu_s)

        print_pause("with viewers", self.measure_dashboard)
        print_pause("in `revoke`", self.revoke_sensor)
        self.damage_early_record()

        def revoke_and_repair() -> None:
            self.revoke_sensor()
            wait_until(lambda: self.query_value("SELECT count(*) FROM damage_reports") == 0)

        print_pause("in `revoke` with a repair", revoke_and_repair)
        self.close()
        self.measure_reports()
        self.measure_backups()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--work", type=Path, required=True, help="a directory for the deployment")
    parser.add_argument("--days", type=int, default=1826)
    parser.add_argument("--host", default="127.79.0.1", help="a loopback address whose ports are all free")
    parser.add_argument("--build", type=Path, default=ROOT / "build")
    with Benchmark(parser.parse_args()) as benchmark:
        benchmark.run_benchmark()


if __name__ == "__main__":
    main()
