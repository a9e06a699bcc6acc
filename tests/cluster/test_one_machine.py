"""A whole run on one machine, and what is left when it is cut short."""

import json
import os
import signal

import pytest
from conftest import PROGRAM, SITE_COUNT, TIMEOUT_S, assert_promises_kept, read_csv, run_program, wait_until


def test_storm_keeps_p1_to_p4_and_agrees_with_the_simulator(workspace):
    launcher = workspace.launch("--trace", duration_h=1)
    wait_until(lambda: len(launcher.list_children()) == SITE_COUNT + 2)
    for role in ("controller", "historian"):
        assert {os.readlink(f"/proc/{pid}/exe") for pid in launcher.list_children(role)} == {
            os.path.realpath(f"{PROGRAM}-{role}")}
    launcher.wait_for_exit()
    summary = launcher.read_summary()
    assert_promises_kept(summary)
    assert summary["control"]["boot_count"] == SITE_COUNT
    assert summary["control"]["fallback_decision_count"] < summary["control"]["decision_count"]
    assert summary["cluster"]["deadline_count"] > 0
    assert summary["cluster"]["fault_decision_latency_max_s"] == 0
    assert run_program("audit", launcher.directory).returncode == 0

    logged = set(launcher.query("SELECT site, epoch, sequence FROM records WHERE kind = 'command'"))
    applied = {(row["site"], int(row["epoch"]), int(row["sequence"]))
               for row in read_csv(launcher.directory / "trace/actuations.csv")}
    assert applied and applied <= logged

    simulated = workspace.path / "simulated"
    assert run_program("run", workspace.scenario, "--duration-h", 1, "--out", simulated).returncode == 0
    expected = json.loads((simulated / "summary.json").read_text())
    assert summary["water"]["inflow_ml"] == pytest.approx(expected["water"]["inflow_ml"], rel=0.001)
    for key in ("forcing_checksum", "checksums", "treatment"):
        assert summary["run"][key] == expected["run"][key]

    for pattern in ("*.record", "*.toml"):
        assert not list(launcher.directory.rglob(pattern)), "link keys must not outlive the run"
    again = workspace.launch()
    again.wait_for_exit(2)
    assert "--force" in again.read_output()


def test_machine_that_cannot_keep_up_says_so_and_keeps_p1_to_p4(workspace):
    launcher = workspace.launch(speed=100_000, duration_h=6)
    launcher.wait_for_exit()
    summary = launcher.read_summary()
    assert summary["run"]["missed_deadline_count"] > 0
    assert "cannot keep up" in launcher.read_output()
    assert all(promise["violation_count"] == 0 for promise in summary["promises"].values())
    assert summary["log"]["undrained_sites"] == []


def test_machine_that_cannot_keep_up_with_modbus_does_not_call_p2_broken(workspace):
    launcher = workspace.launch("--io", "modbus", "--wait-s", 5, speed=100_000, duration_h=1)
    launcher.process.wait(TIMEOUT_S)
    assert launcher.read_summary()["promises"]["P2"]["violation_count"] == 0


@pytest.mark.parametrize("signal_number, expected_status",
                         [(signal.SIGINT, 1), (signal.SIGTERM, 1), (signal.SIGKILL, -signal.SIGKILL)])
def test_no_process_outlives_the_launcher(workspace, signal_number, expected_status):
    launcher = workspace.launch(speed=1)
    wait_until(lambda: len(launcher.list_children()) == SITE_COUNT + 2)
    launcher.signal_children(signal.SIGSTOP, "historian")
    # A terminal sends Ctrl-C to the whole process group.
    (os.killpg if signal_number == signal.SIGINT else os.kill)(launcher.process.pid, signal_number)
    launcher.wait_for_exit(expected_status)


@pytest.mark.parametrize("arguments, secret, expected", [
    (["--policy", "passive"], None, "stormmesh run"),
    (["--plant-host", 1], None, "--plant-host"),
    (["--dedicated"], None, "--dedicated"),
    ([], "12", "64 hex digits"),
])
def test_bad_usage_is_refused_before_anything_is_written(workspace, arguments, secret, expected):
    launcher = workspace.launch(*arguments, secret=secret)
    launcher.wait_for_exit(2)
    assert expected in launcher.read_output()
    assert not launcher.directory.exists()
