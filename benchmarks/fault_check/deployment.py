"""Commissions a city with two historians and rain gauges, and starts its programs."""

import csv
import shutil
import subprocess
import time
import tomllib
from pathlib import Path
from typing import NamedTuple

from .history import Clock, HistoryWriter
from .machines import HistorianMachine, Machine, PostgresHistorianMachine, SiteMachine
from .network import FIRST_PLC_PORT, FIRST_SITE_PORT, HISTORIAN_PORTS, HOST

START_TIMEOUT_S = 300
RAIN_GAUGE_SETTING = 'modbus.rain_gauge = { counter = { address = 40, type = "uint32" }, tip_mm = 0.001 }\n'


class Asset(NamedTuple):
    name: str
    site_index: int
    actuator_index: int


class Deployment:
    def __init__(self, program: Path, directory: Path, scenario: Path, speed: float,
                 gauge_faults: str) -> None:
        self.program = program
        self.directory = directory
        self.path = directory / "deployment"
        for name in ("logs", "leases", "images"):
            (directory / name).mkdir(parents=True)
        self.scenario = directory / "city/storm.toml"
        shutil.copytree(scenario.parent, self.scenario.parent)
        self.scenario.write_text(scenario.read_text())
        self.run_command("check", self.scenario, "--write-sites", directory / "sites.csv")
        with open(directory / "sites.csv", newline="") as file:
            self.site_rows = list(csv.DictReader(file))
        self.write_field_settings()
        self.run_command("commission", self.scenario, "--field", directory / "field.toml", "--out", self.path,
                         "--speed", speed)
        self.scenario.write_text(scenario.read_text() + gauge_faults)
        calendar = tomllib.loads((self.path / "deployment.toml").read_text())["calendar"]
        self.clock = Clock(calendar["start_unix_s"], speed)
        self.history = HistoryWriter(directory / "history.jsonl", self.clock)
        self.assets = [Asset(name, site_index, index) for site_index, row in enumerate(self.site_rows)
                       for index, name in enumerate(row["actuators"].split())]
        self.sites = [SiteMachine(row["node"], index, program, directory)
                      for index, row in enumerate(self.site_rows)]
        self.sqlite_historian = HistorianMachine(0, program, directory)
        self.postgres_historian = PostgresHistorianMachine(1, program, directory)
        self.historians = [self.sqlite_historian, self.postgres_historian]

    def run_command(self, *words: object) -> str:
        result = subprocess.run([self.program, *map(str, words)], text=True, capture_output=True)
        if result.returncode != 0:
            raise RuntimeError(f"stormmesh {words[0]} exited {result.returncode}: {result.stderr}")
        return result.stdout

    def write_field_settings(self) -> None:
        text = (f'[historian]\naddress = "{HOST}:{HISTORIAN_PORTS[0]}"\n'
                f'store = "{self.directory}/disks/historian-1/historian.sqlite"\n'
                f'[historian_2]\naddress = "{HOST}:{HISTORIAN_PORTS[1]}"\n'
                f'store = "{PostgresHistorianMachine.URI}"\n')
        for index, row in enumerate(self.site_rows):
            text += (f'[sites."{row["node"]}"]\naddress = "{HOST}:{FIRST_SITE_PORT + index}"\n'
                     f'modbus.tcp = "{HOST}:{FIRST_PLC_PORT + index}"\n')
            if row["rain_gauge"]:
                text += RAIN_GAUGE_SETTING
        (self.directory / "field.toml").write_text(text)

    def create_token(self, name: str, role: str) -> str:
        self.run_command("account", "add", self.path, name, "--role", role, "--no-password")
        return self.run_command("token", "add", self.path, name, "check").strip()

    def list_machines(self) -> list[Machine]:
        return [*self.historians, *self.sites]

    def start_storm(self, duration_h: float) -> subprocess.Popen[bytes]:
        log_path = self.directory / "logs/plant.log"
        with open(log_path, "w") as log:
            plant = subprocess.Popen([self.program, "rehearse", self.path, self.scenario, "--duration-h",
                                      str(duration_h), "--out", self.directory / "plant"],
                                     stdout=log, stderr=log)
        deadline = time.monotonic() + START_TIMEOUT_S
        while "has started" not in log_path.read_text():
            if plant.poll() is not None or time.monotonic() > deadline:
                raise RuntimeError(f"the storm has not started: {log_path.read_text()}")
            time.sleep(0.05)
        return plant
