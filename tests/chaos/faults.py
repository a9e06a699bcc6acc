"""Faults from outside the product: signals, swapped files and a full file system."""

import contextlib
import errno
import random
import shutil
import signal
import sqlite3
import time
from collections.abc import Iterator
from pathlib import Path

from launchers import Cluster, open_database

RECOVERY_S = 1800
# Longer than the hardware's heartbeat timeout and a gate's stroke together.
PAUSE_S = 300
FULL_DISK_S = 1200
# In real time. An order that takes longer is answered with `pending`.
ORDER_WAIT_S = 5


class FaultInjector:
    """Each public method is one fault. It ends once a following disk loss is within the fault model."""

    def __init__(self, cluster: Cluster, site_index: int, speed: float, generator: random.Random) -> None:
        """Site `site_index` has one gate, to which no other client sends orders."""
        self.cluster = cluster
        self.site_index = site_index
        self.gate = cluster.sites[site_index]["actuators"]
        self.speed = speed
        self.generator = generator
        self.backup_path = cluster.directory / "backup"

    def pause_after_lockout(self) -> None:
        self._override_gate()
        self.cluster.send_order("lockout", self.gate, ORDER_WAIT_S)
        with self.cluster.suspend_process(signal.SIGCONT, self.site_index):
            time.sleep(PAUSE_S / self.speed)
        self.cluster.send_order("release", self.gate, ORDER_WAIT_S)

    def signal_processes(self) -> None:
        for site_index in [None, *self.generator.choices(range(len(self.cluster.sites)), k=8), None]:
            final_signal = self.generator.choice([signal.SIGCONT, signal.SIGKILL])
            with self.cluster.suspend_process(final_signal, site_index):
                time.sleep(self.generator.uniform(0, 120) / self.speed)

    def roll_back_site_disk(self) -> None:
        """The old disk holds an override that has been released since."""
        path = self.cluster.get_disk_path(self.site_index)
        self._override_gate()
        with self.cluster.suspend_process(signal.SIGCONT, self.site_index):
            shutil.copy(path, self.backup_path)
        self.cluster.send_order("release", self.gate, ORDER_WAIT_S)
        with self.cluster.suspend_process(signal.SIGCONT):
            with self.cluster.suspend_process(signal.SIGKILL, self.site_index):
                shutil.move(self.backup_path, path)
            time.sleep(PAUSE_S / self.speed)
        self._wait_for_recovery()

    def erase_site_disks(self) -> None:
        self._override_gate()
        for site_index in range(len(self.cluster.sites)):
            with self.cluster.suspend_process(signal.SIGKILL, site_index):
                self.cluster.get_disk_path(site_index).unlink()
        self._wait_for_recovery()

    def erase_historian_disk(self) -> None:
        """The disk is lost while a lockout is pending, and an override follows at once."""
        with self.cluster.suspend_process(signal.SIGKILL, self.site_index):
            self.cluster.send_order("lockout", self.gate, 0)
            self._replace_historian_disk()
        self._override_gate()
        self._wait_for_recovery()
        self.cluster.send_order("release", self.gate, ORDER_WAIT_S)

    def roll_back_historian_disk(self) -> None:
        with (open_database(self.cluster.database_path) as database,
              contextlib.closing(sqlite3.connect(self.backup_path)) as backup):
            database.backup(backup)
        self.cluster.wait_simulated(900)
        self.erase_historian_disk()

    def fill_site_disks(self) -> None:
        with self._fill_disk("controller"), self.cluster.history.record_event("full_disk") as event:
            event["pids_before"] = self.cluster.list_children("controller")
            time.sleep(FULL_DISK_S / self.speed)
            event["pids_after"] = self.cluster.list_children("controller")
            self.cluster.wait_simulated(1)  # Raises if the controllers have exited because the run is over.

    def fill_historian_disk(self) -> None:
        with self._fill_disk("historian"):
            time.sleep(FULL_DISK_S / self.speed)

    def _override_gate(self) -> None:
        self.cluster.send_order("override", self.gate, ORDER_WAIT_S, draw_setting(self.generator), 3600)

    def _replace_historian_disk(self) -> None:
        """Restores the backup if there is one."""
        path = self.cluster.database_path
        self.cluster.read_records()
        with self.cluster.suspend_process(signal.SIGKILL):
            for suffix in ("", "-wal", "-shm"):
                Path(f"{path}{suffix}").unlink(missing_ok=True)
            if self.backup_path.exists():
                Path(shutil.move(self.backup_path, path.parent)).rename(path)

    def _wait_for_recovery(self) -> None:
        self.cluster.wait_simulated(RECOVERY_S)
        self.cluster.wait_until(lambda: self.cluster.state["phase"] == "running"
                                and not self.cluster.state.get("missing_sites"))

    @contextlib.contextmanager
    def _fill_disk(self, role: str) -> Iterator[None]:
        mount_point = self.cluster.directory / role
        if not mount_point.is_mount():
            raise ValueError(f"{mount_point} is not a file system of its own")
        try:
            with open(mount_point / "filler", "wb", buffering=0) as file:
                while True:
                    file.write(bytes(1 << 20))
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise
        try:
            yield
        finally:
            (mount_point / "filler").unlink()


def draw_setting(generator: random.Random) -> float:
    """Returns a whole percentage that the control law is unlikely to command by itself."""
    return generator.choice([percent for percent in range(11, 90) if percent % 5]) / 100


FAULT_NAMES = [name for name in vars(FaultInjector) if not name.startswith("_")]
