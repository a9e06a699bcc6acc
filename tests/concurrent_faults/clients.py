"""Operators, a dashboard viewer and an SQL reader. They record requests and answers, and judge nothing."""

import contextlib
import json
import random
import sqlite3
import subprocess
import time
import urllib.request
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from machine import PROGRAM, Machine

# `volume_ml` is left out, because a late record that fills a gap changes the next one's.
RECORD_QUERY = """SELECT site, epoch, sequence, kind, gap_last_sequence, time_ms, asset, value, reason,
                         total_ml FROM records"""
COMPLETENESS_QUERY = """SELECT max(time_ms) FROM heartbeat
                        WHERE NOT is_catching_up AND NOT EXISTS(SELECT 1 FROM lacking_sites)"""
# Longer than the dashboard's cache, so that every answer is computed during its request.
POLL_PERIOD_S = 1.05


def query_database(path: Path, *queries: str) -> list[list[Any]]:
    """Returns the rows of each query, all from one snapshot."""
    with contextlib.closing(sqlite3.connect(f"{path.absolute().as_uri()}?mode=ro", uri=True)) as database:
        database.execute("BEGIN")
        return [database.execute(query).fetchall() for query in queries]


def compute_checksum(row: tuple[Any, ...]) -> int:
    return zlib.crc32(repr(row).encode())


def summarise_records(rows: list[Any]) -> list[list[Any]]:
    """Returns [site, epoch, first sequence, last sequence, checksum] for each run. A gap has no checksum."""
    runs: list[list[Any]] = []
    for row in rows:
        site, epoch, sequence, kind, gap_last_sequence = row[:5]
        if kind == "gap":
            runs.append([site, epoch, sequence, gap_last_sequence, None])
        elif runs and runs[-1][4] is not None and runs[-1][:2] + [runs[-1][3] + 1] == [site, epoch, sequence]:
            runs[-1][3:] = sequence, runs[-1][4] + compute_checksum(row)
        else:
            runs.append([site, epoch, sequence, sequence, compute_checksum(row)])
    return runs


def send_orders(machine: Machine, assets: list[str], end_s: float, generator: random.Random) -> None:
    """Each order has an author of its own. A release names that of an earlier order as its owner."""
    open_orders: list[dict[str, Any]] = []
    while (time_s := machine.read_time_s() + generator.uniform(0, 400)) < end_s:
        machine.sleep_until(time_s)
        order: dict[str, Any] = {
            "action": generator.choice(["override", "lockout"] + ["release"] * 3 * len(open_orders)),
            "asset": generator.choice(assets), "author": f"{generator.getrandbits(40):x}-{time_s:.0f}",
            "setting": generator.randrange(11, 90) / 100, "duration_s": generator.randint(60, 1800)}
        if order["action"] == "release":
            target = open_orders.pop(generator.randrange(len(open_orders)))
            order |= {"asset": target["asset"], "owner": target["author"]}
        arguments = [order["action"], machine.run_directory, order["asset"], "--by", order["author"],
                     "--wait-s", generator.choice([0, 300, 900]) / machine.speed]
        if order["action"] == "override":
            arguments += ["--setting", order["setting"], "--for-s", order["duration_s"]]
        elif order["action"] == "release":
            arguments += ["--owner", order["owner"]]
        with machine.record_event("order", **order) as event:
            result = subprocess.run([PROGRAM, *map(str, arguments)], text=True, capture_output=True)
            event |= {"status": result.returncode, "stdout": result.stdout, "stderr": result.stderr}
        if order["action"] != "release" and result.returncode != 2:
            open_orders.append(order)


@contextlib.contextmanager
def run_dashboard(machine: Machine) -> Iterator[str]:
    command = [PROGRAM, "watch", str(machine.run_directory), "--port", "0"]
    with subprocess.Popen(command, text=True, stdout=subprocess.PIPE) as process:
        try:
            yield next(line.split()[1] for line in process.stdout or [] if line.startswith("Dashboard:"))
        finally:
            process.kill()


def poll_dashboard(machine: Machine, end_s: float) -> None:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with run_dashboard(machine) as url:
        while machine.read_time_s() < end_s:
            with machine.record_event("state") as event, opener.open(url + "api/state") as response:
                state = json.load(response)
                event |= {key: state[key] for key in ("phase", "problem", "missing_sites", "spills")}
                event["unreachable_sites"] = [index for index, site in enumerate(state["sites"])
                                              if site["mode"] in ("down", "cut_off", "silent", "unknown")]
                event["active_authors"] = [order["author"] for order in state["orders"]
                                           if "acknowledged_s" in order and "ended_s" not in order]
                event["unconfirmed_authors"] = [
                    order["author"] for order in state["orders"]
                    if order.get("last_known_state") == "acknowledged" and "ended_s" not in order]
            time.sleep(POLL_PERIOD_S)


def poll_records(machine: Machine, end_s: float) -> None:
    while machine.read_time_s() < end_s:
        with contextlib.suppress(sqlite3.DatabaseError), machine.record_event("records") as event:
            rows, [[complete_ms]] = query_database(machine.database_path, RECORD_QUERY, COMPLETENESS_QUERY)
            event |= {"runs": summarise_records(rows), "complete_s": (complete_ms or 0) / 1000}
        machine.sleep_for(200)
