"""The machines of a deployment: a directory as the disk, and the processes that run on it."""

import contextlib
import os
import re
import shutil
import signal
import sqlite3
import subprocess
import time
from pathlib import Path
from typing import NamedTuple

from .network import FIRST_SITE_PORT, HISTORIAN_PORTS, WATCH_PORTS

POSTGRES_DIRECTORY = Path("/usr/lib/postgresql/15/bin")
POSTGRES_PORT = 5432
CONFIG_NAMES = ("historian.toml", "historian-2.toml")
CERTIFICATE_NAME, PRIVATE_KEY_NAME = "watch.crt", "watch.key"
QUERY_TIMEOUT_S = 60


class RunPaths(NamedTuple):
    program: Path
    run_directory: Path
    host_directory: Path  # The evidence, which a power loss must not damage.
    disk_directory: Path


def run_command(*words: object) -> str:
    result = subprocess.run(list(map(str, words)), text=True, capture_output=True)
    if result.returncode != 0:
        raise RuntimeError(f"{words[0]} {words[1]} exited {result.returncode}: {result.stderr}")
    return result.stdout


def sync_tree(directory: Path) -> None:
    """Unlike `sync`, this leaves the other machines' writes to the next power loss."""
    for path in (*directory.rglob("*"), directory, directory.parent):
        descriptor = os.open(path, os.O_RDONLY)
        os.fsync(descriptor)
        os.close(descriptor)


class Machine:
    def __init__(self, name: str, port: int, host: str, paths: RunPaths) -> None:
        self.name = name
        self.port = port
        self.host = host
        self.program, self.run_directory, self.host_directory, disk_directory = paths
        self.disk = disk_directory / name
        self.image = disk_directory / "images" / name
        self.processes: list[subprocess.Popen[bytes]] = []

    def install_files(self) -> None:
        raise NotImplementedError

    def start_programs(self) -> None:
        raise NotImplementedError

    def start_process(self, *words: object) -> subprocess.Popen[bytes]:
        with open(self.host_directory / "logs" / f"{self.name}.log", "a") as log:
            return subprocess.Popen(list(map(str, words)), stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                                    cwd=self.disk)

    def send_signal(self, number: signal.Signals) -> None:
        for process in self.processes:
            process.send_signal(number)

    def list_exit_statuses(self) -> list[int]:
        """Of the processes that have ended by themselves."""
        return [process.returncode for process in self.processes if process.poll() is not None]

    def stop_programs(self, number: signal.Signals = signal.SIGKILL) -> None:
        self.send_signal(number)
        while self.processes:
            self.processes.pop().wait()

    def erase_disk(self) -> None:
        shutil.rmtree(self.disk)
        self.install_files()
        sync_tree(self.disk)

    def save_image(self) -> None:
        self.send_signal(signal.SIGSTOP)
        shutil.copytree(self.disk, self.image, symlinks=True)
        self.send_signal(signal.SIGCONT)
        sync_tree(self.image)

    def restore_image(self) -> None:
        shutil.rmtree(self.disk)
        self.image.rename(self.disk)


class SiteMachine(Machine):
    def __init__(self, name: str, index: int, host: str, paths: RunPaths) -> None:
        super().__init__(name, FIRST_SITE_PORT + index, host, paths)

    def install_files(self) -> None:
        shutil.copytree(self.run_directory / "deployment/sites" / self.name, self.disk)

    def start_programs(self) -> None:
        lease_path = self.host_directory / "leases" / self.name
        options = [] if lease_path.exists() else ["--last-epoch", "0"]
        self.processes = [self.start_process(f"{self.program}-controller", "--config", "controller.toml",
                                             "--lease-trace", lease_path, *options)]


class HistorianMachine(Machine):
    """A historian on SQLite, and a `watch` that can open only this machine's store."""

    def __init__(self, index: int, host: str, paths: RunPaths) -> None:
        self.index = index
        super().__init__(f"historian-{index + 1}", HISTORIAN_PORTS[index], host, paths)

    def install_files(self) -> None:
        """The accounts are left out, since the manual says that they come from the historians."""
        shutil.copytree(self.run_directory / "deployment", self.disk / "deployment",
                        ignore=shutil.ignore_patterns("root.key", "accounts.json*", "sites"))
        # Nothing writes these files, and a slow disk would take minutes to sync a copy of each.
        (self.disk / "deployment/sites").symlink_to(self.run_directory / "deployment/sites")
        shutil.copy(self.disk / "deployment" / CONFIG_NAMES[self.index], self.disk / CONFIG_NAMES[0])
        peer_path = self.disk / "deployment" / CONFIG_NAMES[1 - self.index]
        peer_path.write_text(re.sub("(?m)^store = .*", f'store = "{self.disk}/remote/historian.sqlite"',
                                    peer_path.read_text()))

    def start_programs(self) -> None:
        self.processes = [
            self.start_process(f"{self.program}-historian", "--config", self.disk / CONFIG_NAMES[0]),
            self.start_process(self.program, "watch", "deployment", "--bind", self.host,
                               "--port", WATCH_PORTS[self.index],
                               "--tls-cert", self.run_directory / CERTIFICATE_NAME,
                               "--tls-key", self.run_directory / PRIVATE_KEY_NAME)]

    def make_query_command(self, statements: list[str]) -> list[str]:
        return ["sqlite3", "-readonly", "-csv", str(self.disk / "historian.sqlite"), "BEGIN", *statements]

    def query_store(self, *statements: str) -> list[str] | None:
        """Returns the CSV lines of one snapshot, or None if the store cannot be read."""
        with contextlib.suppress(subprocess.SubprocessError):
            return subprocess.run(self.make_query_command(list(statements)), text=True, capture_output=True,
                                  check=True, timeout=QUERY_TIMEOUT_S).stdout.splitlines()
        return None

    def copy_store(self, path: Path) -> None:
        with contextlib.closing(sqlite3.connect(self.disk / "historian.sqlite")) as database:
            database.execute("VACUUM INTO ?", [str(path)])


class PostgresHistorianMachine(HistorianMachine):
    """The same with a PostgreSQL server, which listens only on the loopback interface."""

    URI = f"postgresql://postgres@127.0.0.1:{POSTGRES_PORT}/postgres"
    database: subprocess.Popen[bytes] | None = None

    def start_postgres_program(self, name: str, *arguments: object) -> subprocess.Popen[bytes]:
        return self.start_process("setpriv", "--reuid", "postgres", "--regid", "postgres", "--clear-groups",
                                  POSTGRES_DIRECTORY / name, "-D", "postgres", *arguments)

    def install_files(self) -> None:
        super().install_files()
        (self.disk / "postgres").mkdir(0o700)
        shutil.chown(self.disk / "postgres", "postgres")
        if self.start_postgres_program("initdb", "--encoding", "UTF8", "--no-sync").wait() != 0:
            raise RuntimeError(f"initdb failed; see logs/{self.name}.log")

    def start_database(self) -> None:
        self.database = self.start_postgres_program("postgres", "-p", POSTGRES_PORT, "-k", "")
        while not self.query_store("SELECT 1"):
            if self.database.poll() is not None:
                raise RuntimeError(f"postgres has exited; see logs/{self.name}.log")
            time.sleep(0.1)

    def crash_database(self) -> None:
        if self.database:
            self.database.send_signal(signal.SIGQUIT)
            self.database.wait()

    def start_programs(self) -> None:
        self.start_database()
        super().start_programs()

    def stop_programs(self, number: signal.Signals = signal.SIGKILL) -> None:
        super().stop_programs(number)
        self.crash_database()

    def make_query_command(self, statements: list[str]) -> list[str]:
        return ["psql", "-qtX", "--csv", "-v", "ON_ERROR_STOP=1", self.URI,
                *(f"--command={text}" for text in ["BEGIN ISOLATION LEVEL REPEATABLE READ", *statements])]
