"""The reference PLC program for control block version 2 of docs/plc.md, without I/O of its own.

plc_program.st is the same in Structured Text, and plcs.py serves this one over Modbus. The low word of a
value comes first.
"""

import struct
from collections.abc import Sequence
from dataclasses import dataclass

CONTROL_BLOCK_VERSION = 2
BOOT_COUNT_OFFSET, SYNCED_KEY_OFFSET, HEARTBEAT_OFFSET, TEST_STAMP_OFFSET = 4, 6, 10, 14
HEADER_SIZE, STATUS_SIZE, COMMAND_SIZE = 16, 36, 24
SET, LOCK_OUT, RELEASE, OVERRIDE, RETURN = range(5)
ENDED_BY_ORDER, RUNNING, EXPIRED, ENDED_BY_LOCAL_LATCH, ENDED_BY_RESTART = range(5)
WATCHDOG_MS = 60_000
CUT_OUT_DELAY_MS = 10_000
HOUR_MS = 3_600_000
MAX_AGE_MS = 2**31 - 1
SLOT_COUNT = 4
MIN_RUNNING_POSITION = 0.05  # Above the offset of a stopped pump's speed feedback.


def pack_registers(layout: str, *values: float) -> list[int]:
    data = struct.pack("<" + layout, *values)
    return list(struct.unpack(f"<{len(data) // 2}H", data))


def unpack_registers(layout: str, registers: Sequence[int]) -> tuple[int, ...]:
    return struct.unpack("<" + layout, struct.pack(f"<{len(registers)}H", *registers))


def subtract_clocks(later_ms: int, earlier_ms: int) -> int:
    """The signed 32-bit difference."""
    return (later_ms - earlier_ms + 2**31) % 2**32 - 2**31


def advance_age(age_ms: int, elapsed_ms: int) -> int:
    return min(age_ms + elapsed_ms, MAX_AGE_MS)


@dataclass
class Command:
    kind: int
    reason: int
    setting: float
    sample_clock_ms: int
    deadline_clock_ms: int
    base_version: int
    new_version: int
    order_id: int
    operand: int
    key_epoch: int
    key_sequence: int


class Actuator:
    """One gate or pump. The equipment sets the inputs before each scan, and then follows get_output."""

    def __init__(self, is_pump: bool, has_cut_out: bool) -> None:
        self.is_pump, self.has_cut_out = is_pump, has_cut_out
        # Inputs.
        self.position = 0.0 if is_pump else 1.0
        self.is_latch_switch_on = self.is_cut_out_active = False
        # Retained.
        self.last_key = (0, 0)
        self.was_running = False
        self.run_state_age_ms = MAX_AGE_MS
        self.start_ages_ms: list[int] = []
        self.order_version = 0
        self.lockout_ids = [0] * SLOT_COUNT
        self.last_order_id = self.ended_order_id = self.override_id = 0
        self.override_state = ENDED_BY_ORDER
        self.is_latched_locally = False
        self.local_latch_count = 0
        self.local_latch_age_ms = MAX_AGE_MS
        self.start_program()

    def start_program(self) -> None:
        """Initialises all that is not retained."""
        self.is_driven = False
        self.target = 0.0 if self.is_pump else self.position
        self.change_age_ms = MAX_AGE_MS
        self.cut_out_age_ms = 0
        self.override_setting = 0.0
        self.override_remaining_ms = 0
        self.end_override(ENDED_BY_RESTART)

    @property
    def is_locked_out(self) -> bool:
        return self.is_latched_locally or any(self.lockout_ids)

    def get_output(self) -> float | None:
        """The setting to move to, or None where the PLC's own logic decides."""
        return self.target if self.is_locked_out or self.is_driven else None

    def freeze_drive(self) -> None:
        self.target = 0.0 if self.is_pump else self.position
        self.change_age_ms = 0

    def end_override(self, cause: int) -> int:
        """Returns the id of the override if one was running, and otherwise 0."""
        if self.override_state != RUNNING:
            return 0
        self.override_state, self.override_remaining_ms = cause, 0
        return self.override_id

    def run_scan(self, elapsed_ms: int, has_watchdog_expired: bool, is_float_active: bool) -> None:
        self.change_age_ms = advance_age(self.change_age_ms, elapsed_ms)
        self.count_starts(elapsed_ms)
        self.follow_latch_switch(elapsed_ms)
        self.override_remaining_ms = max(0, self.override_remaining_ms - elapsed_ms)
        if self.override_remaining_ms == 0:
            self.end_override(EXPIRED)
        if has_watchdog_expired or (is_float_active and self.target < 1):
            self.is_driven = False
        self.cut_out_age_ms = advance_age(self.cut_out_age_ms, elapsed_ms) if self.is_cut_out_active else 0
        if self.is_driven and self.cut_out_age_ms >= CUT_OUT_DELAY_MS:
            self.target = 0.0

    def count_starts(self, elapsed_ms: int) -> None:
        self.run_state_age_ms = advance_age(self.run_state_age_ms, elapsed_ms)
        self.start_ages_ms = [age + elapsed_ms for age in self.start_ages_ms if age + elapsed_ms < HOUR_MS]
        is_running = self.is_pump and self.position >= MIN_RUNNING_POSITION
        if is_running != self.was_running:
            self.was_running, self.run_state_age_ms = is_running, 0
            self.start_ages_ms += [0] if is_running else []

    def follow_latch_switch(self, elapsed_ms: int) -> None:
        self.local_latch_age_ms = advance_age(self.local_latch_age_ms, elapsed_ms)
        if self.is_latch_switch_on != self.is_latched_locally:
            self.is_latched_locally = self.is_latch_switch_on
            self.local_latch_count = (self.local_latch_count + self.is_latched_locally) % 2**16
            self.local_latch_age_ms = 0
            self.order_version += 1
            self.end_override(ENDED_BY_LOCAL_LATCH)
            self.freeze_drive()

    def apply_command(self, command: Command, clock_ms: int) -> bool:
        """Returns whether the command was applied."""
        sample_age_ms = subtract_clocks(clock_ms, command.sample_clock_ms)
        if sample_age_ms < 0 or subtract_clocks(command.deadline_clock_ms, clock_ms) < 0:
            return False
        if (command.key_epoch, command.key_sequence) <= self.last_key:
            return False
        if command.kind in (SET, RETURN):
            if self.is_locked_out or min(self.change_age_ms, self.run_state_age_ms) < sample_age_ms:
                return False
            self.target, self.is_driven, self.change_age_ms = command.setting, command.kind == SET, 0
        elif not self.apply_order(command, sample_age_ms):
            return False
        self.last_key = (command.key_epoch, command.key_sequence)
        return True

    def apply_order(self, command: Command, sample_age_ms: int) -> bool:
        if command.base_version != self.order_version:
            return False
        holds_target = command.operand != 0 and command.operand in self.lockout_ids
        remaining_ids = [0 if slot == command.operand else slot for slot in self.lockout_ids]
        ended_id = command.operand if holds_target else 0
        if command.kind == LOCK_OUT:
            if command.order_id not in remaining_ids:
                if 0 not in remaining_ids:
                    return False
                remaining_ids[remaining_ids.index(0)] = command.order_id
            ended_id = ended_id or self.end_override(ENDED_BY_ORDER)
            self.lockout_ids = remaining_ids
            self.freeze_drive()
        elif command.kind == RELEASE:
            if command.operand == self.override_id:
                ended_id = ended_id or self.end_override(ENDED_BY_ORDER)
            self.change_age_ms = 0 if self.is_locked_out else self.change_age_ms
            self.lockout_ids = remaining_ids
        elif command.kind == OVERRIDE and not self.is_locked_out:
            ended_id = self.end_override(ENDED_BY_ORDER)
            self.override_id, self.override_setting = command.order_id, command.setting
            self.override_remaining_ms = max(0, command.operand - sample_age_ms)
            self.override_state = RUNNING
        else:
            return False
        self.order_version, self.last_order_id = command.new_version, command.order_id
        self.ended_order_id = ended_id
        return True

    def encode_status(self, has_float: bool, is_float_active: bool) -> list[int]:
        flags = (self.is_driven | self.is_latched_locally << 1 | self.is_cut_out_active << 3 |
                 is_float_active << 4 | self.has_cut_out << 5 | has_float << 6)
        return pack_registers(
            "HHf2III I4IIIIfIHHI", flags, len(self.start_ages_ms), self.target, *self.last_key,
            self.change_age_ms, self.run_state_age_ms, self.order_version, *self.lockout_ids,
            self.last_order_id, self.ended_order_id, self.override_id, self.override_setting,
            self.override_remaining_ms, self.override_state, self.local_latch_count, self.local_latch_age_ms)


class PlcProgram:
    def __init__(self, actuators: Sequence[Actuator]) -> None:
        self.actuators = actuators
        # Inputs.
        self.has_float = True
        self.is_float_active = False
        # Retained.
        self.boot_count = self.program_start_count = self.test_stamp = 0
        self.synced_key: tuple[int, ...] = (0, 0)
        self.start_program()

    def start_program(self) -> None:
        """At power-up, and whenever the PLC goes from stop to run."""
        self.clock_ms = 0
        self.heartbeat_age_ms = MAX_AGE_MS
        self.program_start_count += 1
        for actuator in self.actuators:
            actuator.start_program()

    def run_scan(self, elapsed_ms: int) -> None:
        self.clock_ms = (self.clock_ms + elapsed_ms) % 2**32
        self.heartbeat_age_ms = advance_age(self.heartbeat_age_ms, elapsed_ms)
        for actuator in self.actuators:
            actuator.run_scan(elapsed_ms, self.heartbeat_age_ms >= WATCHDOG_MS, self.is_float_active)

    def encode_registers(self) -> list[int]:
        """The header and the statuses."""
        registers = pack_registers("HHII2IIII", CONTROL_BLOCK_VERSION, len(self.actuators), self.clock_ms,
                                   self.boot_count, *self.synced_key, 0, self.program_start_count,
                                   self.test_stamp)
        for actuator in self.actuators:
            registers += actuator.encode_status(self.has_float, self.is_float_active)
        return registers

    def handle_write(self, offset: int, registers: Sequence[int]) -> None:
        """`offset` is from the block's first register."""
        index, remainder = divmod(offset - HEADER_SIZE - STATUS_SIZE * len(self.actuators), COMMAND_SIZE)
        if offset == BOOT_COUNT_OFFSET:
            self.boot_count, = unpack_registers("I", registers)
        elif offset == SYNCED_KEY_OFFSET:
            self.synced_key = unpack_registers("2I", registers)
        elif offset == TEST_STAMP_OFFSET:
            self.test_stamp, = unpack_registers("I", registers)
        elif offset == HEARTBEAT_OFFSET:
            deadline_ms, = unpack_registers("I", registers)
            if subtract_clocks(deadline_ms, self.clock_ms) >= 0:
                self.heartbeat_age_ms = 0
        elif 0 <= index < len(self.actuators) and remainder == 0:
            command = Command(*unpack_registers("HHfII4I8x2I", registers))
            if self.actuators[index].apply_command(command, self.clock_ms):
                self.heartbeat_age_ms = 0
