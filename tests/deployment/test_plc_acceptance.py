"""`stormmesh-controller --test-plc` passes the reference PLC, and fails it with each planted defect."""

import importlib.util
import json
import re
import signal
import subprocess
import sys
import types
from collections.abc import Callable
from unittest import mock

import pytest

from conftest import PROGRAM, ROOT, TIMEOUT_S, Pilot, replace_text, run_program, wait_until
from plc_program import TEST_STAMP_OFFSET
from plcs import CONTROL_BLOCK, READ_HOLDING, READ_INPUT

SPEED = 100
STEP_MS = 1000

# The text of plc_program.py, what replaces it, and the failure that --test-plc must then report.
RESTART = "        self.end_override(ENDED_BY_RESTART)\n"
START = "        self.program_start_count += 1\n"
GATE_DEFECTS = [
    ("self.has_float = True", "self.has_float = False", "has no float fitted"),
    ("(self.clock_ms + elapsed_ms)", "(self.clock_ms + elapsed_ms * 10)", "failed: the clock"),
    ("command.kind == SET, 0", "True, 0", "is still driven"),
    ("if self.is_locked_out or self.is_driven else None", "", "does not open"),
    (" or subtract_clocks(command.deadline_clock_ms, clock_ms) < 0", "", "an expired command"),
    ("sample_age_ms < 0 or ", "", "lies in the future"),
    ("min(self.change_age_ms, self.run_state_age_ms) <", "self.run_state_age_ms <", "precedes its last"),
    ("<= self.last_key", "< self.last_key", "with its last key"),
    (" or subtract_clocks(command.deadline_clock_ms, clock_ms) < 0",
     " or (command.kind in (SET, RETURN) and subtract_clocks(command.deadline_clock_ms, clock_ms) < 0)",
     r"an expired command \(kind 1"),
    ("<= self.last_key", "<= self.last_key or command.key_sequence <= self.last_key[1]", "a higher epoch"),
    ("<= self.last_key", "<= self.last_key and command.key_sequence <= self.last_key[1]", "a lower epoch"),
    ("apply_command(command, self.clock_ms):", "apply_command(command, self.clock_ms) or True:",
     "only expired heartbeats and commands"),
    ("WATCHDOG_MS, self.is_float_active)", "WATCHDOG_MS, self.is_float_active and not self.was_raised)\n"
     "        self.was_raised = self.is_float_active", "under the raised float"),
    ("command.base_version != self.order_version", "False", "for another version"),
    ("if self.is_locked_out or min(", "if min(", "a set command while it was locked out"),
    (" and not self.is_locked_out:", ":", "an override while it was locked out"),
    ("remaining_ids\n            self.freeze_drive()", "remaining_ids", "as its target|moved from"),
    ("if command.operand == self.override_id:", "if True:", "as the id that an order ended"),
    ("self.override_remaining_ms - elapsed_ms", "self.override_remaining_ms", "remaining"),
    ("            self.end_override(ENDED_BY_LOCAL_LATCH)\n", "", "its local latch ended its override"),
    ("self.order_version += 1", "pass", "kept its order version"),
    ("self.local_latch_age_ms = 0", "self.local_latch_age_ms, self.lockout_ids = 0, [0] * 4", "its slots"),
    ("self.is_latched_locally or any(", "any(", "a set command while it was locked out"),
    ("WATCHDOG_MS = 60_000", "WATCHDOG_MS = 30_000", "it expired after"),
    ("subtract_clocks(deadline_ms, self.clock_ms) >= 0", "True", "only expired heartbeats"),
    ("subtract_clocks(deadline_ms, self.clock_ms) >= 0", "False", "despite heartbeats"),
    (" or (is_float_active and self.target < 1)", "", "failed: the float"),
    ("if self.is_locked_out or self.is_driven else", "if self.is_driven else", "moved from"),
    ("if self.is_locked_out or self.is_driven else", "if any(self.lockout_ids) or self.is_driven else",
     "moved from"),
    ("0 if slot == command.operand else slot", "0 if holds_target else slot", "just the"),
    ("            self.change_age_ms = 0 if self.is_locked_out else self.change_age_ms\n",
     "            self.is_latch_switch_on = self.is_latched_locally = False\n", "lost its local latch"),
    (RESTART, RESTART + "        self.lockout_ids = [0] * 4\n", "did not retain its key"),
    (RESTART, RESTART + "        self.local_latch_count = 0\n", "did not retain its local latch"),
    (RESTART, "", "the program's start ended its override"),
    (START, START + "        self.boot_count = 0\n", "the boot counter"),
    (START, "", "program starts"),
]
PUMP_DEFECTS = [
    ("self.has_cut_out << 5", "0", "has no cut-out fitted"),
    ("self.cut_out_age_ms >= CUT_OUT_DELAY_MS", "False", "failed: the cut-out"),
    ("+= [0] if is_running else []", "+= []", "does not count or time its start"),
    (RESTART, RESTART + "        self.start_ages_ms = []\n", "did not retain its starts"),
    ("        self.clock_ms = 0\n",
     "        self.clock_ms = 0 if self.program_start_count else 30 * 86_400_000\n"
     "        self.actuators[0].start_ages_ms = []\n", "did not retain its starts"),
    (RESTART, RESTART + "        self.run_state_age_ms = MAX_AGE_MS\n", "did not retain its starts"),
]


def load_stand_ins(old_text, new_text):
    """plcs.py on a plc_program.py in which `new_text` replaces `old_text`."""
    source = (ROOT / "examples/pilot/plc_program.py").read_text()
    assert old_text == "" or source.count(old_text) == 1
    program = types.ModuleType("plc_program")
    spec = importlib.util.spec_from_file_location("changed_plcs", ROOT / "examples/pilot/plcs.py")
    stand_ins = importlib.util.module_from_spec(spec)
    with mock.patch.dict(sys.modules, plc_program=program):
        exec(source.replace(old_text, new_text), vars(program))
        spec.loader.exec_module(stand_ins)
    return stand_ins


def create_plc(is_pump, old_text="", new_text=""):
    stand_ins = load_stand_ins(old_text, new_text)

    class SteppedPlc(stand_ins.Plc):
        """Its clock advances only with each poll, and from the first write on by STEP_MS, so no load fails a
        test."""

        is_stepped = False
        polled_clock_ms = None

        def read_clock_ms(self):
            return self.polled_clock_ms or super().read_clock_ms()

        def getValues(self, function_code, address, count=1):
            if (function_code, address) == (READ_HOLDING, CONTROL_BLOCK):
                self.polled_clock_ms = (self.polled_clock_ms + STEP_MS if self.is_stepped
                                        else super().read_clock_ms())
            return super().getValues(function_code, address, count)

        def setValues(self, function_code, address, values):
            self.is_stepped |= address == CONTROL_BLOCK + TEST_STAMP_OFFSET
            super().setValues(function_code, address, values)

    plc = SteppedPlc([stand_ins.Pump() if is_pump else stand_ins.Gate()], SPEED)
    plc.level_m = 1
    return plc


def install_plc(pilot, plc, mode="shadow"):
    pilot.commission(mode, SPEED)
    path = pilot.get_config_path("R2")
    replace_text(path, "^timeout_ms = .*", "timeout_ms = 5000")
    if plc.actuators[0].is_pump:
        replace_text(path, '^kind = "gate"', 'kind = "pump"')
        for key, value in [("max_starts_per_hour", 6), ("dry_run_depth_m", 0.25), ("min_rest_ms", 60_000)]:
            replace_text(path, f"^{key} = .*", f"{key} = {value}")
    pilot.plcs["R2"] = plc
    pilot.start_plc("R2")


def follow_instruction(plc, instruction):
    verb, actuator = instruction.split()[0], plc.actuators[0]
    if "local latch" in instruction:
        actuator.is_latch_switch_on = verb == "set"
    elif "float" in instruction:
        plc.program.is_float_active = verb == "raise"
    elif "cut-out" in instruction:
        actuator.is_cut_out_active = verb == "activate"
    else:
        assert "switch the PLC off" in instruction
        plc.cycle_power()


def run_test_plc(pilot, interrupted_instruction=None):
    """Returns the exit status and the output."""
    process = pilot.processes["test"] = subprocess.Popen(
        [f"{PROGRAM}-controller", "--config", pilot.get_config_path("R2"), "--test-plc"], text=True,
        stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    output = ""
    for line in process.stdout:
        output += line
        if interrupted_instruction and interrupted_instruction in line:
            process.send_signal(signal.SIGINT)
        elif line.startswith("DO: "):
            pilot.loop.call_soon_threadsafe(follow_instruction, pilot.plcs["R2"], line.removeprefix("DO: "))
    return process.wait(TIMEOUT_S), output


def test_a_site_goes_live_only_after_its_plc_has_passed(pilot):
    plc = create_plc(is_pump=False)
    [gate] = plc.actuators
    install_plc(pilot, plc, "mesh")
    pilot.start_program("R2")
    pilot.start_program("historian")
    pilot.wait_for_log("R2", "has not passed `stormmesh-controller --test-plc` for this site")
    wait_until(lambda: pilot.list_sites_with("shadow"))
    assert gate.last_key == (0, 0)
    wait_until(lambda: pilot.query("SELECT 1 FROM records WHERE kind = 'alarm' AND reason = 'plc_defect'"))
    status, output = run_test_plc(pilot)
    assert status == 2 and "stop its controller" in output

    pilot.send_order("lockout", "G_R2")
    pilot.kill_program("R2")
    status, output = run_test_plc(pilot)
    assert status == 2 and "G_R2 has a lockout" in output and gate.is_locked_out
    pilot.start_program("R2")
    pilot.send_order("release", "G_R2")
    pilot.kill_program("R2")

    status, output = run_test_plc(pilot)
    assert status == 0 and output.endswith("R2: the PLC has passed\n"), output
    assert not gate.is_driven and not gate.is_locked_out
    plc.is_stepped, plc.scan_ms = False, 0
    pilot.start_program("R2")
    wait_until(lambda: pilot.list_sites_with("command") and gate.is_driven)
    assert not pilot.query("SELECT * FROM records WHERE kind = 'gap' OR reason IN ('records_lost', "
                           "'hardware_trip')")
    assert pilot.query("SELECT count(*) FROM orders WHERE action = 0") == [(0,)]

    plc.program.test_stamp = 0
    wait_until(lambda: pilot.read_log("R2").count("has not passed") == 3 and not gate.is_driven)


def test_apply_fails_and_an_alarm_stands_while_a_plc_keeps_its_site_in_shadow_mode(
        pilot: Pilot, fetch_dashboard: Callable[[str], str]) -> None:
    def has_alarm() -> bool:
        alarms = json.loads(fetch_dashboard("/api/state"))["alarms"]
        return any(alarm["alarm"] == "plc_defect" and "cleared_s" not in alarm for alarm in alarms)

    pilot.commission("shadow")
    pilot.start_everything()
    program = pilot.plcs["R6"].program
    stamp, program.test_stamp = program.test_stamp, 0
    pilot.edit_sites(",shadow$", ",mesh")
    output = pilot.apply_scenario("--wait-s", TIMEOUT_S, expected_status=1)
    assert re.findall(r"(\w+) runs in shadow mode: .*has not passed", output) == ["R6"]
    wait_until(has_alarm)
    # A site without a change gets only a second to answer.
    wait_until(lambda: "R6 runs in shadow" in run_program("apply", pilot.deployment, pilot.scenario).stderr)

    program.test_stamp = stamp
    wait_until(lambda: pilot.plcs["R6"].gates[0].is_driven and not has_alarm())
    pilot.apply_scenario()


def test_the_reference_pump_passes_within_its_limits(pilot):
    plc = create_plc(is_pump=True)
    install_plc(pilot, plc)
    status, output = run_test_plc(pilot)
    assert status == 0 and "passed: the cut-out of G_R2" in output, output
    assert len(plc.actuators[0].start_ages_ms) == 3
    assert (plc.program.boot_count, plc.program.synced_key) == (0, (0, 0))


def test_an_interrupted_test_leaves_no_lockout_and_no_pass(pilot):
    plc = create_plc(is_pump=False)
    install_plc(pilot, plc)
    assert run_test_plc(pilot)[0] == 0
    stamp, plc.is_stepped, plc.scan_ms = plc.program.test_stamp, False, 0
    status, output = run_test_plc(pilot, "switch the PLC off")
    assert status == 1 and "interrupted" in output, output
    assert not any(plc.actuators[0].lockout_ids) and plc.program.test_stamp != stamp


def test_a_pass_after_a_failed_test_keeps_the_retained_version(pilot: Pilot) -> None:
    plc = create_plc(is_pump=False)
    install_plc(pilot, plc, "mesh")
    path = pilot.get_config_path("R2")
    old_text = path.read_text()
    replace_text(path, "^version = 1$", "version = 2")
    assert run_test_plc(pilot)[0] == 0
    stamp, plc.is_stepped, plc.scan_ms = plc.program.test_stamp, False, 0
    path.write_text(old_text)
    assert run_test_plc(pilot, "switch the PLC off")[0] == 1
    plc.actuators[0].is_latch_switch_on = False
    plc.is_stepped, plc.scan_ms = False, 0
    assert run_test_plc(pilot)[0] == 0
    assert plc.program.test_stamp == stamp
    plc.is_stepped, plc.scan_ms = False, 0
    pilot.start_program("R2")
    pilot.wait_for_log("R2", "version 1 is withdrawn")


def test_passes_in_a_row_skip_no_epoch(pilot: Pilot) -> None:
    plc = create_plc(is_pump=False)
    install_plc(pilot, plc, "mesh")
    for _ in range(3):
        assert run_test_plc(pilot)[0] == 0
        plc.is_stepped, plc.scan_ms = False, 0
    pilot.start_program("historian")
    pilot.start_program("R2")
    wait_until(lambda: pilot.list_sites_with("command") and plc.actuators[0].is_driven)
    wait_until(lambda: pilot.query("SELECT 1 FROM records WHERE kind = 'boot' AND epoch = 3"))
    assert re.findall(r"booted into epoch (\d+)", pilot.read_log("R2"))[:3] == ["1", "2", "3"]
    assert not pilot.query("SELECT * FROM records WHERE kind = 'gap' OR reason = 'records_lost'")


def test_a_site_that_boots_beside_a_stopped_plc_takes_no_sample(pilot: Pilot) -> None:
    pilot.commission()
    plc = pilot.start_plc("R2")
    plc.frozen_clock_ms = plc.read_clock_ms()
    read_registers, tables = plc.getValues, set()
    plc.getValues = lambda table, *arguments: tables.add(table) or read_registers(table, *arguments)
    pilot.start_program("R2")
    pilot.wait_for_log("R2", "stands still")
    assert tables and READ_INPUT not in tables


@pytest.mark.parametrize("is_pump, old_text, new_text, expected_failure",
                         [(False, *defect) for defect in GATE_DEFECTS] +
                         [(True, *defect) for defect in PUMP_DEFECTS],
                         ids=range(len(GATE_DEFECTS) + len(PUMP_DEFECTS)))
def test_a_planted_defect_fails(pilot, is_pump, old_text, new_text, expected_failure):
    plc = create_plc(is_pump, old_text, new_text)
    install_plc(pilot, plc)
    status, output = run_test_plc(pilot)
    assert status == 1 and re.search(expected_failure, output.splitlines()[-1]), output
    assert plc.program.test_stamp % 2 == 0
