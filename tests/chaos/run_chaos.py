#!/usr/bin/python3
"""Runs a storm as real processes under faults from outside, and checks what the clients were told.

Three launchers run a generated city on loopback, while operators send random orders and a viewer polls the
dashboard. history.jsonl gets every request and answer. A violation is a gate that contradicts an answer, a
record that is gone after a client read it, a spill total that falls, a controller that exits on a full disk,
or a failed audit. The faults that fill a disk need a private mount namespace.

Exit status: 0 no violation, 1 a violation, 77 no violation but not every fault could be injected. Without
--out, such a run is first repeated at a half and at a quarter of --speed.
"""

import argparse
import contextlib
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from launchers import PROGRAM, ROLES, TIMEOUT_S, Cluster, RunEndedError
from faults import FAULT_NAMES, FaultInjector, draw_setting
from history import History
from history_checks import check_history

sys.path.append(str(Path(__file__).resolve().parents[1] / "common"))
from all_storage import disable_storage_trial  # noqa: E402

SKIPPED_STATUS = 77
MAX_SLOWDOWN_COUNT = 2
NAMESPACE_VARIABLE = "STORMMESH_CHAOS_NAMESPACE"
# No order is sent this close to the end, since none can take effect after it.
FINAL_QUIET_S = 900


def enter_mount_namespace() -> None:
    """Restarts this program with private mounts, which need no privilege and end with it."""
    command = ["unshare", "--map-root-user", "--mount"]
    if subprocess.run([*command, "true"]).returncode != 0:
        print("skipped: a full disk needs a mount namespace, which this machine does not allow")
        sys.exit(SKIPPED_STATUS)
    os.execvpe(command[0], [*command, *sys.orig_argv], os.environ | {NAMESPACE_VARIABLE: "1"})


def send_random_orders(cluster: Cluster, gate: str, speed: float, generator: random.Random) -> None:
    while not cluster.has_ended() and cluster.state["time_s"] < cluster.duration_s - FINAL_QUIET_S:
        cluster.send_order(generator.choice(["override", "lockout", "release"]), gate,
                           generator.choice([0, 2]), draw_setting(generator), generator.randint(60, 1800))
        time.sleep(generator.uniform(0, 400) / speed)


def inject_faults(cluster: Cluster, arguments: argparse.Namespace) -> int:
    """Runs the storm to its end, and returns the number of faults that it had time for."""
    generator = random.Random(arguments.seed)
    gate_sites = [index for index, site in enumerate(cluster.sites)
                  if site["actuators"].startswith("G_") and " " not in site["actuators"]]
    generator.shuffle(gate_sites)
    injector = FaultInjector(cluster, gate_sites.pop(), arguments.speed, generator)
    with ThreadPoolExecutor(4) as pool, cluster.run_processes(arguments.speed, arguments.duration_h):
        clients = [pool.submit(cluster.poll_dashboard)]
        clients += [pool.submit(send_random_orders, cluster, cluster.sites[index]["actuators"],
                                arguments.speed, random.Random(generator.random()))
                    for index in gate_sites[:3]]
        with contextlib.suppress(RunEndedError):
            for name in arguments.faults:
                with cluster.history.record_event("fault", name=name):
                    cluster.read_records()
                    getattr(injector, name)()
        for client in clients:
            client.result()
        for role in ROLES:
            cluster.processes[role].wait(TIMEOUT_S)
    return len(cluster.history.read_events("fault"))


def run_chaos(arguments: argparse.Namespace, directory: Path) -> int:
    subprocess.run([PROGRAM, "generate", "--sites", str(arguments.sites), "--seed", str(arguments.seed),
                    "--out", directory / "city"], check=True, stdout=subprocess.DEVNULL)
    disable_storage_trial(directory / "city")
    cluster = Cluster(directory / "city/heavy.toml", directory, History(directory / "history.jsonl"))
    fault_count = inject_faults(cluster, arguments)
    print(f"{fault_count} of {len(arguments.faults)} faults; answers to orders:",
          dict(Counter(order["answer"] for order in cluster.history.read_events("order"))), flush=True)
    has_failed = subprocess.run([PROGRAM, "audit", *cluster.run_directories.values()]).returncode != 0
    for role in ROLES:
        if status := cluster.processes[role].returncode:
            print(f"the {role} launcher exited with {status}:", (directory / f"{role}.log").read_text())
            has_failed = True
    for violation in check_history(cluster, arguments.speed):
        print("violation:", violation, flush=True)
        has_failed = True
    return int(has_failed) or (SKIPPED_STATUS if fault_count < len(arguments.faults) else 0)


def run_in_new_directory(arguments: argparse.Namespace, needs_mounts: bool) -> int:
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        for role in ROLES:
            (directory / role).mkdir()
            if needs_mounts:
                subprocess.check_call(["mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", directory / role])
                stack.callback(subprocess.check_call, ["umount", "--lazy", directory / role])
        if arguments.out:
            stack.callback(shutil.copytree, directory, arguments.out)
        status = run_chaos(arguments, directory)
    return status


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("faults", nargs="+", choices=FAULT_NAMES, help="injected one after another")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--sites", type=int, default=20)
    parser.add_argument("--speed", type=float, default=200)
    parser.add_argument("--duration-h", type=float, default=2.5)
    parser.add_argument("--out", type=Path, help="a new directory that keeps the history and the results")
    arguments = parser.parse_args()
    needs_mounts = any(name.startswith("fill_") for name in arguments.faults)
    if needs_mounts and NAMESPACE_VARIABLE not in os.environ:
        enter_mount_namespace()
    for _ in range(MAX_SLOWDOWN_COUNT):
        if (status := run_in_new_directory(arguments, needs_mounts)) != SKIPPED_STATUS or arguments.out:
            return status
        arguments.speed /= 2
        print(f"the storm ended before its last fault; repeating it at speed {arguments.speed:g}", flush=True)
    return run_in_new_directory(arguments, needs_mounts)


if __name__ == "__main__":
    sys.exit(main())
