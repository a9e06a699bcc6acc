"""The harness of a tank with its PLC, and a preloaded library of disk and clock faults.

Durations named *_s are on the deployment's clock.
"""

import math
import subprocess
from typing import Any

from shared_harnesses import load_harness

harness = load_harness("safety")

TANK_AREA_M2, GATE_COEFFICIENT_M2 = 400, 0.65 * math.pi * 0.15**2
FAULT_LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static long read_setting(const char* path) {
  char text[32] = {0};
  return readlink(path, text, 31) > 0 ? atol(text) : 0;
}
static int touches_bad_page(int descriptor, off_t offset, size_t size) {
  char link[64], path[512] = {0};
  const long page = read_setting("bad_page_index");
  if (page == 0 || offset / 4096 > page || (offset + size - 1) / 4096 < page) return 0;
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  return readlink(link, path, 511) > 0 && strstr(path, "/state/log") != NULL;
}
ssize_t pwrite(int descriptor, const void* bytes, size_t size, off_t offset) {
  if (touches_bad_page(descriptor, offset, size)) return errno = EIO, -1;
  return syscall(SYS_pwrite64, descriptor, bytes, size, offset);
}
ssize_t pread(int descriptor, void* bytes, size_t size, off_t offset) {
  if (touches_bad_page(descriptor, offset, size) && read_setting("fails_reads")) return errno = EIO, -1;
  return syscall(SYS_pread64, descriptor, bytes, size, offset);
}
ssize_t pwrite64(int, const void*, size_t, off_t) __attribute__((alias("pwrite")));
ssize_t pread64(int, void*, size_t, off_t) __attribute__((alias("pread")));
int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += read_setting("clock_offset_s");
  return result;
}
"""


def build_fault_library(deployment: Any) -> dict[str, str]:
    """Returns the environment that preloads the library. It injects no fault before store_setting."""
    path = deployment.root / "faults.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", path], input=FAULT_LIBRARY_SOURCE,
                   text=True, check=True)
    return {"LD_PRELOAD": str(path)}


def store_setting(deployment: Any, name: str, value: int) -> None:
    (deployment.root / "setting").symlink_to(str(value))
    (deployment.root / "setting").rename(deployment.root / name)


def compute_outflow_m3s(tank: Any) -> float:
    return float(tank.actuators[0].position * GATE_COEFFICIENT_M2 * math.sqrt(2 * 9.81 * tank.level_m))


def simulate_tank(tank: Any, level_m: float, inflow_m3s: float) -> None:
    """Makes the level of the PLC `tank` follow its gate. Tests may change `tank.inflow_m3s`."""
    def update_level(elapsed_s: float) -> None:
        net_flow_m3s = tank.inflow_m3s - compute_outflow_m3s(tank)
        tank.level_m = max(0.05, tank.level_m + net_flow_m3s * elapsed_s / TANK_AREA_M2)
    tank.level_m, tank.inflow_m3s, tank.update_level = level_m, inflow_m3s, update_level


def print_commands(plc: Any, since_s: float = 0) -> None:
    print("\n".join(map(harness.format_command, plc.list_applied_commands(since_s))))


def list_alarms(deployment: Any, site: str) -> list[tuple[int, str, int]]:
    """Returns (time_s, alarm, is_raised) for each alarm record of `site`."""
    return list(deployment.query_store(f"SELECT time_ms / 1000, reason, is_raised FROM records WHERE site = "
                                       f"'{site}' AND kind = 'alarm' ORDER BY epoch, sequence"))
