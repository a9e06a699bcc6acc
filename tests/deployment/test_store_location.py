"""Nobody is left with an SQLite file that is not the historian's whole store."""

import contextlib
import shutil
import sqlite3
import subprocess

import pytest

from analysis.dashboard import start_watcher
from conftest import OWN_STORE, PROGRAM, replace_text, run_program, wait_until


def test_a_file_that_the_installed_historian_does_not_use_is_not_backed_up_or_reported(running_pilot):
    pilot = running_pilot
    pilot.run_command("backup", pilot.path / "backup.sqlite")
    pilot.kill_program("historian")
    (pilot.path / "installed").mkdir()
    installed_path = shutil.copy(pilot.get_config_path("historian"), pilot.path / "installed")
    pilot.processes["historian"] = subprocess.Popen([f"{PROGRAM}-historian", "--config", installed_path])
    commands = [("backup", pilot.path / "backup.sqlite"), ("report",), ("export", "--format", "csv")]
    for command, *arguments in commands:
        # A historian that does not answer in time counts as stopped.
        wait_until(lambda: "to another file" in run_program(command, pilot.deployment, *arguments).stderr)


def test_a_restore_reaches_an_installed_historian_with_a_relative_store(running_pilot):
    pilot = running_pilot
    pilot.run_command("backup", pilot.path / "backup.sqlite")
    pilot.kill_program("historian")
    installed_directory = pilot.path / "installed"
    installed_directory.mkdir()
    shutil.copy(pilot.get_config_path("historian"), installed_directory)
    store_path = installed_directory / "historian.sqlite"
    assert "Give `--store" in pilot.run_command("restore", pilot.path / "backup.sqlite", expected_status=2)
    assert not list(pilot.deployment.glob("*replaced*"))
    pilot.run_command("restore", pilot.path / "backup.sqlite", "--store", store_path)
    with contextlib.closing(sqlite3.connect(store_path)) as database:
        assert database.execute("SELECT count(DISTINCT site) FROM records").fetchone() == (
            len(pilot.list_sites()),)


def test_the_old_store_of_an_unconfirmed_move_is_not_backed_up_or_reported(running_pilot):
    pilot = running_pilot
    pending_path = pilot.deployment / "historian.toml.pending"
    shutil.copy(pilot.deployment / "historian.toml", pending_path)
    pilot.run_command("backup", pilot.path / "backup.sqlite")
    replace_text(pending_path, "historian.sqlite", "new.sqlite")
    for command, *arguments in [("backup", pilot.path / "backup.sqlite"), ("report",)]:
        result = run_program(command, pilot.deployment, *arguments)
        assert result.returncode == 2 and "may have moved" in result.stderr


def test_a_stop_that_leaves_commits_in_the_log_says_so(running_pilot):
    pilot = running_pilot
    with contextlib.closing(sqlite3.connect(pilot.deployment / "historian.sqlite")) as database:
        # An open query blocks the last checkpoint, as a full disk does.
        cursor = database.execute("SELECT * FROM records")
        cursor.fetchone()
        pilot.add_spill("R2", 100)
        pilot.processes["historian"].terminate()
        assert pilot.processes.pop("historian").wait() == 1
    assert "historian.sqlite-wal holds commits" in pilot.read_log("historian")


def test_a_restore_whose_sync_fails_leaves_the_store_in_place(running_pilot):
    pilot = running_pilot
    pilot.run_command("backup", pilot.path / "backup.sqlite")
    pilot.kill_program("historian")
    result = subprocess.run(["strace", "-o", "/dev/null", "-e", "inject=fsync:error=EIO", PROGRAM, "restore",
                             pilot.deployment, pilot.path / "backup.sqlite", *OWN_STORE],
                            capture_output=True, text=True)
    assert result.returncode != 0 and "Input/output error" in result.stderr
    assert pilot.list_sites_with("boot") == pilot.list_sites()
    assert not list(pilot.deployment.glob("*replaced*"))


def test_a_restore_that_is_killed_at_any_rename_loses_nothing(running_pilot):
    pilot = running_pilot
    backup_path = pilot.path / "backup.sqlite"
    pilot.run_command("backup", backup_path)
    [(level_count,)] = pilot.query("SELECT count(*) FROM levels")
    wait_until(lambda: len(pilot.query("SELECT * FROM levels")) > level_count)
    pilot.kill_program("historian")
    levels = set(pilot.query("SELECT * FROM levels"))
    for count in range(1, 4):
        subprocess.run(["strace", "-o", "/dev/null", "-e", f"inject=rename:signal=KILL:when={count}", PROGRAM,
                        "restore", pilot.deployment, backup_path, *OWN_STORE], capture_output=True)
        pilot.run_command("restore", backup_path, *OWN_STORE)
        assert levels <= set(pilot.query("SELECT * FROM levels"))


def test_a_running_dashboard_follows_a_move_of_the_store(running_pilot):
    pilot = running_pilot
    with start_watcher(pilot.deployment) as watcher:
        pilot.run_command("backup", pilot.path / "backup.sqlite")
        pilot.run_command("restore", pilot.path / "backup.sqlite", "--store", "new.sqlite")
        replace_text(pilot.deployment / "field.toml", "historian.sqlite", "new.sqlite")
        pilot.apply_scenario()
        [(last_heartbeat_ms,)] = pilot.query("SELECT time_ms FROM heartbeat")
        wait_until(lambda: any(1000 * site.get("heard_s", 0) > last_heartbeat_ms
                               for site in watcher.read_state()["sites"]))


@pytest.mark.parametrize("is_upgrade", [False, True])
def test_a_move_while_the_historian_is_stopped_keeps_the_levels_since_the_backup(running_pilot, is_upgrade):
    pilot = running_pilot
    pilot.run_command("backup", pilot.path / "backup.sqlite")
    [(level_count,)] = pilot.query("SELECT count(*) FROM levels")
    wait_until(lambda: len(pilot.query("SELECT * FROM levels")) > level_count)
    pilot.kill_program("historian")
    levels = set(pilot.query("SELECT * FROM levels"))
    pilot.run_command("restore", pilot.path / "backup.sqlite", "--store", "new.sqlite")
    replace_text(pilot.deployment / "field.toml", "historian.sqlite", "new.sqlite")
    pilot.apply_scenario("--offline")
    last_store_path = pilot.deployment / "historian.toml.last-store"
    if is_upgrade:
        last_store_path.unlink()  # Release 262807e does not write it.
    pilot.start_program("historian")
    wait_until(lambda: last_store_path.exists() and last_store_path.read_text() == "new.sqlite")
    with contextlib.closing(sqlite3.connect(pilot.deployment / "new.sqlite")) as database:
        assert levels <= set(database.execute("SELECT * FROM levels"))


def test_a_store_that_was_never_used_is_not_awaited(pilot):
    pilot.commission()
    replace_text(pilot.deployment / "field.toml", "historian.sqlite", "new.sqlite")
    pilot.apply_scenario("--offline")
    pilot.start_program("historian")
    last_store_path = pilot.deployment / "historian.toml.last-store"
    wait_until(last_store_path.exists)
    assert last_store_path.read_text() == "new.sqlite"
