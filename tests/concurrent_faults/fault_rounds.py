"""Rounds of concurrent faults, which each machine injects into its own processes and files."""

import contextlib
import os
import random
import shutil
import signal
import sqlite3
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from machine import Machine, send_signal

FIRST_ROUND_S = 1200
ROUND_S = 1200
MAX_PAUSE_S = 600
# The 30 minutes that P2 needs between disk losses, and the restart of the last process.
RECOVERY_S = 1900
SITE_FRACTION = 0.04
# Of gateways and of sites that get orders.
PRIORITY_SITE_FRACTION = 0.3
DISK_ACTIONS = ("erase", "restore", "truncate", "corrupt")
FAULT_NAMES = [f"{action}_{target}" for target, actions in {
    "sites": ("stop", *DISK_ACTIONS), "historian": DISK_ACTIONS, "plant": (), "machine": ("erase",),
}.items() for action in ("kill", "pause", *actions)]


def schedule_rounds(rounds: list[list[str]]) -> list[int]:
    """Returns the start of each round, and then the end of the run."""
    times_s = [FIRST_ROUND_S]
    for index, names in enumerate(rounds, 1):
        needs_recovery = index == len(rounds) or any(name.startswith(DISK_ACTIONS) for name in names)
        times_s.append(times_s[-1] + ROUND_S + needs_recovery * RECOVERY_S)
    return times_s


class RoundInjector:
    def __init__(self, machine: Machine, priority_sites: set[int], generator: random.Random,
                 keeps_launcher: bool) -> None:
        self.keeps_launcher = keeps_launcher
        self.machine = machine
        self.priority_sites = priority_sites
        self.generator = generator
        self.backup_directory = machine.run_directory.with_suffix(".backup")
        self.backup_directory.mkdir(exist_ok=True)
        # No fault resumes or replaces a process while another fault alters its files.
        self.lock = threading.Lock()

    def run_rounds(self, rounds: list[list[str]]) -> None:
        for names, start_s in zip(rounds, schedule_rounds(rounds)):
            self.machine.sleep_until(start_s - 300)
            if any(name.startswith(DISK_ACTIONS) for name in names) and self.machine.read_time_s() < start_s:
                self._save_backups()
            with ThreadPoolExecutor(len(names)) as pool:
                list(pool.map(self._repeat_fault, names, [start_s] * len(names)))

    def _repeat_fault(self, name: str, start_s: float) -> None:
        action, target = name.split("_")
        end_s = start_s + ROUND_S
        while (time_s := max(start_s, self.machine.read_time_s()) + self.generator.uniform(0, 500)) < end_s:
            self.machine.sleep_until(time_s)
            duration_s = min(self.generator.uniform(0, MAX_PAUSE_S), end_s - time_s)
            if action == "pause":
                self._pause_processes(target, duration_s)
            elif action == "stop":
                self._pause_processes(target, end_s - time_s)
            elif target == "machine":
                self._restart_machine(action, duration_s / 2)
            else:
                self._kill_processes(action, target)

    def _select_processes(self, target: str) -> dict[str, int]:
        pids = self.machine.list_children()
        if target == "machine":
            return pids | {"launcher": self.machine.launcher.pid} if self.generator.random() < 0.3 else {}
        if target != "sites":
            return {name: pid for name, pid in pids.items() if name == target}
        return {name: pid for name, pid in pids.items() if name.isdigit() and self.generator.random()
                < (PRIORITY_SITE_FRACTION if int(name) in self.priority_sites else SITE_FRACTION)}

    @contextlib.contextmanager
    def _stop_processes(self, action: str, pids: dict[str, int]) -> Iterator[None]:
        with self.machine.record_event("fault", action=action, processes=list(pids)):
            send_signal(pids.values(), signal.SIGSTOP)
            for pid in pids.values():
                with contextlib.suppress(OSError):
                    while Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] not in "TZ":
                        os.kill(pid, signal.SIGSTOP)
                        time.sleep(0.001)
            yield

    def _pause_processes(self, target: str, duration_s: float) -> None:
        if pids := self._select_processes(target):
            with self._stop_processes("pause", pids):
                self.machine.sleep_for(duration_s)
            with self.lock:
                # Another fault may have killed some, and their pids may be in use again.
                live_pids = {self.machine.launcher.pid, *self.machine.list_children().values()}
                send_signal(live_pids.intersection(pids.values()), signal.SIGCONT)

    def _kill_processes(self, action: str, target: str) -> None:
        with self.lock:
            if pids := self._select_processes(target):
                with self._stop_processes(action, pids):
                    for name in pids if action in DISK_ACTIONS else []:
                        self._damage_disk(action, name)
                    send_signal(pids.values(), signal.SIGKILL)

    def _restart_machine(self, action: str, duration_s: float) -> None:
        with self.lock:
            pids = {} if self.keeps_launcher else self._select_processes("machine")
            # The plant's disk holds the water, and the historian's machine the audit's acknowledgements.
            if not pids or (action == "erase" and any(self.machine.run_directory.glob("state/*.status"))):
                return
            with self.machine.record_event("fault", action=action, processes=list(pids)):
                self.machine.launcher.kill()
                self.machine.launcher.wait()
                self.machine.sleep_for(duration_s)
                if action == "erase":
                    shutil.rmtree(self.machine.run_directory)
                self.machine.start_launcher()

    def _get_disk_path(self, name: str) -> Path:
        site_path = self.machine.run_directory / f"state/sites/{name}.disk"
        return self.machine.database_path if name == "historian" else site_path

    def _damage_disk(self, action: str, name: str) -> None:
        path = self._get_disk_path(name)
        backup_path = self.backup_directory / path.name
        # A short run's database is all in its write-ahead log, so the damage goes into the backup.
        source_path = backup_path if action == "restore" or name == "historian" else path
        content = bytearray(source_path.read_bytes() if source_path.exists() else b"")
        offset = self.generator.randrange(len(content.rstrip(b"\0")) + 1)
        if action == "truncate":
            del content[offset:]
        elif action == "corrupt" and (written_suffix := content[offset:].lstrip(b"\0")):
            content[-len(written_suffix)] ^= 1 << self.generator.randrange(8)
        for suffix in ("", "-wal", "-shm"):
            Path(f"{path}{suffix}").unlink(missing_ok=True)
        if action != "erase":
            path.with_suffix(".new").write_bytes(content)
            path.with_suffix(".new").rename(path)

    def _save_backups(self) -> None:
        """Copies the sites' disks while they are in use, as a backup program would."""
        for path in self.machine.run_directory.glob("state/sites/*.disk"):
            shutil.copy(path, self.backup_directory)
        if (path := self.machine.database_path).exists():
            (self.backup_directory / path.name).unlink(missing_ok=True)
            with contextlib.closing(sqlite3.connect(f"{path.as_uri()}?mode=ro", uri=True)) as database:
                database.execute("VACUUM INTO ?", [str(self.backup_directory / path.name)])
