#!/usr/bin/env python3
"""Runs a storm on many machines, audits it on host 0, and prints where the time went.

Start it on every machine with that machine's --host-indices, and the same STORMMESH_KEY. A range of indices
runs that many launchers on one machine. Options after `--` go to `stormmesh cluster`. Host 0 has the plant
and host 1 the historian. After a power loss, the same command resumes the run.

When a launcher has ended, its results go to host 0 over TCP, without authentication: use a network that you
trust. Host 0 keeps them in OUT/collected, from which cluster_table.py can print the tables again.
"""
import argparse
import collections
import contextlib
import hashlib
import io
import json
import os
import socket
import socketserver
import subprocess
import sys
import threading
import time
import zipfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import cluster_table

ROOT = Path(__file__).resolve().parent.parent
HISTORIAN_HOST = 1
# Every machine has a copy, and 1,000 copies are 100 times the other evidence. Only its digest travels.
MANIFEST_NAME = "evidence/manifest.cbor"
RESULT_PATTERNS = ("evidence/*.bin", "evidence/seal.json", "run.json", "summary.json", "timeline.jsonl",
                   "historian.sqlite", "trace/acknowledgements.csv")
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
POLL_PERIOD_S = 0.25


def read_monotonic_s() -> float:
    """The clock of timeline.jsonl."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def read_usage() -> dict[str, float]:
    """Returns this machine's processor seconds so far, by state and by program, and its packet counts."""
    ticks: collections.Counter[str] = collections.Counter(
        dict(zip(CPU_STATES, map(int, Path("/proc/stat").read_text().split()[1:9]))))
    for path in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            name, _, fields = path.read_text(errors="replace").partition("(")[2].rpartition(")")
            ticks[f"program {name}"] += sum(map(int, fields.split()[11:13]))
    usage = {key: count / os.sysconf("SC_CLK_TCK") for key, count in ticks.items() if count > 0}
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        name, _, fields = line.strip().partition(":")
        counts = [int(field) for field in fields.split()]
        usage |= {f"packets {name} in": counts[1], f"packets {name} out": counts[9],
                  f"packets {name} dropped": counts[3] + counts[11]}
    return usage


class UsageMonitor(threading.Thread):
    """Measures this machine's usage between the start and the end of the storm."""

    def __init__(self, directory: Path) -> None:
        super().__init__(daemon=True)
        self.timeline_path = directory / "timeline.jsonl"
        self.start_s = read_monotonic_s()
        self.usage: dict[str, float] = {}

    def wait_for_counters(self, time_ms: int) -> list[Any]:
        while True:
            with contextlib.suppress(FileNotFoundError):
                lines = (cluster_table.read_timelines(self.timeline_path) or [[]])[-1]
                if lines and lines[0]["monotonic_us"] > 1e6 * self.start_s:
                    if (reached_ms := max(line.get("time_ms", -1) for line in lines)) >= time_ms:
                        return lines
                    if reached_ms >= 0:
                        time.sleep(0.9 * (time_ms - reached_ms) / 1000 / lines[0]["speed"])
            time.sleep(POLL_PERIOD_S)

    def run(self) -> None:
        duration_ms = self.wait_for_counters(0)[0]["duration_ms"]
        first = read_usage()
        self.wait_for_counters(duration_ms)
        self.usage = {key: value - first.get(key, 0) for key, value in read_usage().items()}


class Collector(socketserver.ThreadingTCPServer):
    """Unpacks each machine's archive, whose entries all start with that machine's directory."""

    allow_reuse_address = True
    daemon_threads = True
    request_queue_size = 4096

    def __init__(self, address: tuple[str, int], directory: Path) -> None:
        super().__init__(address, socketserver.BaseRequestHandler)
        self.directory = directory
        self.arrivals: dict[str, dict[str, float]] = {}

    def finish_request(self, request: Any, client_address: Any) -> None:
        with request.makefile("rb") as stream:
            content = stream.read()
        with zipfile.ZipFile(io.BytesIO(content)) as archive:
            archive.extractall(self.directory)
            name = archive.namelist()[0].partition("/")[0]
        self.arrivals[name] = {"monotonic_s": read_monotonic_s(), "byte_count": len(content)}
        request.sendall(b"1")


def compute_digest(path: Path) -> str:
    return hashlib.sha256(path.read_bytes()).hexdigest() if path.exists() else ""


def upload_results(directory: Path, facts: dict[str, Any], arguments: argparse.Namespace) -> None:
    content = io.BytesIO()
    with zipfile.ZipFile(content, "w", zipfile.ZIP_DEFLATED, compresslevel=1) as archive:
        archive.writestr(f"{directory.name}/machine.json", json.dumps(facts))
        archive.write(directory.with_suffix(".log"), f"{directory.name}/launcher.log")
        for path in (path for pattern in RESULT_PATTERNS for path in directory.glob(pattern)):
            archive.write(path, path.relative_to(directory.parent))
    deadline_s = read_monotonic_s() + arguments.collect_timeout_s
    while read_monotonic_s() < deadline_s:
        with contextlib.suppress(OSError), socket.create_connection(
                (arguments.host_names[0], arguments.collector_port), arguments.collect_timeout_s) as stream:
            stream.sendall(content.getvalue())
            stream.shutdown(socket.SHUT_WR)
            if stream.recv(1):
                return
        time.sleep(1)
    raise TimeoutError(f"host 0 did not take {directory} within --collect-timeout-s")


def run_launcher(index: int, monitor: UsageMonitor, arguments: argparse.Namespace) -> int:
    directory = arguments.out / f"host{index}"
    command = [arguments.program, "cluster", arguments.scenario, "--out", directory, "--quiet",
               "--hosts", arguments.hosts, "--host-index", str(index), "--dedicated",
               "--historian-host", str(HISTORIAN_HOST), *arguments.launcher_options,
               *(["--trace"] if index == HISTORIAN_HOST else [])]
    launch_s = read_monotonic_s()
    with open(directory.with_suffix(".log"), "a") as log:
        status = subprocess.run(command, stdout=log, stderr=log).returncode
    facts = {"launch_monotonic_s": launch_s, "exit_status": status, "core_count": os.cpu_count(),
             "manifest_digest": compute_digest(directory / MANIFEST_NAME),
             "usage": monitor.usage if index == arguments.host_indices[0] else {}}
    upload_results(directory, facts, arguments)
    return status


def audit_collected_run(collector: Collector, arguments: argparse.Namespace) -> int:
    deadline_s = read_monotonic_s() + arguments.collect_timeout_s
    while len(collector.arrivals) < len(arguments.host_names) and read_monotonic_s() < deadline_s:
        time.sleep(0.02)
    arrivals = dict(collector.arrivals)
    directories = [collector.directory / name for name in arrivals]
    manifest_path = arguments.out / "host0" / MANIFEST_NAME
    expected_digest = compute_digest(manifest_path)
    mismatched_hosts = []
    for directory in directories:
        if json.loads((directory / "machine.json").read_text())["manifest_digest"] != expected_digest:
            mismatched_hosts.append(directory.name)
        elif (directory / MANIFEST_NAME).parent.exists() and not (directory / MANIFEST_NAME).exists():
            (directory / MANIFEST_NAME).hardlink_to(manifest_path)
    audit = subprocess.run([arguments.program, "audit", *directories], text=True, stdout=subprocess.PIPE,
                           stderr=subprocess.STDOUT)
    (collector.directory / "collection.json").write_text(json.dumps(
        {"host_count": len(arguments.host_names), "arrivals": arrivals, "mismatched_hosts": mismatched_hosts,
         "audit": audit.stdout, "audit_status": audit.returncode, "audit_monotonic_s": read_monotonic_s()}))
    print(cluster_table.format_tables(collector.directory, arguments.fan_out))
    return audit.returncode or int(bool(mismatched_hosts))


def parse_range(text: str) -> range:
    first, _, last = text.partition("-")
    return range(int(first), int(last or first) + 1)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--program", type=Path, default=ROOT / "build/bin/stormmesh")
    parser.add_argument("--hosts", type=Path, required=True, help="as for `stormmesh cluster`")
    parser.add_argument("--host-indices", type=parse_range, required=True, metavar="FIRST[-LAST]")
    parser.add_argument("--out", type=Path, required=True, help="a new directory for each run")
    parser.add_argument("--start-at", type=float, default=0, help="the Unix time at which launchers start")
    parser.add_argument("--collector-port", type=int, default=8999, help="on host 0 (default 8999)")
    parser.add_argument("--collect-timeout-s", type=float, default=60, help="(default 60)")
    parser.add_argument("--fan-out", type=Path, help="on host 0: the output of fan_out_benchmark")
    separator = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    arguments = parser.parse_args(sys.argv[1:separator])
    arguments.launcher_options = sys.argv[separator + 1:]
    lines = (line.partition("#")[0].strip() for line in arguments.hosts.read_text().splitlines())
    arguments.host_names = [line.partition(":")[0] for line in lines if line]
    return arguments


def main() -> int:
    arguments = parse_arguments()
    arguments.out.mkdir(parents=True, exist_ok=True)
    collector = None
    if 0 in arguments.host_indices:
        is_loopback = all(name.startswith("127.") for name in arguments.host_names)
        collector = Collector((arguments.host_names[0] if is_loopback else "", arguments.collector_port),
                              arguments.out / "collected")
        threading.Thread(target=collector.serve_forever, daemon=True).start()
    time.sleep(max(0, arguments.start_at - time.time()))
    monitor = UsageMonitor(arguments.out / f"host{arguments.host_indices[0]}")
    monitor.start()
    with ThreadPoolExecutor(len(arguments.host_indices)) as pool:
        statuses = list(pool.map(lambda index: run_launcher(index, monitor, arguments),
                                 arguments.host_indices))
    if collector:
        statuses.append(audit_collected_run(collector, arguments))
    return int(any(statuses))


if __name__ == "__main__":
    sys.exit(main())
