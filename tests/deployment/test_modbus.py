"""One controller against pymodbus."""

import contextlib
import itertools
import math
import os
import re
import select
import struct
import subprocess
import termios
import threading
import time
import tty
from concurrent.futures import ThreadPoolExecutor

import pytest
from pymodbus.constants import Endian
from pymodbus.datastore import ModbusServerContext
from pymodbus.payload import BinaryPayloadBuilder
from pymodbus.server.async_io import ModbusSerialServer
from pymodbus.utilities import computeCRC

from conftest import PROGRAM, TIMEOUT_S, ObservedPlc, replace_text, wait_until
from plcs import CONTROL_BLOCK, HEARTBEAT, READ_HOLDING

READ_COILS, READ_DISCRETE_INPUTS = 1, 2
ORDERS = {"high_first": Endian.Big, "low_first": Endian.Little}
CHARACTER_TIME_S = 10 / 1200


def check_site(pilot, expected_status=0):
    result = subprocess.run([f"{PROGRAM}-controller", "--config", pilot.get_config_path("R2"), "--check"],
                            text=True, capture_output=True, timeout=TIMEOUT_S)
    assert result.returncode == expected_status, result.stderr
    return result.stdout + result.stderr


def wait_for_heartbeats(plc):
    expected_count = plc.written_addresses.count(HEARTBEAT) + 3
    wait_until(lambda: plc.written_addresses.count(HEARTBEAT) >= expected_count)


@pytest.fixture
def plc(pilot):
    """That of the site R2, with its gate under control."""
    pilot.commission()
    pilot.start_program("R2")
    plc = pilot.start_plc("R2")
    wait_until(lambda: plc.gates[0].is_driven)
    return plc


def test_every_type_word_order_and_byte_order_reads_as_pymodbus_encodes_it(pilot):
    pilot.commission("shadow")
    plc = pilot.start_plc("R2")
    replace_text(pilot.get_config_path("R2"), "^timeout_ms = .*", "timeout_ms = 5000")
    for type_name, method_name, raw, scale in [
            ("uint16", "add_16bit_uint", 50_000, 1e-5), ("int16", "add_16bit_int", -500, -1e-3),
            ("uint32", "add_32bit_uint", 2_500_000_000, 2e-10), ("int32", "add_32bit_int", -500_000, -1e-6),
            ("uint64", "add_64bit_uint", 5 * 10**14, 1e-15), ("float32", "add_32bit_float", 0.1, 5),
            ("float64", "add_64bit_float", 0.1, 5)]:
        for order_name, byte_order_name in itertools.product(ORDERS, ORDERS):
            builder = BinaryPayloadBuilder(byteorder=ORDERS[byte_order_name], wordorder=ORDERS[order_name])
            getattr(builder, method_name)(raw)
            plc.setValues(READ_HOLDING, 40, builder.to_registers())
            replace_text(pilot.get_config_path("R2"), "^level = .*",
                         f'level = {{ address = 40, type = "{type_name}", word_order = "{order_name}", '
                         f'byte_order = "{byte_order_name}", scale = {scale}, offset = 0.25 }}')
            assert "level 0.750 m" in check_site(pilot), (type_name, order_name, byte_order_name)


def test_a_position_can_be_a_coil_a_discrete_input_or_one_bit(pilot):
    pilot.commission("shadow")
    plc = pilot.start_plc("R2")
    replace_text(pilot.get_config_path("R2"), "^timeout_ms = .*", "timeout_ms = 5000")
    for point, function_code, values in [('table = "coil"', READ_COILS, (0, 1)),
                                         ('table = "discrete_input"', READ_DISCRETE_INPUTS, (0, 1)),
                                         ("bit = 3", READ_HOLDING, (0xFFF7, 0x0008))]:
        replace_text(pilot.get_config_path("R2"), "^position = .*", f"position = {{ address = 50, {point} }}")
        for position, value in enumerate(values):
            plc.setValues(function_code, 50, [value])
            assert f"position {position}.000" in check_site(pilot), point


def test_shadow_mode_never_writes_and_refuses_orders(pilot):
    pilot.commission("shadow")
    plc = pilot.start_plc("R2")
    plc.level_m = 3.5  # Above the safety limit.
    pilot.start_program("R2")
    pilot.start_program("historian")
    wait_until(lambda: pilot.list_sites_with("shadow"))
    assert "shadow mode" in pilot.run_command("lockout", "G_R2", "--by", "alice", expected_status=2)
    pilot.add_spill("R2", 700)
    assert plc.written_addresses == []


def test_nothing_is_written_to_registers_that_are_no_control_block(pilot):
    replace_text(pilot.path / "field.toml", "control_block = 1000", "control_block = 2000")
    pilot.commission()
    plc = pilot.start_plc("R2")
    pilot.start_program("R2")
    pilot.wait_for_log("R2", "control_block has version 0")
    plc.wait_for_reads(5)
    assert plc.written_addresses == []


@contextlib.contextmanager
def answer_with_exceptions(pilot, plc):
    plc.refuses_requests = True
    yield "Illegal data address"
    plc.refuses_requests = False


@contextlib.contextmanager
def answer_late(pilot, plc):
    is_released = threading.Event()
    pilot.loop.call_soon_threadsafe(is_released.wait, TIMEOUT_S)
    yield "timed out"
    is_released.set()


@contextlib.contextmanager
def close_the_server(pilot, plc):
    pilot.stop_plc("R2")
    yield "Connection refused"
    pilot.start_plc("R2")


@contextlib.contextmanager
def stop_the_program(pilot, plc):
    plc.frozen_clock_ms = plc.read_clock_ms()
    yield "stands still"
    plc.frozen_clock_ms = None


@pytest.mark.parametrize("fault", [answer_with_exceptions, answer_late, close_the_server, stop_the_program])
def test_control_resumes_after_a_fault_of_the_plc(pilot, plc, fault):
    with fault(pilot, plc) as message:
        pilot.wait_for_log("R2", message)
    wait_for_heartbeats(plc)
    wait_until(lambda: plc.gates[0].is_driven)
    assert "recovered" in pilot.read_log("R2")
    assert re.findall(r"booted into epoch \d+", pilot.read_log("R2")) == ["booted into epoch 1"]


def test_a_stuck_gate_raises_the_alarm_despite_noise_in_its_position(pilot, plc):
    gate = plc.gates[0]
    positions = itertools.cycle([0.497, 0.503, 0.498, 0.502, 0.499, 0.501, 0.5])
    gate.move = lambda *_: setattr(gate, "position", next(positions))
    for site in pilot.list_sites():  # An override needs the log of every gateway.
        if site != "R2":
            pilot.start_plc(site)
            pilot.start_program(site)
    pilot.start_program("historian")
    wait_until(lambda: pilot.list_sites_with("boot") == pilot.list_sites())
    pilot.send_order("override", "G_R2", "--setting", 1, "--for-s", 86_400)
    wait_until(lambda: pilot.list_sites_with("alarm"))
    wait_until(lambda: pilot.query("SELECT 1 FROM records WHERE reason = 'stuck_actuator' AND is_raised"))


def test_p2_the_plcs_boot_counter_outlasts_the_controllers_disk(pilot, plc):
    pilot.kill_program("R2")
    for path in (pilot.path / "R2/state").iterdir():
        path.unlink()
    boot_count = 2**30  # Above any epoch that the clock gives.
    plc.setValues(16, CONTROL_BLOCK + 4, [0, boot_count >> 16])
    pilot.start_program("R2")
    wait_until(lambda: plc.gates[0].last_key[0] > 1)
    assert plc.gates[0].last_key[0] > boot_count


@pytest.fixture
def server_end(pilot):
    """The descriptor of the PLC's end of a serial line to R2, at 1,200 baud."""
    server_end, client_end = os.openpty()
    tty.setraw(client_end)
    replace_text(pilot.path / "field.toml", '^tcp = ".*:5023"',
                 f'serial = {{ device = "{os.ttyname(client_end)}", parity = "none", baud = 1200 }}')
    pilot.commission()
    yield server_end
    os.close(server_end)
    os.close(client_end)


def test_the_rtu_timeout_excludes_the_transmission_time(pilot, server_end):
    replace_text(pilot.get_config_path("R2"), "^timeout_ms = .*", "timeout_ms = 1")
    with ThreadPoolExecutor(1) as executor:
        check = executor.submit(check_site, pilot, expected_status=1)
        idle_s = time.monotonic()  # The request is sent after this time.
        while not check.done():
            poll_s = time.monotonic()
            if select.select([server_end], [], [], 0.002)[0]:
                break
            idle_s = poll_s
        assert "1000 to 1001: Connection timed out" in check.result()
    # The request has 8 bytes, and the response to that delimiter 9.
    assert time.monotonic() - idle_s >= (8 + 9) * CHARACTER_TIME_S


def test_rtu_keeps_the_frame_gap(pilot, server_end):
    replace_text(pilot.get_config_path("R2"), "^timeout_ms = .*", "timeout_ms = 5000")
    gaps_s, response_time_s = [], 0
    with ThreadPoolExecutor(1) as executor:
        check = executor.submit(check_site, pilot)
        while not check.done():
            if select.select([server_end], [], [], 0.05)[0]:
                gaps_s.append(time.monotonic() - response_time_s)
                unit, function_code, _, count, _ = struct.unpack(">BBHHH", os.read(server_end, 8))
                response = bytes([unit, function_code, 2 * count]) + count * b"\0\1"
                response_time_s = time.monotonic()
                os.write(server_end, response + struct.pack(">H", computeCRC(response)))
    assert "level" in check.result()
    assert len(gaps_s) > 1 and min(gaps_s) >= 3.5 * CHARACTER_TIME_S


def test_rtu_sends_no_request_into_a_frame_that_is_still_on_the_line(pilot, server_end):
    write_times_s = [0.0, 0.0]
    with ThreadPoolExecutor(1) as executor:
        check = executor.submit(check_site, pilot, expected_status=1)
        end_s = math.inf
        while not select.select([server_end], [], [], 0.002)[0] and not check.done():
            # The frame ends 1.5 s after the program has configured the port, however late it starts.
            if termios.B1200 in termios.tcgetattr(server_end)[4:6]:
                end_s = min(end_s, time.monotonic() + 1.5)
            if time.monotonic() < end_s:
                write_times_s.append(time.monotonic())
                os.write(server_end, b"\0")
        # The last byte may have crossed a request that followed a pause of this test.
        assert time.monotonic() - write_times_s[-2] >= 3.5 * CHARACTER_TIME_S
        assert "timed out" in check.result()


def test_rtu_controls_a_gate_over_a_serial_line(pilot):
    ends = [pilot.path / "controller_tty", pilot.path / "plc_tty"]
    # A pseudo-terminal ignores parity.
    replace_text(pilot.path / "field.toml", '^tcp = ".*:5023"',
                 f'serial = {{ device = "{ends[0]}", parity = "none" }}\nunit = 7')
    pilot.commission()
    plc = ObservedPlc("R2", 1)
    pilot.processes["socat"] = subprocess.Popen(["socat", *(f"pty,raw,echo=0,link={end}" for end in ends)])
    wait_until(lambda: all(end.exists() for end in ends))
    server = ModbusSerialServer(ModbusServerContext({7: plc}, single=False), port=str(ends[1]))
    pilot.run_in_loop(server.start())
    pilot.start_program("R2")
    pilot.start_program("historian")
    wait_until(lambda: plc.gates[0].is_driven)
    pilot.send_order("lockout", "G_R2")
    assert plc.gates[0].is_locked_out
    pilot.run_in_loop(server.shutdown())
