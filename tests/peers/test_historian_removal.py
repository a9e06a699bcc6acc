"""P2: `apply` removes a historian only with a proof that the other has its history."""

import contextlib
import sqlite3
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest

sys.path.append(str(Path(__file__).resolve().parents[1]))
from deployment.conftest import HOST, TIMEOUT_S, Pilot, replace_text, wait_until  # noqa: E402
from peers.test_several_historians import (add_historian, query_store, start_historian,  # noqa: E402
                                           wait_until_caught_up)

STEMS = ("historian", "historian-2")
REFUSAL = "historian may lack history that only historian_2"
RECORDS = "SELECT site, epoch, sequence FROM records WHERE kind != 'gap'"
MARKED_LEVELS = "SELECT time_ms FROM level_rows WHERE depth_mm = 31337"
WAIT = ("--wait-s", TIMEOUT_S / 2)


@pytest.fixture
def rig() -> Iterator[Pilot]:
    """Two running historians, of which field.toml names only the first."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name, contextlib.closing(Pilot(Path(name))) as pilot:
        add_historian(pilot.path / "field.toml")
        pilot.commission()
        start_historian(pilot, "historian-2")
        pilot.start_everything()
        for stem in STEMS:
            wait_until_caught_up(pilot, stem)
        replace_text(pilot.deployment / "field.toml", r"^\[historian_2\]\naddress.*\n", "")
        yield pilot


def open_store(rig: Pilot, stem: str) -> contextlib.closing[sqlite3.Connection]:
    return contextlib.closing(
        sqlite3.connect(rig.deployment / f"{stem}.sqlite", timeout=TIMEOUT_S, isolation_level=None))


def add_late_level(rig: Pilot) -> None:
    """As from a status that reaches only the second historian, after a later one."""
    wait_until(lambda: query_store(rig, "historian-2", "SELECT 1 FROM level_rows"))
    with open_store(rig, "historian-2") as store:
        store.execute("INSERT INTO level_rows SELECT max(time_ms) - 1, 0, -1, 31337, NULL, 0 FROM level_rows")


def stop_with_equal_stores(rig: Pilot) -> None:
    for name in list(rig.processes):
        rig.kill_program(name)
    with open_store(rig, "historian") as first, open_store(rig, "historian-2") as second:
        first.execute("UPDATE heartbeat SET is_catching_up = 0")
        first.backup(second)


def assert_refusal(rig: Pilot, *options: object) -> str:
    output: str = rig.apply_scenario(*options, expected_status=1)
    assert REFUSAL in output and (rig.deployment / "historian-2.toml").exists()
    return output


def assert_removal(rig: Pilot, *options: object) -> None:
    rig.apply_scenario(*options)
    assert not (rig.deployment / "historian-2.toml").exists()
    assert f"{HOST}:7399" not in (rig.deployment / "historian.toml").read_text()


def test_a_running_historian_passes_on_its_last_level_before_it_is_removed(rig: Pilot) -> None:
    add_late_level(rig)
    assert_removal(rig, *WAIT)
    assert query_store(rig, "historian", MARKED_LEVELS)
    assert query_store(rig, "historian", RECORDS) >= query_store(rig, "historian-2", RECORDS)
    rig.send_order("lockout", "G_N3")


def test_a_killed_historian_is_removed_while_the_other_runs(rig: Pilot) -> None:
    rig.kill_program("historian-2")
    # Without this, a status that was on its way could have reached only the killed one.
    with open_store(rig, "historian") as first, open_store(rig, "historian-2") as second:
        first.backup(second)
        second.execute("UPDATE heartbeat SET is_catching_up = 0")
    assert_removal(rig, *WAIT)
    rig.send_order("lockout", "G_N3")


def test_a_stopped_historian_with_the_only_copy_of_a_level_is_kept_until_it_runs(rig: Pilot) -> None:
    rig.kill_program("historian-2")
    add_late_level(rig)
    assert_refusal(rig, "--wait-s", 1)
    start_historian(rig, "historian-2")
    assert_removal(rig, *WAIT)
    assert query_store(rig, "historian", MARKED_LEVELS)


def test_a_historian_without_its_disk_is_removed_once_it_has_run_with_an_empty_one(rig: Pilot) -> None:
    rig.kill_program("historian-2")
    for path in rig.deployment.glob("historian-2.sqlite*"):
        path.unlink()
    assert "the store of historian_2 is not found" in assert_refusal(rig, "--wait-s", 1)
    start_historian(rig, "historian-2")
    assert_removal(rig, *WAIT)


def test_the_repeat_of_an_incomplete_removal_needs_the_proof_too(rig: Pilot) -> None:
    rig.kill_program("N9")
    wait_until(lambda: "N9 does not answer" in rig.apply_scenario("--wait-s", 5, expected_status=1))
    rig.kill_program("historian-2")
    add_late_level(rig)
    rig.start_program("N9")
    assert_refusal(rig, "--wait-s", 1)
    start_historian(rig, "historian-2")
    assert_removal(rig, *WAIT)
    assert query_store(rig, "historian", MARKED_LEVELS)


def test_a_destroyed_historian_is_removed_if_its_history_is_abandoned(rig: Pilot) -> None:
    rig.kill_program("historian-2")
    for path in rig.deployment.glob("historian-2.sqlite*"):
        path.unlink()
    assert_removal(rig, "--abandon-history", *WAIT)


def test_an_offline_removal_compares_the_records(rig: Pilot) -> None:
    rig.kill_program("historian")
    rig.kill_program("R6")
    rig.start_program("R6")
    wait_until(lambda: query_store(rig, "historian-2", RECORDS + " AND site = 'R6' AND epoch > 1"))
    for name in list(rig.processes):
        rig.kill_program(name)
    for stem in STEMS:
        with open_store(rig, stem) as store:
            store.execute("UPDATE heartbeat SET is_catching_up = 0")
    assert "it lacks rows of `records`" in assert_refusal(rig, "--offline")


def test_an_offline_removal_needs_both_stores_on_this_machine(rig: Pilot) -> None:
    stop_with_equal_stores(rig)
    config_path = rig.deployment / "historian-2.toml"
    config_text = config_path.read_text()
    replace_text(config_path, f"{HOST}:7399", "192.0.2.1:7399")  # RFC 5737. Nothing is sent offline.
    assert "the store of historian_2 is on another machine" in assert_refusal(rig, "--offline")
    config_path.write_text(config_text)
    assert_removal(rig, "--offline")
