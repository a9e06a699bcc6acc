"""The installed programs of the pilot example, with several historians."""

import contextlib
import json
import shutil
import signal
import sqlite3
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest

sys.path.append(str(Path(__file__).resolve().parents[1]))
from analysis.dashboard import start_watcher  # noqa: E402
from deployment.conftest import (HOST, PROGRAM, SPEED, TIMEOUT_S, Pilot, fetch_dashboard,  # noqa: E402, F401
                                 pilot, replace_text, run_program, wait_until)

SECOND_HISTORIAN = f'[historian_2]\naddress = "{HOST}:7399"\n\n'
RECORDS = "SELECT site, epoch, sequence, kind, volume_ml FROM records"


def add_historian(field_path: Path, table: str = SECOND_HISTORIAN) -> None:
    replace_text(field_path, r"^\[historian\]", table + "[historian]")


def start_historian(rig: Pilot, stem: str) -> None:
    with open(rig.path / f"{stem}.log", "a") as log:
        rig.processes[stem] = subprocess.Popen(
            [f"{PROGRAM}-historian", "--config", rig.deployment / f"{stem}.toml"], stderr=log)


def query_store(rig: Pilot, stem: str, statement: str) -> set[Any]:
    """Empty until the historian has created its store."""
    uri = f"file:{rig.deployment}/{stem}.sqlite?mode=ro"
    with contextlib.suppress(sqlite3.DatabaseError):
        with contextlib.closing(sqlite3.connect(uri, uri=True, timeout=TIMEOUT_S)) as database:
            return set(database.execute(statement))
    return set()


def wait_until_caught_up(rig: Pilot, stem: str) -> None:
    wait_until(lambda: query_store(rig, stem, "SELECT count(*) FROM lacking_sites, heartbeat") == {(0,)}
               and query_store(rig, stem, "SELECT is_catching_up FROM heartbeat") == {(0,)})


def list_alarms(fetch: Callable[[str], str]) -> list[str]:
    state = json.loads(fetch("/api/state"))
    return [alarm["alarm"] for alarm in state.get("alarms", []) if "cleared_s" not in alarm]


def test_a_second_historian_joins_and_carries_on_when_the_first_is_destroyed(
        pilot: Pilot, fetch_dashboard: Callable[[str], str]) -> None:  # noqa: F811
    pilot.commission()
    pilot.start_everything()
    pilot.add_spill("INLET", 5)
    pilot.send_order("lockout", "G_N3")
    add_historian(pilot.deployment / "field.toml")
    assert "historian_2: new historian" in pilot.apply_scenario()
    records = query_store(pilot, "historian", RECORDS)
    start_historian(pilot, "historian-2")
    wait_until_caught_up(pilot, "historian-2")
    assert query_store(pilot, "historian-2", RECORDS) >= records
    assert json.loads(fetch_dashboard("/api/state"))["phase"] != "waiting"

    pilot.kill_program("historian")
    for path in pilot.deployment.glob("historian.sqlite*"):
        path.unlink()
    pilot.send_order("lockout", "G_R2")
    pilot.send_order("release", "G_N3")
    wait_until(lambda: "historian_down" in list_alarms(fetch_dashboard))
    wait_until(lambda: json.loads(fetch_dashboard("/api/state"))["silent_historians"] == ["historian"])
    assert json.loads(fetch_dashboard("/api/state"))["phase"] in ("running", "catching_up")

    records = query_store(pilot, "historian-2", RECORDS)
    start_historian(pilot, "historian")
    wait_until_caught_up(pilot, "historian")
    assert query_store(pilot, "historian", RECORDS) >= records
    assert pilot.sum_spill_ml("INLET") == 5000
    wait_until(lambda: "historian_down" not in list_alarms(fetch_dashboard))

    replace_text(pilot.deployment / "field.toml", r"^\[historian_2\]\naddress.*\n", "")
    assert "historian_2: removed" in pilot.apply_scenario()
    assert not (pilot.deployment / "historian-2.toml").exists()
    pilot.send_order("release", "G_R2")


def test_apply_keeps_a_historian_from_which_the_other_has_yet_to_refill(pilot: Pilot) -> None:  # noqa: F811
    add_historian(pilot.path / "field.toml")
    pilot.commission()
    start_historian(pilot, "historian-2")
    pilot.start_everything()
    wait_until(lambda: query_store(pilot, "historian", RECORDS + " WHERE NOT is_provisional"))
    for stem in ("historian-2", "historian"):
        pilot.kill_program(stem)
    for path in pilot.deployment.glob("historian.sqlite*"):
        path.unlink()
    replace_text(pilot.deployment / "field.toml", r"^\[historian_2\]\naddress.*\n", "")

    def assert_refusal(*options: str) -> None:
        result = run_program("apply", pilot.deployment, pilot.scenario, *options)
        assert result.returncode == 1 and "may lack history that only historian_2" in result.stderr, result
        assert (pilot.deployment / "historian-2.toml").exists()

    assert_refusal("--offline")
    start_historian(pilot, "historian")
    wait_until(lambda: query_store(pilot, "historian", "SELECT alarm FROM store_alarms")
               >= {("historian_down",)})
    assert_refusal("--wait-s", "10")
    start_historian(pilot, "historian-2")
    wait_until_caught_up(pilot, "historian")
    assert "historian_2: removed" in pilot.apply_scenario()


def test_orders_pass_a_paused_historian_which_then_shows_them(pilot: Pilot) -> None:  # noqa: F811
    add_historian(pilot.path / "field.toml")
    pilot.commission()
    start_historian(pilot, "historian-2")
    pilot.start_everything()
    wait_until_caught_up(pilot, "historian-2")
    pilot.processes["historian"].send_signal(signal.SIGSTOP)
    pilot.send_order("override", "G_N3", "--setting", 0.5, "--for-s", 3600)
    pilot.send_order("lockout", "G_R2")
    pilot.processes["historian"].send_signal(signal.SIGCONT)
    orders = "SELECT order_id FROM orders WHERE acknowledged_ms IS NOT NULL"
    wait_until(lambda: len(query_store(pilot, "historian", orders)) == 2)
    pilot.run_command("rotate-keys")
    pilot.send_order("release", "G_R2")


def test_watch_shows_its_own_release_although_only_the_other_historian_has_it(
        pilot: Pilot) -> None:  # noqa: F811
    add_historian(pilot.path / "field.toml")
    pilot.commission()
    machine = shutil.copytree(pilot.deployment, pilot.path / "machine-1")
    (machine / "historian.sqlite").symlink_to(pilot.deployment / "historian.sqlite")
    start_historian(pilot, "historian-2")
    pilot.start_everything()
    run_program("account", "add", machine, "alice", "--role", "operator", "--no-password")
    token = run_program("token", "add", machine, "alice", "test").stdout.strip()
    headers = {"Authorization": f"Bearer {token}"}
    with start_watcher(machine) as watcher:
        def send_order(action: str, **fields: int) -> Any:
            body = json.dumps({"asset": "G_N3", "action": action, "wait_s": TIMEOUT_S / 2, **fields})
            return json.loads(watcher.send_request("/api/orders", "POST", body, **headers)[1])

        def list_orders_in_force() -> list[int]:
            orders = json.loads(watcher.send_request("/api/state", **headers)[1]).get("orders", [])
            return [order["id"] for order in orders if "acknowledged_s" in order and "ended_s" not in order]

        lockout_id = send_order("lockout")["id"]
        wait_until(lambda: list_orders_in_force() == [lockout_id])
        pilot.kill_program("historian")
        assert send_order("release", order=lockout_id)["state"] == "acknowledged"
        assert list_orders_in_force() == []


@pytest.fixture
def memory_pilot() -> Iterator[Pilot]:
    """At the pilot's speed, a busy disk's syncs make a historian silent to its peer."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name, contextlib.closing(Pilot(Path(name))) as rig:
        yield rig


def test_a_peer_stands_in_for_the_dead_one_of_two_gateways(memory_pilot: Pilot) -> None:
    pilot = memory_pilot  # noqa: F811
    pilot.edit_sites(r"^(R\d,.*),true,", r"\1,false,")
    add_historian(pilot.path / "field.toml")
    pilot.commission()
    start_historian(pilot, "historian-2")
    pilot.start_everything()
    for stem in ("historian", "historian-2"):
        wait_until_caught_up(pilot, stem)
    pilot.kill_program("INLET")
    pilot.kill_program("historian")
    for path in pilot.deployment.glob("historian.sqlite*"):
        path.unlink()
    start_historian(pilot, "historian")
    wait_until(lambda: query_store(pilot, "historian", "SELECT is_catching_up FROM heartbeat") == {(0,)})
    pilot.kill_program("historian-2")
    pilot.send_order("override", "G_N3", "--setting", 0.5, "--for-s", 3600)


@pytest.mark.parametrize("table, message", [
    (f'[historian_2]\naddress = "{HOST}:7400"\n', "historian_2.address is that of historian"),
    (SECOND_HISTORIAN + 'store = "historian.sqlite"\n', "historian_2.store is that of historian"),
    (f'[historian_3]\naddress = "{HOST}:7401"\n', "which another program has too"),
    ('[historian_2]\nstore = "other.sqlite"\n', "address"),
    (SECOND_HISTORIAN.replace("_2", "_4"), "historian_4")])
def test_a_historian_needs_its_own_address_and_store(
        pilot: Pilot, table: str, message: str) -> None:  # noqa: F811
    add_historian(pilot.path / "field.toml", table)
    result = run_program("commission", pilot.scenario, "--field", pilot.path / "field.toml",
                         "--out", pilot.deployment)
    assert result.returncode == 2 and message in result.stderr, result.stderr
    assert not pilot.deployment.exists()


def test_a_stopped_historian_is_backed_up_when_both_machines_have_one_store_path(
        pilot: Pilot) -> None:  # noqa: F811
    add_historian(pilot.path / "field.toml")
    pilot.commission()
    machine = shutil.copytree(pilot.deployment, pilot.path / "machine-2")
    # `commission` refuses one path for two historians on loopback.
    replace_text(machine / "historian-2.toml", r"historian-2\.sqlite", "historian.sqlite")
    pilot.processes["historian-2"] = subprocess.Popen(
        [f"{PROGRAM}-historian", "--config", machine / "historian-2.toml"])
    pilot.start_everything()
    wait_until(lambda: run_program("report", machine).returncode == 0)
    pilot.kill_program("historian-2")
    result = run_program("backup", machine, pilot.path / "backup.sqlite")
    assert result.returncode == 0, result.stderr


def test_a_historian_whose_clock_is_ahead_shows_the_override_of_a_peer_in_force(
        pilot: Pilot, fetch_dashboard: Callable[[str], str]) -> None:  # noqa: F811
    add_historian(pilot.path / "field.toml")
    pilot.commission()
    pilot.start_everything()
    pilot.send_order("override", "G_N3", "--setting", 0.5, "--for-s", 86400)
    # Two days at the pilot's speed, for the second historian and for `watch`.
    for name in ("historian-2.toml", "deployment.toml"):
        replace_text(pilot.deployment / name, r"(?<=start_unix_s = )\d+",
                     lambda match: str(int(match[0]) - 2 * 86400 // SPEED))
    start_historian(pilot, "historian-2")
    wait_until_caught_up(pilot, "historian-2")
    pilot.kill_program("historian")
    for path in pilot.deployment.glob("historian.sqlite*"):
        path.unlink()
    [order] = wait_until(lambda: json.loads(fetch_dashboard("/api/state")).get("orders"))
    assert "acknowledged_s" in order and pilot.plcs["N3"].gates[0].override_remaining_ms > 0
    assert "ended_s" not in order
