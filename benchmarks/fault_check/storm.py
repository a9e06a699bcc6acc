"""Runs one host's share of the storm, its faults and its clients, and records them.

Hosts exchange nothing but the programs' own traffic: each computes the plan from the seed, and counts its
minutes from the moment at which the PLCs accept connections.
"""

import random
import shutil
import subprocess
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial

from . import network
from .clients import Clients, Crew
from .deployment import Deployment
from .faults import STORM_MIN, FaultInjector, plan_faults, record_exits
from .history import MINUTE_MS, Event, read_history
from .machines import run_command, sync_tree
from .usage import read_host_counters, sample_controller_states

FIRST_ORDER_MIN, LAST_ORDER_MIN = 20, STORM_MIN - 12
# A rehearsal's PLCs answer for 10 minutes after the storm.
FINAL_READ_MIN, END_MIN = STORM_MIN + 4, STORM_MIN + 10
# The programs outlast the other hosts' last reads.
STOP_MIN = END_MIN + 2
ORDER_STATEMENT = "SELECT order_id, state FROM orders"
MAX_TASK_COUNT = 1000


def start_first_time(deployment: Deployment) -> None:
    for name in ("logs", "leases"):
        (deployment.host_directory / name).mkdir(parents=True)
    deployment.paths.disk_directory.mkdir(parents=True, exist_ok=True)
    for machine in deployment.list_local_machines():
        machine.install_files()
    sync_tree(deployment.paths.disk_directory)
    for machine in deployment.list_local_machines():
        machine.start_programs()


def create_tokens(deployment: Deployment) -> dict[str, str]:
    """The running historians pass the accounts on to `watch`."""
    for host, port in zip(deployment.settings.historian_hosts, network.WATCH_PORTS):
        network.wait_for_listener(host, port)
    roles = {"viewer": "viewer"}
    roles |= {f"crew {index}": "operator" for index in range(deployment.settings.crew_count)}
    return {name: deployment.create_token(name, role) for name, role in roles.items()}


def start_after_power_loss(deployment: Deployment, earlier_events: dict[str, list[Event]]) -> None:
    """The loss is dated by the host's last event."""
    if deployment.host == deployment.settings.plant_host or not earlier_events["storm"]:
        raise RuntimeError(f"{deployment.host_directory} exists; only a host without the plant can resume")
    history, machines = deployment.history, deployment.list_local_machines()
    history.end_torn_line()
    loss_ms = max(events[-1]["time_ms"] for events in earlier_events.values() if events)
    for machine in machines:
        history.append_event("stop", machine=machine.name, action="power_loss", time_ms=loss_ms)
        history.append_event("start", machine=machine.name, action="power_loss")
        machine.start_programs()
    history.append_event("fault", index=None, start_ms=loss_ms, action="power_loss",
                         machines=[machine.name for machine in machines])


def read_final_plcs(clients: Clients) -> None:
    clients.history.append_event("final_reads")
    for asset in list(clients.last_order_times_ms):
        clients.read_plc(asset)


def plan_clients(clients: Clients, tokens: dict[str, str]) -> list[tuple[int, Callable[[], None]]]:
    """Returns the tasks of the plant's host, each with the minute at which it starts."""
    settings = clients.deployment.settings
    crews = [Crew(clients, name, token, settings.seed) for name, token in tokens.items() if name != "viewer"]
    return [*((0, partial(clients.run_viewer, index)) for index in range(settings.viewer_count)),
            (0, clients.poll_plcs), (0, clients.send_unauthorised_requests),
            *((FIRST_ORDER_MIN, crew.run_jobs) for crew in crews),
            (LAST_ORDER_MIN, clients.are_orders_over.set),
            (STORM_MIN, clients.is_storm_over.set), (FINAL_READ_MIN, partial(read_final_plcs, clients))]


def run_clients_and_faults(deployment: Deployment, plant: subprocess.Popen[bytes] | None,
                           tokens: dict[str, str]) -> FaultInjector:
    settings, history = deployment.settings, deployment.history
    earlier_events = read_history([history.path])
    ranked_assets = random.Random(settings.seed).sample(deployment.assets, len(deployment.assets))
    clients = Clients(deployment, ranked_assets, tokens.get("viewer", ""))
    injector = FaultInjector(deployment, earlier_events["storm"][0]["time_ms"])
    faults = plan_faults(deployment, ranked_assets, settings.seed) if settings.has_faults else []
    finished_indices = {event["index"] for event in earlier_events["fault"]}
    pool = ThreadPoolExecutor(MAX_TASK_COUNT)
    tasks: list[Future[None]] = [pool.submit(injector.inject_fault, index, fault)
                                 for index, fault in enumerate(faults) if index not in finished_indices]
    tasks += [pool.submit(clients.poll_store, machine, earlier_events["store"])
              for machine in deployment.list_local_historians()]
    client_tasks = plan_clients(clients, tokens) if plant else []
    first_minute = 0 if plant else (deployment.clock.read_ms() - injector.storm_start_ms) // MINUTE_MS
    for minute in range(first_minute, END_MIN + 1):
        states = sample_controller_states(deployment, injector.storm_start_ms + minute * MINUTE_MS)
        injector.wait_for_minute(minute)
        history.append_event("load", controller_states=states,
                             **read_host_counters(deployment.paths.disk_directory))
        for task in tasks:
            if task.done():
                task.result()
        tasks += [pool.submit(function) for start_min, function in client_tasks if start_min == minute]
    if plant and plant.wait() != 0:
        raise RuntimeError(f"rehearse exited {plant.returncode}; see logs/plant.log")
    clients.is_run_over.set()
    for task in tasks:
        task.result()
    return injector


def save_evidence(deployment: Deployment, injector: FaultInjector) -> None:
    directory = deployment.directory
    for historian in deployment.list_local_historians():
        deployment.history.append_event("stored_orders", machine=historian.name,
                                        rows=historian.query_store(ORDER_STATEMENT))
    deployment.history.append_event("datagrams", lost_count=network.read_datagram_count("lost"),
                                    delivered_count=network.read_datagram_count("delivered"))
    injector.wait_for_minute(STOP_MIN)
    for machine in deployment.list_local_machines():
        record_exits(deployment, machine)
        machine.stop_programs()
    network.remove_rules()
    if deployment.sqlite_historian.host == deployment.host:
        (directory / "plant").mkdir(exist_ok=True)
        deployment.sqlite_historian.copy_store(directory / "plant/historian.sqlite")
    if lease_paths := list((deployment.host_directory / "leases").iterdir()):
        (deployment.host_directory / "leases.csv").write_text(
            run_command(deployment.program.parents[1] / "tests/bin/export_lease_traces", *lease_paths))
    if deployment.host == deployment.settings.plant_host:
        run_command(deployment.program, "run", deployment.scenario, "--policy", "passive", "--duration-h",
                    STORM_MIN / 60, "--threads", 2, "--out", directory / "passive")


def record_storm(deployment: Deployment, keeps_disks: bool) -> None:
    network.install_rules()
    plant, tokens = None, {}
    if deployment.host_directory.exists():
        start_after_power_loss(deployment, read_history([deployment.history.path]))
    else:
        start_first_time(deployment)
        if deployment.host == deployment.settings.plant_host:
            tokens = create_tokens(deployment)
            plant = deployment.start_plant(STORM_MIN / 60)
        network.wait_for_listener(deployment.settings.plant_host, network.FIRST_PLC_PORT)
        deployment.history.append_event("storm", speed=deployment.settings.speed,
                                        sites=[site.name for site in deployment.sites])
    save_evidence(deployment, run_clients_and_faults(deployment, plant, tokens))
    if not keeps_disks:
        for site in deployment.sites:
            if site.host == deployment.host:
                shutil.rmtree(site.disk)
