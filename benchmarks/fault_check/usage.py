"""Measures what a host and its controllers spend their time on."""

import contextlib
import os
import random
import time
from collections import Counter
from pathlib import Path

from .deployment import Deployment
from .history import Event
from .machines import SiteMachine

CPU_FIELDS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
SAMPLE_PERIOD_S = 0.005
# By the number of the system call on x86-64. A controller waits for its PLC in `poll`, and else in `ppoll`.
STATES_BY_SYSTEM_CALL = {"running": "running", "271": "idle", "7": "plc", **dict.fromkeys(
    ("1", "17", "18", "74", "75", "257"), "disk")}


def read_host_counters(disk_directory: Path) -> Event:
    """The counters are totals since the host's boot."""
    cpu_ticks = map(int, Path("/proc/stat").read_text().split()[1:])
    network_lines = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines()]
    network = {names[0] + name: int(value) for names, values in zip(network_lines[::2], network_lines[1::2])
               for name, value in zip(names[1:], values[1:])}
    device = os.stat(disk_directory).st_dev
    disk_path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    disk = list(map(int, disk_path.read_text().split())) if disk_path.exists() else [0] * 17
    return {"average": os.getloadavg()[0], "core_count": os.cpu_count(),
            "cpu_ticks": dict(zip(CPU_FIELDS, cpu_ticks)), "write_count": disk[4],
            "written_bytes": 512 * disk[6], "sent_segment_count": network["Tcp:OutSegs"],
            "sent_datagram_count": network["Udp:OutDatagrams"],
            "overflow_count": network["Udp:RcvbufErrors"]}


def sample_controller_states(deployment: Deployment, end_ms: float) -> Counter[str]:
    """Until `end_ms`. `running` includes the wait for a core."""
    sites = [machine for machine in deployment.list_local_machines() if isinstance(machine, SiteMachine)]
    counts: Counter[str] = Counter()
    while sites and deployment.clock.read_ms() < end_ms:
        time.sleep(SAMPLE_PERIOD_S)
        for process in list(random.choice(sites).processes):
            with contextlib.suppress(OSError):
                system_call = Path(f"/proc/{process.pid}/syscall").read_text().split()[0]
                counts[STATES_BY_SYSTEM_CALL.get(system_call, "other")] += 1
    return counts
