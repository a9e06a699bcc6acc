"""The settings of a run, and the host of each program. Every host reads the same file."""

import csv
import json
from pathlib import Path
from typing import NamedTuple

SETTINGS_NAME = "settings.json"


class Settings(NamedTuple):
    speed: float
    seed: int
    viewer_count: int
    crew_count: int
    has_faults: bool
    disk_directory: str
    # IPv4 addresses. The plant's host also runs the clients.
    plant_host: str
    historian_hosts: list[str]
    site_hosts: list[str]

    def save(self, directory: Path) -> None:
        (directory / SETTINGS_NAME).write_text(json.dumps(self._asdict(), indent=2) + "\n")

    def list_hosts(self) -> list[str]:
        return list(dict.fromkeys([self.plant_host, *self.historian_hosts, *self.site_hosts]))

    def assign_site_hosts(self, site_rows: list[dict[str, str]]) -> list[str]:
        """Gateways alternate between the hosts. The other sites form ranges, which keeps most pipe neighbours
        on one host."""
        host_count = len(self.site_hosts)
        gateway_indices = [index for index, row in enumerate(site_rows) if row["gateway"] == "true"]
        return [self.site_hosts[gateway_indices.index(index) % host_count if index in gateway_indices
                                else index * host_count // len(site_rows)] for index in range(len(site_rows))]


def read_settings(directory: Path) -> Settings:
    return Settings(**json.loads((directory / SETTINGS_NAME).read_text()))


def read_site_rows(directory: Path) -> list[dict[str, str]]:
    with open(directory / "sites.csv", newline="") as file:
        return list(csv.DictReader(file))
