"""Stand-ins for the PLCs of field.toml: plc_program.py with modelled gates and pumps, on pymodbus.

Usage: python3 plcs.py field.toml [SPEED], where SPEED is that of `stormmesh commission`

Input registers: 0 level (mm); 1 + 2i position (per mille) and 2 + 2i downstream level (mm) of actuator i;
20 overflow total (litres); 30 a rain gauge's tips, which stay 0. The control block starts at holding register
1000. The low word comes first.
They have no switches for a technician, so they start as PLCs that have passed `--test-plc`.
"""

import asyncio
import random
import sys
import time
import tomllib
from collections.abc import Sequence

from pymodbus.datastore import ModbusServerContext, ModbusSlaveContext
from pymodbus.server.async_io import ModbusTcpServer

from plc_program import HEARTBEAT_OFFSET, Actuator, PlcProgram, pack_registers

READ_HOLDING, READ_INPUT, WRITE_REGISTERS = 3, 4, 16
TOTAL_ADDRESS = 20
CONTROL_BLOCK = 1000
HEARTBEAT = CONTROL_BLOCK + HEARTBEAT_OFFSET
STROKE_MS = 120_000
# A site that first boots in control over 5 cm above its dry-weather level waits for rain before it drives.
DRY_WEATHER_LEVEL_M = 0.06
PUMP_START_LEVEL_M, PUMP_STOP_LEVEL_M = 1.5, 0.5


def compute_test_stamp(site: str, gate_count: int) -> int:
    """What `stormmesh-controller --test-plc` writes at a site without pumps: a CRC-32C, made odd."""
    checksum = 0xFFFFFFFF
    for byte in f"{site} {gate_count} 0".encode():
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ 0x82F63B78 * (checksum & 1)
    return checksum ^ 0xFFFFFFFF | 1


class Gate(Actuator):
    """Its own logic opens it fully."""

    def __init__(self) -> None:
        super().__init__(is_pump=False, has_cut_out=False)

    def move(self, elapsed_ms: int, level_m: float) -> None:
        output, step = self.get_output(), elapsed_ms / STROKE_MS
        self.position += max(-step, min(step, (1 if output is None else output) - self.position))


class Pump(Actuator):
    """Its own logic runs it between two levels."""

    def __init__(self) -> None:
        super().__init__(is_pump=True, has_cut_out=True)

    def move(self, elapsed_ms: int, level_m: float) -> None:
        output = self.get_output()
        own_output = float(level_m >= (PUMP_STOP_LEVEL_M if self.position > 0 else PUMP_START_LEVEL_M))
        self.position = own_output if output is None else output


class Plc(ModbusSlaveContext):
    """It scans at each request. Its retained values last as long as the process."""

    def __init__(self, actuators: Sequence[Gate | Pump], speed: float = 1) -> None:
        super().__init__(zero_mode=True)
        self.actuators = actuators
        self.program = PlcProgram(actuators)
        self.level_m = DRY_WEATHER_LEVEL_M
        self.total_litres = 0
        self.speed = speed
        self.scan_ms = self.read_clock_ms()

    def read_clock_ms(self) -> int:
        return int(time.monotonic() * 1000 * self.speed)

    def cycle_power(self) -> None:
        for actuator in self.actuators:
            actuator.position = 0 if actuator.is_pump else actuator.position
        self.program.start_program()

    def run_scan(self) -> None:
        previous_ms, self.scan_ms = self.scan_ms, self.read_clock_ms()
        for actuator in self.actuators:
            actuator.move(self.scan_ms - previous_ms, self.level_m)
        self.program.run_scan(self.scan_ms - previous_ms)
        store = super().setValues
        store(READ_INPUT, 0, [max(0, round(random.gauss(self.level_m, 0.01) * 1000))])
        store(READ_INPUT, TOTAL_ADDRESS, pack_registers("I", self.total_litres))
        store(READ_HOLDING, CONTROL_BLOCK, self.program.encode_registers())
        for index, actuator in enumerate(self.actuators):
            store(READ_INPUT, 1 + 2 * index, [round(actuator.position * 1000), 100])

    def getValues(self, function_code: int, address: int, count: int = 1) -> list[int]:
        self.run_scan()
        return list(super().getValues(function_code, address, count))

    def setValues(self, function_code: int, address: int, values: list[int]) -> None:
        self.run_scan()
        super().setValues(function_code, address, values)
        if function_code == WRITE_REGISTERS:
            self.program.handle_write(address - CONTROL_BLOCK, values)


def create_server(plc: Plc, address: str) -> ModbusTcpServer:
    """`address` is "HOST:PORT". Needs a running event loop."""
    host, port = address.split(":")
    return ModbusTcpServer(ModbusServerContext(plc), address=(host, int(port)), allow_reuse_address=True)


async def serve_sites(settings_path: str, speed: float) -> None:
    with open(settings_path, "rb") as file:
        sites = tomllib.load(file)["sites"]
    servers = []
    for name, site in sites.items():
        plc = Plc([Gate() for _ in site["modbus"].get("actuators", {})], speed)
        plc.program.test_stamp = compute_test_stamp(name, len(plc.actuators))
        servers.append(create_server(plc, site["modbus"]["tcp"]))
    await asyncio.gather(*(server.serve_forever() for server in servers))


if __name__ == "__main__":
    asyncio.run(serve_sites(sys.argv[1], float(sys.argv[2]) if len(sys.argv) > 2 else 1))
