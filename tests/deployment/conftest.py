"""Runs the installed programs of the pilot example against pymodbus, on this test process's own loopback."""

import asyncio
import contextlib
import logging
import os
import re
import shutil
import sqlite3
import subprocess
import sys
import threading
import tomllib
import urllib.error
import urllib.request
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
sys.path += [str(ROOT / "tests"), str(ROOT / "examples/pilot")]
from cluster.conftest import PROGRAM, TIMEOUT_S, run_program, wait_until  # noqa: E402
from plcs import READ_INPUT, TOTAL_ADDRESS, Gate, Plc, compute_test_stamp, create_server  # noqa: E402

logging.getLogger("pymodbus").setLevel(logging.CRITICAL)

SPEED = 50
FIRST_CLOCK_EPOCH = 1_000_000
# Process ids have 22 bits.
HOST = ".".join(map(str, (0x7F800000 + os.getpid()).to_bytes(4, "big")))
OWN_STORE = ("--store", "historian.sqlite")  # For `restore`.
GATE_SITES = ["R2", "N3", "R6", "N7"]


def replace_text(path, pattern, replacement):
    text, count = re.subn(pattern, replacement, path.read_text(), flags=re.MULTILINE)
    assert count > 0, pattern
    path.write_text(text)


def list_keys(path):
    return set(re.findall(r"\b[0-9a-f]{64}\b", path.read_text()))


class ObservedPlc(Plc):
    """Counts requests, and misbehaves on demand."""

    def __init__(self, site, gate_count):
        self.frozen_clock_ms = None
        self.gates = [Gate() for _ in range(gate_count)]
        super().__init__(self.gates, SPEED)
        self.program.test_stamp = compute_test_stamp(site, gate_count)
        self.read_count = 0
        self.written_addresses = []
        self.refuses_requests = False
        self.pending_steps_litres = []

    def read_clock_ms(self):
        return self.frozen_clock_ms or super().read_clock_ms()

    def validate(self, *arguments):
        return not self.refuses_requests and super().validate(*arguments)

    def getValues(self, function_code, address, count=1):
        self.read_count += 1
        reads_meter = function_code == READ_INPUT and address <= TOTAL_ADDRESS < address + count
        if reads_meter and self.pending_steps_litres:
            self.total_litres += self.pending_steps_litres.pop(0)
        return super().getValues(function_code, address, count)

    def start_spill(self, litres: int) -> None:
        """Adds 1 litre at the meter's next read, and the rest at the one after. After 15 minutes at a low
        level, a site marks a large first step as unknown."""
        self.pending_steps_litres.extend([1, litres - 1])

    def setValues(self, function_code, address, values):
        self.written_addresses.append(address)
        super().setValues(function_code, address, values)

    def wait_for_reads(self, count=20):
        expected_count = self.read_count + count
        wait_until(lambda: self.read_count >= expected_count)


class Pilot:
    """A copy of the example, its deployment, and the processes and servers of one test."""

    def __init__(self, path):
        shutil.copytree(ROOT / "examples/pilot", path, dirs_exist_ok=True)
        replace_text(path / "field.toml", r"127\.0\.0\.1", HOST)
        self.path = path
        self.scenario = path / "scenario.toml"
        self.deployment = path / "deployment"
        self.processes = {}
        self.log_offsets = {}  # Of each program's last start.
        self.plcs = {}
        self.servers = {}
        self.loop = asyncio.new_event_loop()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def run_in_loop(self, coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self.loop).result(TIMEOUT_S)

    def edit_sites(self, pattern, replacement):
        replace_text(self.path / "sites.csv", pattern, replacement)

    def commission(self, mode="mesh", speed=SPEED):
        self.edit_sites(",(shadow|mesh)$", "," + mode)
        result = run_program("commission", self.scenario, "--field", self.path / "field.toml",
                             "--out", self.deployment, "--speed", speed)
        assert result.returncode == 0, result.stderr

    def run_command(self, command, *arguments, expected_status=0):
        result = run_program(command, self.deployment, *arguments)
        assert result.returncode == expected_status, result.stdout + result.stderr
        return result.stdout + result.stderr

    def apply_scenario(self, *arguments, expected_status=0):
        return self.run_command("apply", self.scenario, *arguments, expected_status=expected_status)

    def send_order(self, action, asset, *arguments):
        output = self.run_command(action, asset, "--by", "alice", "--wait-s", TIMEOUT_S / 2, *arguments)
        assert "acknowledged" in output

    def list_sites(self):
        return sorted(path.name for path in (self.deployment / "sites").iterdir())

    def get_config_path(self, name):
        relative_path = "historian.toml" if name == "historian" else f"sites/{name}/controller.toml"
        return self.deployment / relative_path

    def get_machine_path(self, name):
        """A site runs from its own copy, as on its own machine."""
        return self.get_config_path(name) if name == "historian" else self.path / name / "controller.toml"

    def read_config(self, name):
        return tomllib.loads(self.get_config_path(name).read_text())

    def read_running_config(self, name):
        return tomllib.loads(self.get_machine_path(name).read_text())

    def start_plc(self, site):
        config = self.read_config(site)
        if site not in self.plcs:
            self.plcs[site] = ObservedPlc(site, len(config["actuator_names"]))

        async def start_server():
            server = create_server(self.plcs[site], config["modbus"]["tcp"])
            self.servers[site] = server, asyncio.create_task(server.serve_forever())
            await server.serving
        self.run_in_loop(start_server())
        return self.plcs[site]

    def stop_plc(self, site):
        async def stop_server():
            server, _ = self.servers.pop(site)
            for connection in list(server.active_connections.values()):
                connection.transport.abort()
            server.server.close()
            await server.server.wait_closed()
        self.run_in_loop(stop_server())

    def start_program(self, name, program=None, options=None):
        """Without `options`, a site's first start is in epoch 1, whenever the historian starts."""
        if options is None:
            is_new_site = name != "historian" and not (self.path / f"{name}.log").exists()
            options = ["--last-epoch", "0"] if is_new_site else []
        path = self.get_machine_path(name)
        if not path.exists():
            path.parent.mkdir(exist_ok=True)
            shutil.copy(self.get_config_path(name), path)
        program = program or f"{PROGRAM}-{'historian' if name == 'historian' else 'controller'}"
        options = options if name == "historian" else [*options, "--lease-trace", path.with_name("leases")]
        with open(self.path / f"{name}.log", "a") as log:
            self.log_offsets[name] = len(self.read_log(name))
            self.processes[name] = subprocess.Popen([program, "--config", path, *options], stderr=log)

    def kill_program(self, name):
        process = self.processes.pop(name)
        process.kill()
        process.wait()

    def start_everything(self):
        for site in self.list_sites():
            self.start_plc(site)
            self.start_program(site)
        self.start_program("historian")
        wait_until(lambda: self.list_sites_with("boot") == self.list_sites())

    def read_log(self, name):
        return (self.path / f"{name}.log").read_text()

    def wait_for_log(self, name, text):
        wait_until(lambda: text in self.read_log(name) or self.processes[name].poll() is not None)
        assert text in self.read_log(name)

    def query(self, statement, *values):
        uri = f"file:{self.deployment}/historian.sqlite?mode=ro"
        with contextlib.closing(sqlite3.connect(uri, uri=True, timeout=TIMEOUT_S)) as database:
            return database.execute(statement, values).fetchall()

    def list_sites_with(self, kind):
        """Empty until the historian has created its database."""
        with contextlib.suppress(sqlite3.DatabaseError):
            return sorted({site for site, in self.query("SELECT site FROM records WHERE kind = ?", kind)})
        return []

    def sum_spill_ml(self, site):
        return self.query("SELECT total(volume_ml) FROM records WHERE site = ?", site)[0][0]

    def wait_for_reading(self, site: str) -> None:
        """Waits until the historian has a count from the site's present boot, since an earlier rise may be
        suspect. An outfall without a meter has overflow records too, from the first sample on."""
        def has_reading() -> bool:
            epochs = re.findall(r"booted into epoch (\d+)", self.read_log(site)[self.log_offsets[site]:])
            return bool(epochs and self.query(
                "SELECT 1 FROM records WHERE site = ? AND epoch = ? AND kind = 'overflow' "
                "AND reason NOT IN ('below_crest', 'over_crest', 'no_level')", site, int(epochs[-1])))

        # `apply` may return before the boot that its change causes, which takes a few reads.
        if "is in force" in self.read_log(site).rpartition("booted into epoch")[2]:
            self.plcs[site].wait_for_reads(40)
        wait_until(has_reading)

    def add_spill(self, site, litres):
        """Moves the site's meter, and waits until the historian has the volume."""
        self.wait_for_reading(site)
        expected_ml = self.sum_spill_ml(site) + 1000 * litres
        self.plcs[site].start_spill(litres)
        wait_until(lambda: self.sum_spill_ml(site) >= expected_ml)
        assert self.sum_spill_ml(site) == expected_ml

    def close(self):
        for name in list(self.processes):
            self.kill_program(name)
        for site in list(self.servers):
            self.stop_plc(site)
        self.loop.call_soon_threadsafe(self.loop.stop)


@pytest.fixture
def pilot(tmp_path):
    with contextlib.closing(Pilot(tmp_path)) as pilot:
        yield pilot


@pytest.fixture
def running_pilot(pilot):
    pilot.commission()
    pilot.start_everything()
    return pilot


@pytest.fixture
def fetch_dashboard(pilot):
    def is_serving() -> bool:
        """Without accounts, `watch` answers 503 until a historian has answered it."""
        try:
            return bool(fetch("/api/session"))
        except urllib.error.HTTPError as error:
            return error.code != 503

    def fetch(path):
        if "watch" not in pilot.processes:
            process = subprocess.Popen([PROGRAM, "watch", pilot.deployment, "--port", "0"], text=True,
                                       stdout=subprocess.PIPE)
            pilot.processes["watch"] = process
            urls.append(process.stdout.readline().split()[-1])
            wait_until(is_serving)
        with opener.open(urls[-1].rstrip("/") + path, timeout=TIMEOUT_S) as response:
            return response.read().decode()
    urls, opener = [], urllib.request.build_opener(urllib.request.ProxyHandler({}))
    return fetch
