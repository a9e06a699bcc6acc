"""Changes that are refused, blocked or reverted leave a deployment as it was."""

import shutil
import socket
import subprocess

import pytest

from conftest import HOST, Pilot, replace_text, run_program, wait_until


def test_an_old_copy_of_the_directory_does_not_undo_a_revocation(running_pilot):
    pilot = running_pilot
    copy_directory = pilot.path / "copy"
    shutil.copytree(pilot.deployment, copy_directory, ignore=shutil.ignore_patterns("historian.sqlite*"))
    pilot.kill_program("N4")
    pilot.run_command("revoke", "N4")
    configs = {name: pilot.read_running_config(name) for name in pilot.processes}
    wait_until(lambda: "an old copy" in run_program("apply", copy_directory, pilot.scenario).stderr)

    # Changes that are made offline give the copy the later version.
    pilot.edit_sites("^N9,.*\n", "")
    assert run_program("apply", copy_directory, pilot.scenario, "--offline").returncode == 0
    pilot.edit_sites("^N8,.*\n", "")
    result = run_program("apply", copy_directory, pilot.scenario)
    assert result.returncode != 0 and ("an old copy" in result.stderr or "undo a revocation" in result.stderr)
    assert {name: pilot.read_running_config(name) for name in pilot.processes} == configs


def test_two_sites_cannot_share_the_control_block_of_one_plc(pilot):
    field_path = pilot.path / "field.toml"
    replace_text(field_path, ":5024", ":5023")
    result = run_program("commission", pilot.scenario, "--field", field_path, "--out", pilot.deployment)
    assert result.returncode == 2 and ":5023 with control_block 1000, which site" in result.stderr
    assert not pilot.deployment.exists()


@pytest.mark.parametrize(("plc_host", "expects_warning"), [("10.20.1.1", True), ("192.168.0.10", False)])
def test_sites_with_a_network_each_may_have_one_plc_address(
        pilot: Pilot, plc_host: str, expects_warning: bool) -> None:
    field_path = pilot.path / "field.toml"
    replace_text(field_path, r'address = "[\d.]+:74(\d\d)"', r'address = "10.20.0.1\1:7400"')
    replace_text(field_path, r'tcp = ".*"', f'tcp = "{plc_host}:502"')
    result = run_program("commission", pilot.scenario, "--field", field_path, "--out", pilot.deployment)
    assert result.returncode == 0, result.stderr
    assert (f"{plc_host}:502 with control_block 1000" in result.stderr) == expects_warning
    pilot.apply_scenario("--offline")


def add_gate_at_dead_site_and_revert_inputs(pilot):
    field_text = (pilot.path / "field.toml").read_text()
    pilot.edit_sites("^N3,G_N3,", "N3,,")
    replace_text(pilot.path / "field.toml", r"^actuators\.G_N3.*\n", "")
    pilot.commission()
    pilot.start_everything()
    pilot.kill_program("N3")
    pilot.edit_sites("^N3,,", "N3,G_N3,")
    (pilot.deployment / "field.toml").write_text(field_text)
    assert "N3 does not answer" in pilot.apply_scenario("--wait-s", 10, expected_status=1)
    wait_until(lambda: ("G_N3",) in pilot.query("SELECT name FROM actuators"))

    pilot.edit_sites("^N3,G_N3,", "N3,,")
    shutil.copy(pilot.path / "field.toml", pilot.deployment / "field.toml")


def test_a_blocked_new_gate_that_has_an_order_is_not_reverted(pilot):
    add_gate_at_dead_site_and_revert_inputs(pilot)
    wait_until(lambda: run_program("lockout", pilot.deployment, "G_N3", "--by", "crew", "--wait-s", 2) and
               pilot.query("SELECT 1 FROM orders"))
    assert "has records or orders" in pilot.apply_scenario(expected_status=1)
    assert "has records or orders" in pilot.apply_scenario("--offline", expected_status=2)
    pilot.add_spill("R6", 100)


def test_a_blocked_new_gate_can_be_reverted(pilot):
    add_gate_at_dead_site_and_revert_inputs(pilot)
    pilot.start_program("N3")
    pilot.apply_scenario()
    pilot.add_spill("R6", 100)
    assert ("G_N3",) not in pilot.query("SELECT name FROM actuators")


def test_a_port_that_is_in_use_leaves_the_sites_file_unchanged(running_pilot):
    pilot = running_pilot
    config = pilot.read_running_config("N3")
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as other_socket:
        other_socket.bind((HOST, 7499))
        replace_text(pilot.deployment / "field.toml", ":7404", ":7499")
        assert "N3 refused its configuration" in pilot.apply_scenario(expected_status=1)
    assert pilot.read_running_config("N3") == config


def test_the_historian_refuses_a_store_that_it_cannot_write(running_pilot):
    pilot = running_pilot
    pilot.run_command("backup", pilot.path / "backup.sqlite")
    pilot.run_command("restore", pilot.path / "backup.sqlite", "--store", "new.sqlite")
    # A file's mode would not stop root.
    subprocess.run(["sqlite3", pilot.deployment / "new.sqlite",
                    "CREATE TRIGGER refuse BEFORE UPDATE ON sites BEGIN SELECT RAISE(FAIL, 'readonly'); END"],
                   check=True)
    replace_text(pilot.deployment / "field.toml", "historian.sqlite", "new.sqlite")
    assert "historian refused its configuration" in pilot.apply_scenario(expected_status=1)
    pilot.add_spill("R6", 100)


def test_an_old_copy_that_gets_the_machines_files_keeps_their_revocations_and_rotations(running_pilot):
    pilot = running_pilot
    record_path = pilot.deployment / "deployment.toml"
    old_text = record_path.read_text()
    pilot.run_command("revoke", "N9")
    pilot.run_command("rotate-keys")
    new_text = record_path.read_text()
    record_path.write_text(old_text)
    assert "No changes" in pilot.apply_scenario()
    assert record_path.read_text() == new_text


def test_an_old_copy_that_gets_the_machines_files_keeps_their_reinstatements(pilot):
    pilot.commission()
    record_path = pilot.deployment / "deployment.toml"
    pilot.run_command("revoke", "N9", "--wait-s", 0.1, expected_status=1)
    old_text = record_path.read_text()
    pilot.apply_scenario("--offline", "--reinstate", "N9")
    new_text = record_path.read_text()
    record_path.write_text(old_text)
    assert "No changes" in pilot.apply_scenario("--offline")
    assert record_path.read_text() == new_text
