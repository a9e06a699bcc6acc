"""A prepared run as one of its hosts sees it."""

import subprocess
import tomllib
from pathlib import Path
from typing import NamedTuple

from .history import Clock, HistoryWriter
from .layout import read_settings, read_site_rows
from .machines import HistorianMachine, Machine, PostgresHistorianMachine, RunPaths, SiteMachine, run_command


class Asset(NamedTuple):
    name: str
    site_index: int
    actuator_index: int


class Deployment:
    def __init__(self, program: Path, directory: Path, host: str) -> None:
        self.program = program
        self.directory = directory
        self.host = host
        self.settings = settings = read_settings(directory)
        if host not in settings.list_hosts():
            raise ValueError(f"the host is {host}; expected one of {settings.list_hosts()}")
        self.path = directory / "deployment"
        self.scenario = directory / "city/storm.toml"
        self.host_directory = directory / "hosts" / host
        self.paths = paths = RunPaths(program, directory, self.host_directory, Path(settings.disk_directory))
        self.site_rows = read_site_rows(directory)
        calendar = tomllib.loads((self.path / "deployment.toml").read_text())["calendar"]
        self.clock = Clock(calendar["start_unix_s"], settings.speed)
        self.history = HistoryWriter(self.host_directory / "history.jsonl", self.clock, host)
        self.assets = [Asset(name, site_index, index) for site_index, row in enumerate(self.site_rows)
                       for index, name in enumerate(row["actuators"].split())]
        site_hosts = settings.assign_site_hosts(self.site_rows)
        self.sites = [SiteMachine(row["node"], index, site_hosts[index], paths)
                      for index, row in enumerate(self.site_rows)]
        self.sqlite_historian = HistorianMachine(0, settings.historian_hosts[0], paths)
        self.postgres_historian = PostgresHistorianMachine(1, settings.historian_hosts[1], paths)
        self.historians = [self.sqlite_historian, self.postgres_historian]

    def list_local_historians(self) -> list[HistorianMachine]:
        return [machine for machine in self.historians if machine.host == self.host]

    def list_local_machines(self) -> list[Machine]:
        return [machine for machine in (*self.historians, *self.sites) if machine.host == self.host]

    def create_token(self, name: str, role: str) -> str:
        run_command(self.program, "account", "add", self.path, name, "--role", role, "--no-password")
        return run_command(self.program, "token", "add", self.path, name, "check").strip()

    def start_plant(self, duration_h: float) -> subprocess.Popen[bytes]:
        with open(self.host_directory / "logs/plant.log", "w") as log:
            return subprocess.Popen([self.program, "rehearse", self.path, self.scenario, "--duration-h",
                                     str(duration_h), "--out", self.directory / "plant"],
                                    stdout=log, stderr=log)
