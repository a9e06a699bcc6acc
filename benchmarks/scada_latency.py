#!/usr/bin/python3
"""Times the SCADA bridge on Lindmere's 2,400 sites, as a cluster in a storm, through mosquitto with TLS.

Each time ends when a Sparkplug host has received the message. Needs `make test-packages`.
"""
import argparse
import contextlib
import ipaddress
import math
import os
import signal
import sqlite3
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
sys.path.append(str(ROOT / "tests/common"))
from sparkplug_host import GOOD, Broker, Host  # noqa: E402

SITE_COUNT = 2400
# A loopback address of this process alone. Process ids have 22 bits.
ADDRESS = str(ipaddress.ip_address(0x7F800000 + os.getpid()))
# The host decodes only after this time, so that decoding delays no arrival.
SETTLING_S = 6
POLL_PERIOD_S = 0.02
NEWEST_LEVELS = """SELECT site, max(time_ms), depth_m FROM levels
                   WHERE time_ms > (SELECT max(time_ms) - 300000 FROM level_rows) GROUP BY site"""


@contextlib.contextmanager
def run_process(*arguments: object) -> Iterator["subprocess.Popen[bytes]"]:
    with subprocess.Popen(list(map(str, arguments)), stdout=subprocess.DEVNULL) as process:
        try:
            yield process
        finally:
            process.terminate()


def find_historian(launcher_pid: int) -> int:
    children = [pid for path in Path(f"/proc/{launcher_pid}/task").glob("*/children")
                for pid in path.read_text().split()]
    [pid] = [pid for pid in children if b"stormmesh-historian" in Path(f"/proc/{pid}/cmdline").read_bytes()]
    return int(pid)


def receive_messages(host: Host) -> None:
    time.sleep(SETTLING_S)
    host.wait_until(host.arrivals.empty)


def measure_births_s(host: Host, start_s: float) -> float:
    """Returns the time from `start_s` until every site has had a DBIRTH."""
    first_index = len(host.messages)
    receive_messages(host)
    arrivals = {message.device: message.arrival_s for message in reversed(host.messages[first_index:])
                if message.type == "DBIRTH"}
    assert len(arrivals) == SITE_COUNT, len(arrivals)
    return max(arrivals.values()) - start_s


def record_level_commits(store_path: Path, duration_s: float) -> dict[str, list[tuple[float, float]]]:
    """Returns each site's changes of its newest level, each with a time just before its commit."""
    newest: dict[str, tuple[int, float]] = {}
    commits: dict[str, list[tuple[float, float]]] = {}
    with contextlib.closing(sqlite3.connect(f"file:{store_path}?mode=ro", uri=True)) as database:
        end_s, poll_s, version = time.time() + duration_s, 0.0, None
        while time.time() < end_s:
            time.sleep(POLL_PERIOD_S)
            previous_poll_s, poll_s = poll_s, time.time()
            previous_version, version = version, database.execute("PRAGMA data_version").fetchone()
            if version == previous_version:
                continue
            for site, time_ms, level_m in database.execute(NEWEST_LEVELS):
                previous_ms, previous_level_m = newest.get(site, (-1, level_m))
                if time_ms > previous_ms:
                    newest[site] = time_ms, level_m
                    if level_m != previous_level_m:
                        commits.setdefault(site, []).append((level_m, previous_poll_s))
    return commits


def find_arrival_s(arrivals: list[tuple[float | None, float]], level_m: float, commit_s: float) -> float:
    """Returns the first time from `commit_s` on at which the host had `level_m`."""
    first_index = max(0, sum(time_s <= commit_s for _, time_s in arrivals) - 1)
    return next((max(time_s, commit_s) for value, time_s in arrivals[first_index:] if value == level_m),
                math.inf)


def measure_level_delays_s(host: Host, store_path: Path, duration_s: float) -> list[float]:
    """Returns the time from the commit of each level to the arrival of that level, or of a later one."""
    commits = record_level_commits(store_path, duration_s + SETTLING_S)
    end_s = time.time() - SETTLING_S
    host.wait_until(host.arrivals.empty)
    arrivals: dict[str, list[tuple[float | None, float]]] = {}
    for message in host.messages:
        if "Level" in message.metrics:
            # The store has no level while the sensor is suspect.
            metric = message.metrics["Level"]
            level_m = metric["value"] if metric["properties"]["Quality"]["value"] == GOOD else None
            arrivals.setdefault(message.device, []).append((level_m, message.arrival_s))
    delays_s = []
    for site, levels in commits.items():
        times_s = [find_arrival_s(arrivals[site], *commit) for commit in levels]
        delays_s += [min(times_s[index:]) - commit_s
                     for index, (_, commit_s) in enumerate(levels) if commit_s < end_s]
    return delays_s


def read_cpu_s(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def run_benchmark(arguments: argparse.Namespace, directory: Path) -> None:
    run_directory = directory / "run"
    store_path = run_directory / "historian.sqlite"
    with (contextlib.closing(Broker(directory, ADDRESS, settings="max_queued_messages 10000")) as broker,
          contextlib.closing(Host(broker)) as host,
          run_process(arguments.program, "cluster", ROOT / "examples/lindmere/cells.toml",
                      "--out", run_directory, "--speed", arguments.speed) as launcher):
        host.wait_until(store_path.exists)
        with run_process(arguments.program, "scada", run_directory, "--config",
                         broker.write_bridge_config()) as bridge:
            host.wait_until(lambda: host.arrivals.empty() and len(host.list_reporting_sites()) == SITE_COUNT)
            start_cpu_s, start_s = read_cpu_s(bridge.pid), time.time()
            delays_s = sorted(measure_level_delays_s(host, store_path, arguments.duration_s))
            cpu_share = (read_cpu_s(bridge.pid) - start_cpu_s) / (time.time() - start_s)
            print(f"commit to host, {len(delays_s)} levels: median {statistics.median(delays_s):.2f} s, "
                  f"p99 {delays_s[len(delays_s) * 99 // 100]:.2f} s, worst {delays_s[-1]:.2f} s, "
                  f"{delays_s.count(math.inf)} missing")
            memory_kb = Path(f"/proc/{bridge.pid}/status").read_text().partition("VmRSS:")[2].split()[0]
            print(f"the bridge: {cpu_share:.0%} of a core, {int(memory_kb) // 1024} MiB")
            for _ in range(arguments.repeats):
                start_s = time.time()
                host.send_command("Node Control/Rebirth", True)
                print(f"rebirth request to the last birth: {measure_births_s(host, start_s):.2f} s")
            historian_pid = find_historian(launcher.pid)
            for _ in range(arguments.repeats):
                os.kill(historian_pid, signal.SIGSTOP)
                try:
                    host.wait_until(lambda: host.online == {""})
                finally:
                    os.kill(historian_pid, signal.SIGCONT)
                print(f"historian's return to the last birth: {measure_births_s(host, time.time()):.2f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default=ROOT / "build/bin/stormmesh")
    parser.add_argument("--speed", type=float, default=2)
    parser.add_argument("--duration-s", type=float, default=120, help="of the timing of levels")
    parser.add_argument("--repeats", type=int, default=3)
    with tempfile.TemporaryDirectory() as directory:
        run_benchmark(parser.parse_args(), Path(directory))


if __name__ == "__main__":
    main()
