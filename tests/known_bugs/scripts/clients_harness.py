"""Extends the crews' harness with wall-clock offsets and PostgreSQL stores.

Durations that end in `_s` are simulated seconds unless their name says `real`.
"""

import contextlib
import mmap
import os
import shutil
import signal
import struct
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from shared_harnesses import load_harness

crews: Any = load_harness("crews")
SetupError = crews.SetupError
run_reproducer = crews.run_reproducer

POSTGRES_DIRECTORY = Path("/usr/lib/postgresql/15/bin")
FIRST_POSTGRES_PORT = 20050
# Adds the microseconds in the file CLOCK_OFFSET_PATH to CLOCK_REALTIME. Monotonic clocks are unchanged.
CLOCK_LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
static volatile long long* offset_us;
static int (*read_clock)(clockid_t, struct timespec*);
int clock_gettime(clockid_t id, struct timespec* result) {
  if (!read_clock) {
    offset_us = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("CLOCK_OFFSET_PATH"), O_RDONLY), 0);
    read_clock = dlsym(RTLD_NEXT, "clock_gettime");
  }
  int status = read_clock(id, result);
  if (id == CLOCK_REALTIME) {
    long long total_ns = result->tv_sec * 1000000000LL + result->tv_nsec + *offset_us * 1000;
    result->tv_sec = total_ns / 1000000000;
    result->tv_nsec = total_ns % 1000000000;
  }
  return status;
}
time_t time(time_t* result) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  return result ? *result = now.tv_sec : now.tv_sec;
}
"""


class PostgresServer:
    """A server with the default settings, which listens only in this network namespace."""

    def __init__(self, directory: Path, port: int) -> None:
        self.directory, self.port = directory, port
        self.uri = f"postgresql://postgres@127.0.0.1:{port}/postgres"
        self.process: subprocess.Popen[bytes] | None = None
        directory.mkdir(mode=0o700)
        shutil.chown(directory, "postgres")
        subprocess.run([POSTGRES_DIRECTORY / "initdb", "-D", directory, "--encoding", "UTF8", "--no-sync"],
                       user="postgres", cwd="/", capture_output=True, check=True)

    def start_server(self) -> None:
        with open(self.directory.with_suffix(".log"), "a") as log:
            self.process = subprocess.Popen(
                [POSTGRES_DIRECTORY / "postgres", "-D", self.directory, "-k", "", "-p", str(self.port)],
                user="postgres", cwd="/", stdout=log, stderr=log)
        for _ in range(600):
            if subprocess.run([POSTGRES_DIRECTORY / "pg_isready", "-q", "-d", self.uri]).returncode == 0:
                return
            time.sleep(0.1)
        raise SetupError(f"PostgreSQL on port {self.port} did not start within 60 real seconds")

    def signal_processes(self, number: int) -> None:
        """Signals the postmaster and its children."""
        if self.process:
            process_id = self.process.pid
            os.kill(process_id, number)
            for child_id in subprocess.run(["pgrep", "-P", str(process_id)], text=True,
                                           capture_output=True).stdout.split():
                with contextlib.suppress(ProcessLookupError):
                    os.kill(int(child_id), number)

    def stop_server(self) -> None:
        """An immediate shutdown, so the next start runs crash recovery."""
        if self.process:
            self.signal_processes(signal.SIGCONT)
            self.process.send_signal(signal.SIGQUIT)
            self.process.wait()
            self.process = None


class Deployment(crews.Deployment):  # type: ignore[misc]
    """Each site, and each historian together with its `watch`, has a wall clock of its own."""

    def __init__(self, root: Path, speed: float, uses_postgres: bool = False, **settings: Any) -> None:
        self.uses_postgres = uses_postgres
        self.servers: list[PostgresServer] = []
        self.clock_offsets: dict[str, mmap.mmap] = {}
        root.chmod(0o755)
        subprocess.run(["cc", "-shared", "-fPIC", "-O2", "-x", "c", "-", "-o", root / "clock.so"],
                       input=CLOCK_LIBRARY_SOURCE, text=True, check=True)
        super().__init__(root, speed, **settings)

    def run_checked(self, *words: Any) -> str:
        if words[0] == "commission" and self.uses_postgres:
            text = (self.root / "field.toml").read_text()
            for index in range(text.count("[historian")):
                server = PostgresServer(self.root / f"postgres-{index + 1}", FIRST_POSTGRES_PORT + index)
                self.servers.append(server)
                server.start_server()
                text = text.replace(f"{self.root}/store-{index + 1}/historian.sqlite", server.uri)
            (self.root / "field.toml").write_text(text)
        return str(super().run_checked(*words))

    def make_clock_environment(self, machine_name: str) -> dict[str, str]:
        path = self.root / f"clock-{machine_name}"
        if machine_name not in self.clock_offsets:
            path.write_bytes(bytes(8))
            with open(path, "r+b") as file:
                self.clock_offsets[machine_name] = mmap.mmap(file.fileno(), 8)
        return {"LD_PRELOAD": str(self.root / "clock.so"), "CLOCK_OFFSET_PATH": str(path)}

    def add_program(self, name: str, port: int, disk: Path | None, *command: Any) -> Any:
        environment = self.make_clock_environment(name.replace("watch-", "historian-"))
        return super().add_program(name, port, disk, "env",
                                   *(f"{key}={value}" for key, value in environment.items()), *command)

    def set_clock_offset(self, machine_name: str, offset_s: float) -> None:
        self.clock_offsets[machine_name][:] = struct.pack("q", round(offset_s / self.speed * 1e6))

    def share_stores(self) -> None:
        """Restarts each `watch` with the unedited historian files, so that it opens every store."""
        for watch in self.watches:
            watch.stop_process()
            for path in self.path.glob("historian*.toml"):
                shutil.copy(path, watch.disk)
            watch.start_process()
        self.wait_until_running()

    def query_store(self, historian_index: int, statement: str, *parameters: Any) -> list[Any]:
        if not self.uses_postgres:
            return list(super().query_store(historian_index, statement, *parameters))
        result = subprocess.run(
            [POSTGRES_DIRECTORY / "psql", "-XAtc", f"SELECT row_to_json(r) FROM ({statement}) r",
             self.servers[historian_index].uri + "?connect_timeout=2"], text=True, capture_output=True)
        if result.returncode != 0:
            raise crews.sqlite3.OperationalError(result.stderr)
        return [tuple(crews.json.loads(line).values()) for line in result.stdout.splitlines()]

    def list_alarms(self, watch_index: int, name: str) -> list[dict[str, Any]]:
        return [alarm for alarm in (self.read_state(watch_index) or {}).get("alarms", [])
                if alarm["occurrences"][0]["alarm"] == name]

    def list_series(self, watch_index: int, prefix: str) -> list[str]:
        status, text = self.send_request(watch_index, "/metrics")
        return [line for line in text.splitlines() if status == 200 and line.startswith(prefix)]

    def start_spill(self, site_name: str) -> None:
        """Raises the level to the site's limit, and its outfall's count by 50 L/s, until `stop_spill`."""
        plc = self.plcs[site_name]
        plc.is_spilling, dry_level_m = True, plc.level_m
        index = plc.config["totaliser_names"].index(f"CSO_{site_name}")

        def run_spill() -> None:
            while plc.is_spilling:
                plc.level_m = min(plc.level_m + 0.05, plc.config["site"]["max_depth_m"] - 0.1)
                plc.totals_ml[index] += 50_000 * (plc.level_m >= plc.config["site"]["max_depth_m"] - 0.11)
                self.sleep_seconds(1)
            while plc.level_m > dry_level_m:
                plc.level_m = max(dry_level_m, plc.level_m - 0.05)
                self.sleep_seconds(1)

        crews.threading.Thread(target=run_spill, daemon=True).start()

    def stop_spill(self, site_name: str) -> None:
        self.plcs[site_name].is_spilling = False

    def stop_programs(self) -> None:
        super().stop_programs()
        for server in self.servers:
            server.stop_server()


@contextlib.contextmanager
def run_deployment(speed: float, clock_offsets_s: dict[str, float] | None = None,
                   **settings: Any) -> Iterator[Deployment]:
    with tempfile.TemporaryDirectory(prefix="stormmesh-clients-") as directory:
        deployment = Deployment(Path(directory), speed, **settings)
        try:
            for machine_name, offset_s in (clock_offsets_s or {}).items():
                deployment.set_clock_offset(machine_name, offset_s)
            deployment.start_programs()
            yield deployment
        finally:
            deployment.stop_programs()
