"""`stormmesh revoke`, `rotate-keys` and `restart` on a running deployment."""

import os
import shutil
import signal

import pytest
from conftest import PROGRAM, list_keys, wait_until


def list_running_keys(pilot, name):
    return list_keys(pilot.get_machine_path(name))


def test_a_revoked_controller_is_shut_out_until_it_is_replaced(running_pilot):
    pilot = running_pilot
    pilot.add_spill("R6", 100)
    stolen_keys = list_running_keys(pilot, "R6")
    wait_until(lambda: pilot.plcs["R6"].gates[0].is_driven)
    pilot.run_command("revoke", "r6")
    pilot.wait_for_log("R6", "has been revoked")
    wait_until(lambda: not pilot.plcs["R6"].gates[0].is_driven)
    assert pilot.read_running_config("R6")["state"] == "retired"
    assert list_running_keys(pilot, "R6") == stolen_keys
    assert not any(stolen_keys & list_running_keys(pilot, name) for name in set(pilot.processes) - {"R6"})
    pilot.plcs["R6"].total_litres += 900
    pilot.plcs["R6"].wait_for_reads(150)
    pilot.add_spill("R2", 100)
    assert pilot.sum_spill_ml("R6") == 100_000

    output = pilot.run_command("lockout", "G_R6", "--by", "crew")
    assert "pending" in output and "Isolate it at the site" in output

    pilot.kill_program("R6")
    shutil.rmtree(pilot.path / "R6")
    assert "R6: new site" in pilot.apply_scenario("--reinstate", "R6", "--wait-s", 1, expected_status=1)
    pilot.start_program("R6")
    pilot.apply_scenario()
    assert not stolen_keys & list_running_keys(pilot, "R6")
    wait_until(lambda: pilot.sum_spill_ml("R6") == 1_000_000)
    wait_until(lambda: pilot.plcs["R6"].gates[0].is_locked_out)
    pilot.send_order("lockout", "G_N7")


def test_the_historian_does_not_catch_up_after_a_revocation(running_pilot):
    pilot = running_pilot
    wait_until(lambda: not pilot.query("SELECT * FROM lacking_sites"))
    pilot.kill_program("N5")  # It would stay lacking.
    pilot.run_command("revoke", "N9")
    wait_until(lambda: pilot.query("SELECT name FROM sites WHERE is_retired") == [("N9",)])
    pilot.add_spill("R2", 100)
    assert pilot.query("SELECT * FROM lacking_sites") == []


def test_keys_rotate_without_a_reboot_and_wait_for_a_site_that_is_cut_off(running_pilot):
    pilot = running_pilot
    old_keys = {site: list_running_keys(pilot, site) for site in pilot.list_sites()}
    pilot.processes["N3"].send_signal(signal.SIGSTOP)
    assert "N3 does not answer" in pilot.run_command("rotate-keys", "--wait-s", 2, expected_status=1)
    pilot.processes["N3"].send_signal(signal.SIGCONT)
    pilot.send_order("lockout", "G_N3")

    pilot.run_command("rotate-keys")
    assert not any(keys & list_running_keys(pilot, site) for site, keys in old_keys.items())
    pilot.send_order("release", "G_N3")
    pilot.add_spill("R6", 100)
    assert not any("epoch 2" in pilot.read_log(site) for site in pilot.list_sites())


def test_p2_a_rotation_waits_for_the_records_with_old_tags(running_pilot):
    pilot = running_pilot
    gate = pilot.plcs["N7"].gates[0]
    wait_until(lambda: gate.is_driven)
    pilot.kill_program("N7")
    pilot.plcs["N7"].level_m = 1.5
    gate.is_driven = False
    pilot.start_program("N7")
    wait_until(lambda: gate.last_key[0] > 1)
    key = gate.last_key
    pilot.run_command("rotate-keys")
    assert pilot.query("SELECT 1 FROM records WHERE site = 'N7' AND epoch = ? AND sequence = ?", *key)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                   reason="`rotate-keys` keeps root.key and the key of the historian's copies")
def test_a_rotation_replaces_every_key_of_the_historian(running_pilot):
    old_keys = list_running_keys(running_pilot, "historian")
    running_pilot.run_command("rotate-keys")
    kept_count = len(old_keys & list_running_keys(running_pilot, "historian"))
    assert kept_count <= 1
    if kept_count > 0:
        pytest.fail(f"the historian keeps {kept_count} of its keys")


def test_programs_restart_one_at_a_time_onto_the_installed_software(running_pilot):
    pilot = running_pilot
    program = pilot.path / "stormmesh-controller"
    shutil.copy(f"{PROGRAM}-controller", program)
    pilot.kill_program("N3")
    pilot.start_program("N3", program)
    pilot.send_order("lockout", "G_N3")
    shutil.copy(program, pilot.path / "upgrade")
    (pilot.path / "upgrade").rename(program)
    assert pilot.run_command("restart").count("restarted on stormmesh") == 11
    assert os.path.samefile(f"/proc/{pilot.processes['N3'].pid}/exe", program)
    assert pilot.plcs["N3"].gates[0].is_locked_out
    pilot.add_spill("R2", 100)

    program.unlink()
    shutil.copy("/bin/false", program)
    output = pilot.run_command("restart", "--wait-s", 10, expected_status=1)
    assert "N3 was not back at work" in output and "N4 restarted" in output and "R2 restarted" not in output
