"""Runs `stormmesh cluster` as real processes, on loopback addresses that belong to this test process."""

import contextlib
import csv
import json
import os
import shutil
import signal
import sqlite3
import subprocess
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any, TypeVar

import pytest
from all_storage import disable_storage_trial

Result = TypeVar("Result")

DEFAULT_PROGRAM = Path(__file__).resolve().parents[2] / "build/bin/stormmesh"
PROGRAM = os.environ.get("STORMMESH_PROGRAM", str(DEFAULT_PROGRAM))
SECRET = "5a" * 32
SITE_COUNT = 24
# Only a hung run reaches it, on any machine.
TIMEOUT_S = 600


def make_environment(secret: str | None) -> dict[str, str]:
    environment = {name: value for name, value in os.environ.items() if name != "STORMMESH_KEY"}
    return environment | ({"STORMMESH_KEY": secret} if secret else {})


def run_program(*arguments: object, secret: str | None = None) -> subprocess.CompletedProcess[str]:
    return subprocess.run([PROGRAM, *map(str, arguments)], env=make_environment(secret), text=True,
                          errors="replace", capture_output=True, timeout=TIMEOUT_S)


def wait_until(condition: Callable[[], Result]) -> Result:
    """Returns the first truthy result of `condition`."""
    deadline = time.monotonic() + TIMEOUT_S
    while not (result := condition()):
        assert time.monotonic() < deadline, "timeout"
        time.sleep(0.02)
    return result


def read_csv(path: Path) -> list[dict[str, str]]:
    with open(path, newline="") as file:
        return list(csv.DictReader(file))


class Launcher:
    """One `stormmesh cluster` process and its directory."""

    def __init__(self, directory: Path, arguments: Iterable[object], secret: str | None) -> None:
        self.directory = directory
        self.log_path = directory.with_suffix(".log")
        with open(self.log_path, "w") as log:
            self.process = subprocess.Popen([PROGRAM, "cluster", "--out", directory, *map(str, arguments)],
                                            env=make_environment(secret), stdout=log, stderr=log,
                                            start_new_session=True)

    def read_output(self) -> str:
        return self.log_path.read_text(errors="replace")

    def wait_for_exit(self, expected_status: int = 0) -> None:
        assert self.process.wait(TIMEOUT_S) == expected_status, self.read_output()
        wait_until(lambda: not self.list_children())

    def list_children(self, role: str = "") -> list[int]:
        """The pids of the live daemons that use this directory, whoever their parent is now."""
        pids = []
        for path in (directory / "cmdline" for directory in Path("/proc").glob("[0-9]*")):
            with contextlib.suppress(OSError):
                arguments = os.fsdecode(path.read_bytes()).split("\0")
                if arguments[1:2] == [str(self.directory)] and f"stormmesh-{role}" in arguments[0]:
                    pids.append(int(path.parent.name))
        return pids

    def signal_children(self, signal_number: int, role: str = "") -> None:
        for pid in self.list_children(role):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal_number)

    def kill(self) -> None:
        self.process.kill()
        self.wait_for_exit(-signal.SIGKILL)

    def replace_kernel_boot_id(self) -> None:
        """As after a power loss. The file keeps its time, because another one marks a restored copy."""
        path = self.directory / "state/sites/boot_id"
        path.write_text("another")
        os.utime(path, (0, 0))

    def query(self, statement: str) -> list[Any]:
        uri = f"file:{self.directory}/historian.sqlite?mode=ro"
        with contextlib.closing(sqlite3.connect(uri, uri=True, timeout=TIMEOUT_S)) as database:
            return database.execute(statement).fetchall()

    def wait_for_time(self, time_s: float) -> None:
        """Waits until the historian holds a record from `time_s` or later."""
        def has_record() -> bool:
            assert self.process.poll() is None, self.read_output()
            with contextlib.suppress(sqlite3.DatabaseError):
                return self.query(f"SELECT 1 FROM records WHERE time_ms >= {time_s * 1000} LIMIT 1") != []
            return False
        wait_until(has_record)

    def read_summary(self) -> Any:
        return json.loads((self.directory / "summary.json").read_text())


class Workspace:
    """A copy of a small generated city, and the launchers of one test."""

    def __init__(self, path: Path, city_directory: Path) -> None:
        self.path = path
        shutil.copytree(city_directory, path / "city")
        self.scenario = path / "city/scenario.toml"
        self.launchers: list[Launcher] = []
        sites = read_csv(path / "city/sites.csv")
        self.actuator_sites = {site["node"]: site["actuators"].split()[0] for site in sites
                               if site["actuators"] and site["gateway"] != "true"}

    def add_table(self, name: str, **keys: object) -> None:
        with open(self.scenario, "a") as file:
            file.write(f"\n[[{name}]]\n" + "".join(f"{key} = {json.dumps(keys[key])}\n" for key in keys))

    def write_hosts(self, host_count: int) -> None:
        # Process ids have 22 bits. Launchers without --hosts use 127.64.0.0/10 in the same way.
        address = ".".join(map(str, (0x7F800000 + os.getpid()).to_bytes(4, "big")))
        (self.path / "hosts").write_text("".join(f"{address}:{9000 + 100 * i}\n" for i in range(host_count)))

    def launch(self, *arguments: object, name: str = "out", secret: str | None = None, speed: float = 300,
               duration_h: float = 0.5) -> Launcher:
        arguments = (self.scenario, "--speed", speed, "--duration-h", duration_h, *arguments)
        self.launchers.append(Launcher(self.path / name, arguments, secret))
        return self.launchers[-1]

    def launch_host(self, index: int, *arguments: object, secret: str | None = SECRET,
                    **keywords: Any) -> Launcher:
        return self.launch("--hosts", self.path / "hosts", "--host-index", index, *arguments,
                           name=f"host{index}", secret=secret, **keywords)


def assert_promises_kept(summary: dict[str, Any]) -> None:
    """P1 to P4 were each checked and hold, and every log has reached the historian."""
    for name, promise in summary["promises"].items():
        assert promise["checked_count"] > 0 and promise["violation_count"] == 0, (name, promise)
    assert summary["log"]["undrained_sites"] == []


@pytest.fixture(scope="session")
def city_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    path = tmp_path_factory.mktemp("generated") / "city"
    result = run_program("generate", "--sites", SITE_COUNT, "--seed", 1, "--out", path)
    assert result.returncode == 0, result.stderr
    disable_storage_trial(path)
    return path


@pytest.fixture
def workspace(tmp_path: Path, city_directory: Path) -> Iterator[Workspace]:
    workspace = Workspace(tmp_path, city_directory)
    yield workspace
    for launcher in workspace.launchers:
        launcher.process.kill()
        launcher.process.wait()
