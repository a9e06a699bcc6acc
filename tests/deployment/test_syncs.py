"""P2 under a power loss: the installed programs sync a file and its directory before they rely on it.

A killed process keeps its unsynced writes, so these tests check the order of the system calls instead.
"""

import shlex
import struct
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from conftest import OWN_STORE, PROGRAM, TIMEOUT_S, Pilot, wait_until
from plc_program import COMMAND_SIZE, SYNCED_KEY_OFFSET
from plcs import CONTROL_BLOCK, WRITE_REGISTERS
from sync_trace import SEND_CALLS, DiskState, SystemCall, make_strace_command, read_calls

LOG_SLOT_SIZE, SLOT_KEY_OFFSET, SEQUENCE_MASK = 32, 8, 2**30 - 1


def start_traced_program(pilot: Pilot, name: str) -> None:
    program = f"{PROGRAM}-{'historian' if name == 'historian' else 'controller'}"
    wrapper_path = pilot.path / "run-traced"
    command = shlex.join([*make_strace_command(pilot.path / "trace"), program])
    wrapper_path.write_text(f'#!/bin/sh\nexec {command} "$@"\n')
    wrapper_path.chmod(0o755)
    pilot.start_program(name, wrapper_path)


def read_finished_trace(trace_path: Path, process_id: int) -> list[SystemCall]:
    wait_until(lambda: any(line.split()[:2] == [str(process_id), "+++"]
                           for line in trace_path.read_text().splitlines()))
    return list(read_calls(trace_path))


def trace_orders(pilot: Pilot, traced_name: str) -> list[SystemCall]:
    pilot.commission()
    for site in pilot.list_sites():
        pilot.start_plc(site)
    for name in ["historian", *pilot.list_sites()]:
        if name == traced_name:
            start_traced_program(pilot, name)
        else:
            pilot.start_program(name)
    wait_until(lambda: pilot.list_sites_with("boot") == pilot.list_sites())
    wait_until(lambda: pilot.plcs["R2"].gates[0].is_driven)
    pilot.send_order("lockout", "G_R2")
    pilot.send_order("release", "G_R2")
    process_id = pilot.processes[traced_name].pid
    pilot.kill_program(traced_name)
    return read_finished_trace(pilot.path / "trace", process_id)


def parse_written_key(call: SystemCall) -> tuple[int, int] | None:
    """The record key in a Modbus TCP request that writes a command or the synced key."""
    if call.name != "sendto" or len(request := call.strings[0]) < 21:
        return None
    function_code, address, count = struct.unpack_from(">BHH", request, 7)
    if function_code != WRITE_REGISTERS or (
            count != COMMAND_SIZE and address != CONTROL_BLOCK + SYNCED_KEY_OFFSET):
        return None
    words = struct.unpack(">4H", request[-8:])
    return words[0] | words[1] << 16, words[2] | words[3] << 16


def count_keys_without_durable_record(calls: list[SystemCall], log_path: Path) -> int:
    disk, violation_count = DiskState(set()), 0
    for call in calls:
        disk.apply_call(call)
        if (key := parse_written_key(call)) and key[1] > 0:  # Sequences start at 1.
            slot_keys = (struct.unpack_from("<II", data, offset + SLOT_KEY_OFFSET)
                         for data in disk.synced_writes[log_path] if len(data) % LOG_SLOT_SIZE == 0
                         for offset in range(0, len(data), LOG_SLOT_SIZE))
            violation_count += not (disk.is_name_durable(log_path) and key in (
                (epoch, sequence & SEQUENCE_MASK) for epoch, sequence in slot_keys))
    return violation_count


def count_sends_before_sync(calls: list[SystemCall], wal_path: Path) -> int:
    """Counts the sends of a thread whose last write to `wal_path` is not durable."""
    disk, writer_id, violation_count = DiskState(set()), None, 0
    for call in calls:
        disk.apply_call(call)
        if call.name == "pwrite64" and call.descriptor_paths[0] == wal_path:
            writer_id = call.thread_id
        elif call.name in SEND_CALLS and call.thread_id == writer_id:
            violation_count += not disk.is_durable(wal_path)
    return violation_count


def assert_syncs_suffice(count_violations: Callable[[list[SystemCall], Path], int], calls: list[SystemCall],
                         path: Path) -> None:
    """Also requires violations once the syncs of `path`, or those of its directory, are left out."""
    assert count_violations(calls, path) == 0
    for synced_path in (path, path.parent):
        other_calls = [call for call in calls
                       if "sync" not in call.name or call.descriptor_paths[0] != synced_path]
        assert count_violations(other_calls, path) > 0, synced_path


def test_p2_a_record_is_durable_before_its_key_reaches_the_plc(pilot: Pilot) -> None:
    calls = trace_orders(pilot, "R2")
    command_keys = {parse_written_key(call) for call in calls
                    if call.name == "sendto" and len(call.strings[0]) > 2 * COMMAND_SIZE}
    assert len(command_keys - {None}) >= 3
    assert_syncs_suffice(count_keys_without_durable_record, calls, pilot.path / "R2/state/log")


def test_p2_the_historian_sends_nothing_between_a_write_and_its_sync(pilot: Pilot) -> None:
    assert_syncs_suffice(count_sends_before_sync, trace_orders(pilot, "historian"),
                         pilot.deployment / "historian.sqlite-wal")


def assert_outputs_are_durable(pilot: Pilot, *arguments: object) -> None:
    """Runs `stormmesh`. Each file that it leaves must survive a power loss after its exit."""
    disk, trace_path = DiskState(set(pilot.path.rglob("*"))), pilot.path / "trace"
    with subprocess.Popen([*make_strace_command(trace_path), PROGRAM, *map(str, arguments)]) as process:
        assert process.wait(TIMEOUT_S) == 0
    for call in read_finished_trace(trace_path, process.pid):
        disk.apply_call(call)
    # SQLite rebuilds its -shm file.
    paths = [path for path in pilot.path.rglob("*") if path.is_file() and not path.name.endswith("-shm")
             and (disk.synced_writes[path] or disk.unsynced_writes[path])]
    assert paths
    assert [path for path in paths if not disk.is_durable(path)] == []


def test_commissioning_is_durable(pilot: Pilot) -> None:
    assert_outputs_are_durable(pilot, "commission", pilot.scenario, "--field", pilot.path / "field.toml",
                               "--out", pilot.deployment)


def test_a_backup_and_its_restore_are_durable(running_pilot: Pilot) -> None:
    pilot, backup_path = running_pilot, running_pilot.path / "backup.sqlite"
    assert_outputs_are_durable(pilot, "backup", pilot.deployment, backup_path)
    pilot.kill_program("historian")
    assert_outputs_are_durable(pilot, "restore", pilot.deployment, backup_path, *OWN_STORE)


def test_an_applied_change_is_durable(running_pilot: Pilot) -> None:
    running_pilot.edit_sites("^N3,G_N3,2.34", "N3,G_N3,2.2")
    assert_outputs_are_durable(running_pilot, "apply", running_pilot.deployment, running_pilot.scenario)


def test_the_directory_of_a_new_site_is_durable(pilot: Pilot) -> None:
    sites_text = (pilot.path / "sites.csv").read_text()
    pilot.edit_sites("^N9,.*\n", "")
    pilot.commission()
    (pilot.path / "sites.csv").write_text(sites_text)
    assert_outputs_are_durable(pilot, "apply", pilot.deployment, pilot.scenario, "--offline")


@pytest.mark.parametrize("command, arguments", [("revoke", ["N9"]), ("rotate-keys", ["--wait-s", 300])])
def test_a_change_of_keys_is_durable(running_pilot: Pilot, command: str, arguments: list[object]) -> None:
    assert_outputs_are_durable(running_pilot, command, running_pilot.deployment, *arguments)
