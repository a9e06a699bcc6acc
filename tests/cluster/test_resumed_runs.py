"""The clock and the audit's evidence after machines of a cluster have lost power or their disks."""

import shutil
import struct

import pytest
from conftest import run_program, wait_until

HEADER_SIZE = 16
ACKNOWLEDGEMENT_ROW = struct.Struct("<qIIIHH")


def launch_host(workspace, index, duration_h=24):
    """Host 0 has the plant, host 1 the historian, and host 2 the controllers."""
    return workspace.launch_host(index, "--historian-host", 1, "--dedicated", duration_h=duration_h)


def start_hosts(workspace, duration_h=24):
    workspace.write_hosts(3)
    launchers = [launch_host(workspace, index, duration_h) for index in range(3)]
    launchers[1].wait_for_time(300)
    return launchers


def read_heartbeat_ms(launcher):
    return launcher.query("SELECT time_ms FROM heartbeat")[0][0]


def read_clock_offset_us(launcher):
    """Returns ClockPage::offset_us, the run clock less the monotonic clock."""
    return struct.unpack_from("<q", (launcher.directory / "state/clock").read_bytes())[0]


def read_commit_times_ms(launcher):
    rows = (launcher.directory / "evidence/acknowledgements.bin").read_bytes()[HEADER_SIZE:]
    whole_size = len(rows) - len(rows) % ACKNOWLEDGEMENT_ROW.size
    return [row[0] for row in ACKNOWLEDGEMENT_ROW.iter_unpack(rows[:whole_size])]


@pytest.mark.parametrize("has_slow_disks", [False, True])
def test_the_clock_does_not_go_back_after_a_staggered_power_loss(workspace, has_slow_disks):
    plant, historian, controllers = start_hosts(workspace)
    saved_runs = {path: path.read_bytes() for path in workspace.path.glob("host*/state/run")}
    plant.kill()
    end_ms = read_heartbeat_ms(historian) + 2_400_000
    wait_until(lambda: read_heartbeat_ms(historian) > end_ms)
    historian.kill()
    controllers.kill()
    if has_slow_disks:
        # The last saves of the clock are lost, and a later commit is not.
        for path, content in saved_runs.items():
            path.write_bytes(content)
        with open(historian.directory / "evidence/acknowledgements.bin", "ab") as file:
            file.write(ACKNOWLEDGEMENT_ROW.pack(end_ms, 1, 1, 1, 0, 0))
    row_count = len(read_commit_times_ms(historian))
    for index in range(3):
        launch_host(workspace, index)
    assert min(wait_until(lambda: read_commit_times_ms(historian)[row_count:])) >= end_ms


def test_a_prompt_restart_of_a_launcher_does_not_step_the_running_clock(workspace):
    plant, historian, _ = start_hosts(workspace)
    offset_us = read_clock_offset_us(plant)
    for _ in range(3):
        historian.kill()
        row_count = len(read_commit_times_ms(historian))
        historian = launch_host(workspace, 1)
        wait_until(lambda launcher=historian, start=row_count: read_commit_times_ms(launcher)[start:])
        assert read_clock_offset_us(plant) == offset_us


def test_the_plants_machine_notices_a_rollback_of_the_list_of_acknowledgements(workspace):
    plant, historian, _ = start_hosts(workspace)
    # A later record shows that the launcher has had time to report the earlier ones.
    historian.wait_for_time(1800)
    historian.kill()
    with open(historian.directory / "evidence/acknowledgements.bin", "r+b") as file:
        file.truncate(HEADER_SIZE + ACKNOWLEDGEMENT_ROW.size)
    witness_path = plant.directory / "evidence/acknowledgements.witness.bin"
    assert not witness_path.exists()
    launch_host(workspace, 1)
    wait_until(witness_path.exists)


@pytest.mark.parametrize("has_lost_power", [False, pytest.param(True, marks=pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="a power loss takes the tracers' unsynced state"))])
def test_the_audit_checks_every_lease_across_a_restart_of_a_launcher(workspace, has_lost_power):
    launchers = start_hosts(workspace, duration_h=2)
    launchers[2].kill()
    if has_lost_power:
        launchers[2].replace_kernel_boot_id()
    launchers[2] = launch_host(workspace, 2, duration_h=2)
    for launcher in launchers:
        launcher.wait_for_exit()
    result = run_program("audit", *(launcher.directory for launcher in launchers))
    assert result.returncode == 0, result.stdout
    if "not checked" in result.stdout:
        pytest.fail(result.stdout)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the plant's state has one copy")
def test_a_run_survives_the_loss_of_the_plants_disk(workspace):
    plant, historian, _ = start_hosts(workspace)
    plant.kill()
    shutil.rmtree(plant.directory)
    launch_host(workspace, 0)
    wait_until(lambda: historian.process.poll() is not None)
    if "has begun another run" in historian.read_output():
        pytest.fail("the run is lost")
