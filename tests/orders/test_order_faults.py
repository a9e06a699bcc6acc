"""Orders while real processes are paused and killed, and their disks replaced, from outside the run."""

import contextlib
import os
import re
import signal
import sqlite3
from pathlib import Path

import pytest
from analysis.dashboard import start_watcher
from cluster.conftest import TIMEOUT_S, read_csv, run_program, wait_until


class Control:
    """A running cluster, seen from one of its gates."""

    def __init__(self, workspace, is_gateway=False, **options):
        self.index, site = next((index, site) for index, site in enumerate(read_sites(workspace))
                                if has_gate(site) and (site["gateway"] == "true") == is_gateway)
        self.site, self.asset = site["node"], site["actuators"]
        self.launcher = workspace.launch("--trace", **{"speed": 100, "duration_h": 0.75} | options)
        self.directory = self.launcher.directory
        self.disk = self.directory / f"state/sites/{self.index}.disk"
        # Boot records precede the start of the clock, which a controller frozen that early would block.
        self.launcher.wait_for_time(1)

    def send_order(self, action, *arguments, wait_s=TIMEOUT_S):
        return run_program(action, self.directory, self.asset, "--by", "crew", "--wait-s", wait_s, *arguments)

    def send_override(self, setting):
        return self.send_order("override", "--setting", setting, "--for-s", 86400)

    def find_controller(self, index=None):
        def is_own(pid):
            argument = Path(f"/proc/{pid}/cmdline").read_text().split("\0")[2]
            return argument == str(self.index if index is None else index)
        return wait_until(lambda: next(filter(is_own, self.launcher.list_children("controller")), None))

    def find_historian(self):
        return wait_until(lambda: self.launcher.list_children("historian"))[0]

    def save_historian_disk(self, backup):
        with contextlib.closing(sqlite3.connect(self.directory / "historian.sqlite")) as database:
            database.execute("VACUUM INTO ?", [str(backup)])
        return backup

    def replace_historian_disk(self, backup=None):
        with restart_afterwards(self.find_historian()):
            for path in self.directory.glob("historian.sqlite*"):
                path.unlink()
            if backup:
                backup.rename(self.directory / "historian.sqlite")

    def finish(self):
        """Returns the settings that the plant applied to the gate."""
        self.launcher.process.wait(TIMEOUT_S)
        return [round(float(row["value"]), 4) for row in read_csv(self.directory / "trace/actuations.csv")
                if row["asset"] == self.asset]


def read_sites(workspace):
    return read_csv(workspace.path / "city/sites.csv")


def has_gate(site):
    return re.fullmatch(r"G\S*", site["actuators"])


def is_acknowledged(result):
    return result.stdout.endswith("acknowledged\n")


@contextlib.contextmanager
def restart_afterwards(pid, final_signal=signal.SIGKILL):
    """Freezes a daemon of the test's cluster, and signals it at the end. Its launcher restarts a dead one."""
    os.kill(pid, signal.SIGSTOP)
    try:
        wait_until(lambda: "(stopped)" in Path(f"/proc/{pid}/status").read_text())
        yield
    finally:
        os.kill(pid, final_signal)


# Instant syncs would narrow a race between the acknowledgement and the latch.
@pytest.mark.parametrize("tmp_path", ["disk"], indirect=True)
def test_an_acknowledged_lockout_holds_when_the_controller_freezes_at_once(workspace):
    control = Control(workspace, is_gateway=True, speed=10, duration_h=0.08)
    assert is_acknowledged(control.send_override(0.2))
    pid = control.find_controller()
    assert is_acknowledged(control.send_order("lockout"))
    with restart_afterwards(pid):
        [(time_ms,)] = control.launcher.query("SELECT max(acknowledged_ms) FROM orders")
        control.launcher.wait_for_time(time_ms / 1000 + 70)
    control.finish()
    reasons = {row["reason"] for row in read_csv(control.directory / "trace/releases.csv")
               if row["site"] == control.site and int(row["time_ms"]) > time_ms + 60_000}
    assert reasons == {"override"}


def test_a_pending_lockout_survives_an_empty_historian_and_an_override(workspace):
    control = Control(workspace, duration_h=0.5)
    with restart_afterwards(control.find_controller()):
        lockout = control.send_order("lockout", wait_s=0)
        control.replace_historian_disk()
    override = control.send_override(0.37)
    assert override.returncode == 2 and "locked out" in override.stderr
    assert lockout.stdout.endswith("pending\n") and f"{control.asset} is not locked yet" in lockout.stderr
    assert 0.37 not in control.finish()
    assert control.launcher.query("SELECT action, state FROM orders") == [(1, 1)]


def test_a_historian_with_an_old_disk_catches_up_before_it_answers(workspace):
    control = Control(workspace)
    assert is_acknowledged(control.send_order("lockout"))
    backup = control.save_historian_disk(workspace.path / "backup.sqlite")
    assert is_acknowledged(control.send_order("release"))
    with start_watcher(control.directory) as watcher:
        with restart_afterwards(control.find_controller()), contextlib.ExitStack() as frozen_gateways:
            # A gateway's copy of the release would settle the orders before the site answers.
            for index, site in enumerate(read_sites(workspace)):
                if site["gateway"] == "true":
                    pid = control.find_controller(index)
                    frozen_gateways.enter_context(restart_afterwards(pid, signal.SIGCONT))
            control.replace_historian_disk(backup)
            wait_until(lambda: (state := watcher.read_state()).get("missing_sites")
                       or state["phase"] == "ended")
            state = watcher.read_state()
            assert state["sites"][control.index]["catch_up"] == "unknown"
            assert control.index in state["missing_sites"]
            assert {order["state"] for order in state["orders"]} == {"unknown"}
            assert not any("acknowledged_s" in order for order in state["orders"])
        assert is_acknowledged(control.send_override(0.37))
        wait_until(lambda: watcher.read_state()["phase"] != "catching_up")
        assert watcher.read_state()["missing_sites"] == []


def wait_for_restored_orders(control, watcher, is_restored):
    """Returns the lockout and its release from the first such state in which their site is unknown."""
    def find_orders():
        state = watcher.read_state()
        is_unknown = state["sites"] and state["sites"][control.index].get("catch_up") == "unknown"
        return is_unknown and len(state["orders"]) == 2 and is_restored(state["orders"]) and state["orders"]
    return wait_until(find_orders)


def test_a_release_that_a_gateway_restores_as_pending_leaves_no_order_in_force(workspace):
    control = Control(workspace, duration_h=12)
    assert is_acknowledged(control.send_order("lockout"))
    backup = control.save_historian_disk(workspace.path / "backup.sqlite")
    with start_watcher(control.directory) as watcher:
        with restart_afterwards(control.find_controller()):
            assert control.send_order("release", wait_s=0).stdout.endswith("pending\n")
            control.replace_historian_disk(backup)
            orders = wait_for_restored_orders(control, watcher, lambda orders: True)
            assert [(order["action"], order["state"], order["last_known_state"]) for order in orders] == [
                ("lockout", "unknown", "acknowledged"), ("release", "unknown", "pending")]
            assert not any("acknowledged_s" in order for order in orders)
        expected_states = ["acknowledged"] * 2
        wait_until(lambda: [order["state"] for order in watcher.read_state()["orders"]] == expected_states)


def test_orders_whose_end_a_replica_restores_are_shown_as_ended_before_their_site_answers(workspace):
    control = Control(workspace, duration_h=12)
    assert is_acknowledged(control.send_order("lockout"))
    backup = control.save_historian_disk(workspace.path / "backup.sqlite")
    assert is_acknowledged(control.send_order("release"))
    [(released_ms,)] = control.launcher.query("SELECT max(acknowledged_ms) FROM orders")
    control.launcher.wait_for_time(released_ms / 1000 + 1000)  # Three rounds of replication.
    with start_watcher(control.directory) as watcher, restart_afterwards(control.find_controller()):
        control.replace_historian_disk(backup)
        lockout, release = wait_for_restored_orders(control, watcher,
                                                    lambda orders: orders[1]["state"] != "unknown")
        assert lockout["state"] == release["state"] == "acknowledged"
        assert lockout["ended_by"] == release["id"] and "is_ending" not in lockout


@pytest.mark.parametrize("is_released", [True, False])
def test_a_site_with_an_old_or_empty_disk_obeys_the_order_in_force(workspace, is_released):
    control = Control(workspace, duration_h=0.4)
    assert is_acknowledged(control.send_override(0.37))
    content = control.disk.read_bytes() if is_released else b""
    assert not is_released or is_acknowledged(control.send_order("release"))
    with restart_afterwards(control.find_controller()):
        control.disk.write_bytes(content)
    control.finish()
    reasons = {reason for (reason,) in control.launcher.query(
        f"SELECT reason FROM records WHERE kind = 'command' AND epoch > 1 AND asset = '{control.asset}'")}
    assert "override" not in reasons if is_released else reasons == {"override"}


def test_a_refused_scheduled_order_is_stored_and_the_run_goes_on(workspace):
    asset = next(site["actuators"] for site in read_sites(workspace)
                 if has_gate(site) and site["gateway"] != "true")
    workspace.add_table("operator", action="override", time_s=900, asset=asset, by="plan", setting=0.37,
                        for_s=600)
    control = Control(workspace, duration_h=0.3)
    assert is_acknowledged(control.send_order("lockout"))
    control.launcher.wait_for_exit()
    [(refusal,)] = control.launcher.query("SELECT refusal FROM orders WHERE author = 'plan'")
    assert "locked out" in refusal and "warning: the scheduled override" in control.launcher.read_output()


def test_an_override_from_a_clock_that_is_a_month_ahead_lasts_its_duration(workspace):
    workspace.add_table("fault", kind="historian_clock_jump", start_s=60, duration_s=540, value=30 * 86400)
    asset = next(site["actuators"] for site in read_sites(workspace)
                 if has_gate(site) and site["gateway"] != "true")
    workspace.add_table("operator", action="override", time_s=300, asset=asset, by="plan", setting=0.37,
                        for_s=600)
    workspace.add_table("operator", action="lockout", time_s=1500, asset=asset, by="crew")
    control = Control(workspace, duration_h=0.7, speed=60)
    control.launcher.wait_for_exit()
    [(submitted_ms,)] = control.launcher.query("SELECT submitted_ms FROM orders WHERE author = 'plan'")
    outcomes = control.launcher.query("SELECT reason, time_ms FROM records WHERE kind = 'order_outcome'")
    assert [reason for reason, _ in outcomes] == ["applied", "expired", "applied"]
    assert 600_000 - 30_000 <= outcomes[1][1] - submitted_ms <= 600_000 + 120_000
