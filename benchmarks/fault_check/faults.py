"""The faults of a run. Times are minutes of the storm; Lindmere's `cells` peaks at 50 and at 110."""

import math
import random
import signal
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from . import network
from .deployment import Asset, Deployment
from .history import MINUTE_MS
from .machines import Machine

STORM_MIN = 150
IMAGE_MIN = 38
BURST_LOSS_PERCENT = 50
GAUGE_FAULTS = """
[[fault]]
kind = "rain_gauge_dead"
fraction = 0.1
start_s = 6120
duration_s = 600

[[fault]]
kind = "rain_gauge_blocked"
fraction = 0.05
start_s = 6120
duration_s = 1200
"""


class Fault(NamedTuple):
    start_min: float
    duration_min: float
    action: str
    machines: Sequence[Machine]


def plan_faults(deployment: Deployment, ranked_assets: list[Asset], seed: int) -> list[Fault]:
    """No machine has two faults at once. Each group of sites has a gateway, a rain gauge and a site that gets
    many orders, as far as the city has them. A historian has 15 minutes to refill before the next disk fails
    at the other."""
    generator = random.Random(seed)
    rows = deployment.site_rows
    first, second = deployment.historians
    busy_indices = list(dict.fromkeys(asset.site_index for asset in ranked_assets))[:8]
    classes = [[index for index, row in enumerate(rows) if row["gateway"] == "true"],
               [index for index, row in enumerate(rows) if row["rain_gauge"]], busy_indices]
    used_indices = {0}

    def draw_sites(fraction: float) -> list[Machine]:
        indices: list[int] = []
        for members, count in [*((members, 1) for members in classes),
                               (list(range(len(rows))), math.ceil(fraction * len(rows)))]:
            free_indices = [index for index in members if index not in used_indices]
            drawn_indices = generator.sample(free_indices, min(count, len(free_indices)))
            used_indices.update(drawn_indices)
            indices += drawn_indices
        return [deployment.sites[index] for index in indices]

    faults = [Fault(45, 5, "erase", [first]), Fault(45, 4, "kill", draw_sites(0.02)),
              Fault(46, 3, "pause", draw_sites(0.01)), Fault(47, 5, "cut_off", draw_sites(0.01))]
    used_indices = {0}
    faults += [Fault(65, 2, "erase", draw_sites(0.01)), Fault(65, 2, "roll_back", draw_sites(0.01)),
               Fault(66, 4, "pause", [second]), Fault(78, 5, "cut_off", [first]),
               Fault(79, 0, "restart", draw_sites(0.02)), Fault(80, 4, "loss_burst", []),
               Fault(90, 2, "crash_database", [second])]
    used_indices = {0}
    return [*faults, Fault(104, 5, "erase", [second]), Fault(105, 1, "erase", draw_sites(0.01)),
            Fault(106, 0, "kill", draw_sites(0.02)), Fault(110, 3, "kill", deployment.sites[:1]),
            Fault(124, 3, "roll_back", [first]), Fault(125, 1, "kill", [second])]


class FaultInjector:
    """Every host follows the whole plan, and applies it to its own machines and incoming datagrams."""

    def __init__(self, deployment: Deployment, storm_start_ms: int) -> None:
        self.deployment = deployment
        self.storm_start_ms = storm_start_ms

    def wait_for_minute(self, minute: float) -> None:
        self.deployment.clock.sleep_until(self.storm_start_ms + minute * MINUTE_MS)

    def begin_fault(self, fault: Fault) -> None:
        if fault.action == "loss_burst":
            network.set_radio_loss(BURST_LOSS_PERCENT)
        elif fault.action == "cut_off":
            network.set_cut_off([machine.port for machine in fault.machines], True)
        elif fault.action == "crash_database":
            self.apply_to_machines(fault, lambda *_: self.deployment.postgres_historian.crash_database())
        else:
            self.apply_to_machines(fault, self.stop_machine)

    def stop_machine(self, action: str, machine: Machine) -> None:
        if action == "pause":
            machine.send_signal(signal.SIGSTOP)
            return
        record_exits(self.deployment, machine)
        machine.stop_programs(signal.SIGTERM if action == "restart" else signal.SIGKILL)
        self.deployment.history.append_event("stop", machine=machine.name, action=action)
        if action == "erase":
            machine.erase_disk()
        elif action == "roll_back":
            machine.restore_image()

    def end_fault(self, fault: Fault) -> None:
        if fault.action == "loss_burst":
            network.set_radio_loss(network.RADIO_LOSS_PERCENT)
        elif fault.action == "cut_off":
            network.set_cut_off([machine.port for machine in fault.machines], False)
        elif fault.action == "crash_database":
            self.apply_to_machines(fault, lambda *_: self.deployment.postgres_historian.start_database())
        else:
            self.apply_to_machines(fault, self.resume_machine)

    def resume_machine(self, action: str, machine: Machine) -> None:
        if action == "pause":
            machine.send_signal(signal.SIGCONT)
        else:
            self.deployment.history.append_event("start", machine=machine.name, action=action)
            machine.start_programs()

    def list_local_machines(self, fault: Fault) -> list[Machine]:
        return [machine for machine in fault.machines if machine.host == self.deployment.host]

    def apply_to_machines(self, fault: Fault, function: Callable[[str, Machine], None]) -> None:
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(lambda machine: function(fault.action, machine), self.list_local_machines(fault)))

    def inject_fault(self, index: int, fault: Fault) -> None:
        if fault.action == "roll_back":
            self.wait_for_minute(IMAGE_MIN)
            for machine in self.list_local_machines(fault):
                if not machine.image.exists():
                    machine.save_image()
        self.wait_for_minute(fault.start_min)
        start_ms = self.deployment.clock.read_ms()
        self.begin_fault(fault)
        self.wait_for_minute(fault.start_min + fault.duration_min)
        self.end_fault(fault)
        self.deployment.history.append_event("fault", index=index, start_ms=start_ms, action=fault.action,
                                             machines=[machine.name for machine in fault.machines])


def record_exits(deployment: Deployment, machine: Machine) -> None:
    deployment.history.append_event("exits", machine=machine.name, statuses=machine.list_exit_statuses())
