"""`apply` exits 0 only once each site follows its new file."""

import subprocess

from conftest import PROGRAM, TIMEOUT_S, Pilot, wait_until
from plc_program import RETURN


def start_apply(pilot: Pilot) -> subprocess.Popen[str]:
    process = pilot.processes["apply"] = subprocess.Popen(
        [PROGRAM, "apply", pilot.deployment, pilot.scenario, "--wait-s", str(TIMEOUT_S)], text=True,
        stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    return process


def test_apply_of_shadow_mode_waits_for_the_return_of_an_actuator(pilot: Pilot) -> None:
    pilot.commission("local")
    pilot.start_everything()
    [gate] = pilot.plcs["N7"].gates
    pilot.send_order("override", "G_N7", "--setting", 0.5, "--for-s", 86_400)
    # As a pump in its minimum run, the gate stays driven.
    apply_command, run_scan = gate.apply_command, gate.run_scan
    gate.apply_command = lambda command, time_ms: command.kind != RETURN and apply_command(command, time_ms)
    gate.run_scan = lambda elapsed_ms, *_: run_scan(elapsed_ms, False, False)
    wait_until(lambda: gate.is_driven)

    pilot.edit_sites("^(N7,.*)local", r"\1shadow")
    process = start_apply(pilot)
    assert process.stdout
    assert any("N7 returns its actuators" in line for line in process.stdout)
    pilot.plcs["N7"].wait_for_reads(40)
    assert process.poll() is None and gate.is_driven
    gate.apply_command, gate.run_scan = apply_command, run_scan
    assert process.wait(TIMEOUT_S) == 0
    assert not gate.is_driven


def test_apply_fails_while_the_file_of_a_site_without_actuators_is_withdrawn(pilot: Pilot) -> None:
    pilot.commission("local")
    pilot.start_everything()
    pilot.kill_program("N8")
    pilot.edit_sites("^(N[89]),,1.89", r"\1,,1.8")
    process = start_apply(pilot)
    pilot.wait_for_log("N9", "is in force")

    deployment_byte = pilot.read_config("I1")["program"]["deployment_id"] & 0xFF
    pilot.plcs["I1"].program.test_stamp ^= (deployment_byte << 12 | 9) << 1
    pilot.wait_for_log("I1", "is withdrawn")
    pilot.plcs["I1"].wait_for_reads()
    pilot.start_program("N8")
    output = process.communicate(timeout=TIMEOUT_S)[0]
    assert process.returncode == 1 and "I1 runs in shadow mode" in output, output
    pilot.apply_scenario()
