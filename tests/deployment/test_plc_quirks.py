"""One controller against PLCs that are less obliging than pymodbus."""

import contextlib
import socket
import socketserver
import threading
import time

import pytest

from conftest import HOST, replace_text, wait_until
from plcs import CONTROL_BLOCK
from test_modbus import check_site, wait_for_heartbeats

PLC_PORT = 5023
UNIT_OFFSET, DATA_OFFSET = 6, 9
MAX_FRAME_SIZE = 260


class QuirkyProxy(socketserver.ThreadingTCPServer):
    """Stands between the controller and the PLC of R2."""

    daemon_threads = True
    closes_after_response = False
    min_gap_s = 0
    response_time_s = 0

    def edit_response(self, response):
        pass

    def finish_request(self, client, _):
        with contextlib.suppress(OSError), socket.create_connection((HOST, PLC_PORT)) as plc:
            while request := client.recv(MAX_FRAME_SIZE):
                if time.monotonic() - self.response_time_s < self.min_gap_s:
                    continue
                plc.sendall(request)
                response = bytearray(plc.recv(MAX_FRAME_SIZE))
                self.edit_response(response)
                self.response_time_s = time.monotonic()
                client.sendall(response)
                if self.closes_after_response:
                    return


@pytest.fixture
def proxy(pilot):
    pilot.commission()
    pilot.start_plc("R2")
    with QuirkyProxy((HOST, 0), None) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        replace_text(pilot.get_config_path("R2"), f":{PLC_PORT}", f":{server.server_address[1]}")
        yield server
        server.shutdown()


def test_a_response_from_another_unit_is_refused(pilot, proxy):
    proxy.edit_response = lambda response: response.__setitem__(UNIT_OFFSET, 2)
    assert "the response has unit id 2; expected 1" in check_site(pilot, expected_status=1)


def test_a_plc_that_closes_after_each_response_is_controlled(pilot, proxy):
    proxy.closes_after_response = True
    pilot.start_program("R2")
    wait_until(lambda: pilot.plcs["R2"].gates[0].is_driven)
    wait_for_heartbeats(pilot.plcs["R2"])


@pytest.mark.parametrize("setting", ["", "request_gap_ms = 40"])
def test_a_plc_that_needs_a_pause_gives_a_sample(pilot, proxy, setting):
    proxy.min_gap_s = 0.03
    replace_text(pilot.get_config_path("R2"), "^unit = .*", rf"\g<0>\n{setting}")
    assert "level 0." in check_site(pilot)


def test_a_plc_with_swapped_bytes_is_read_control_block_included(pilot, proxy):
    def swap_bytes(response):
        response[DATA_OFFSET::2], response[DATA_OFFSET + 1::2] = (response[DATA_OFFSET + 1::2],
                                                                  response[DATA_OFFSET::2])
    proxy.edit_response = swap_bytes
    pilot.plcs["R2"].total_litres = 1_234_567
    assert "control_block has version 512" in check_site(pilot, expected_status=1)
    replace_text(pilot.get_config_path("R2"), "^unit = .*", r'\g<0>\nbyte_order = "low_first"')
    assert "total 1234.567 m3" in check_site(pilot)


def test_a_plc_that_shows_a_write_only_at_its_next_scan_boots_the_controller(pilot):
    pilot.commission()
    plc = pilot.start_plc("R2")
    set_values, get_values, pending_writes = plc.setValues, plc.getValues, []

    def delay_write(*arguments):
        if arguments[1] == CONTROL_BLOCK + 4:
            pending_writes.append(arguments)
        else:
            set_values(*arguments)

    def read_before_scan(function_code, *arguments):
        values = get_values(function_code, *arguments)
        while pending_writes:
            set_values(*pending_writes.pop(0))
        return values

    plc.setValues, plc.getValues = delay_write, read_before_scan
    pilot.start_program("R2")
    wait_until(lambda: plc.gates[0].is_driven)
    assert plc.gates[0].last_key[0] == 1


def test_a_dead_plc_is_an_alarm_at_the_historian_until_it_answers(pilot):
    def list_alarm_states():
        return pilot.query("SELECT is_raised FROM records WHERE reason = 'plc_failure'")[-1:]

    pilot.commission()
    plc = pilot.start_plc("R2")
    pilot.start_program("R2")
    pilot.start_program("historian")
    wait_until(lambda: plc.gates[0].is_driven and pilot.list_sites_with("boot"))
    pilot.stop_plc("R2")
    wait_until(lambda: list_alarm_states() == [(1,)])
    pilot.start_plc("R2")
    wait_until(lambda: list_alarm_states() == [(0,)])
