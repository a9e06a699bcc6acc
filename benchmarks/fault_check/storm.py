"""Runs the storm with its faults and clients, and leaves the record in the output directory."""

import argparse
import os
import random
import shutil
import subprocess
from concurrent.futures import Future, ThreadPoolExecutor

from . import network
from .clients import Clients, Crew
from .deployment import Deployment
from .faults import GAUGE_FAULTS, STORM_MIN, FaultInjector, plan_faults, record_exits

FIRST_ORDER_MIN, LAST_ORDER_MIN = 20, STORM_MIN - 12
# A rehearsal's PLCs answer for 10 minutes after the storm.
FINAL_READ_MIN, END_MIN = STORM_MIN + 4, STORM_MIN + 10
ORDER_STATEMENT = "SELECT order_id, state FROM orders"


def run_clients_and_faults(deployment: Deployment, arguments: argparse.Namespace) -> None:
    history = deployment.history
    ranked_assets = random.Random(arguments.seed).sample(deployment.assets, len(deployment.assets))
    clients = Clients(deployment, ranked_assets, deployment.create_token("viewer", "viewer"))
    crews = [Crew(clients, name, deployment.create_token(name, "operator"), arguments.seed)
             for name in (f"crew {index}" for index in range(arguments.crews))]
    faults = [] if arguments.no_faults else plan_faults(deployment, ranked_assets, arguments.seed)
    for site in deployment.sites:
        site.start_programs()
    plant = deployment.start_storm(STORM_MIN / 60)
    start = history.append_event("storm", speed=arguments.speed,
                                 sites=[site.name for site in deployment.sites])
    injector = FaultInjector(deployment, start["time_ms"])
    pool = ThreadPoolExecutor(len(faults) + arguments.viewers + len(crews) + 4)
    tasks: list[Future[None]] = [pool.submit(injector.inject_fault, fault) for fault in faults]
    tasks += [pool.submit(clients.poll_store, machine) for machine in deployment.historians]
    tasks += [pool.submit(clients.run_viewer, index) for index in range(arguments.viewers)]
    tasks += [pool.submit(clients.poll_plcs), pool.submit(clients.send_unauthorised_requests)]
    for minute in range(END_MIN + 1):
        injector.wait_for_minute(minute)
        history.append_event("load", average=os.getloadavg()[0])
        for task in tasks:
            if task.done():
                task.result()
        if minute == FIRST_ORDER_MIN:
            tasks += [pool.submit(crew.run_jobs) for crew in crews]
        elif minute == LAST_ORDER_MIN:
            clients.are_orders_over.set()
        elif minute == STORM_MIN:
            clients.is_storm_over.set()
        elif minute == FINAL_READ_MIN:
            history.append_event("final_reads")
            for asset in list(clients.last_order_times_ms):
                clients.read_plc(asset)
    if plant.wait() != 0:
        raise RuntimeError(f"rehearse exited {plant.returncode}; see logs/plant.log")
    clients.is_run_over.set()
    for task in tasks:
        task.result()


def save_evidence(deployment: Deployment) -> None:
    directory = deployment.directory
    for historian in deployment.historians:
        deployment.history.append_event("stored_orders", machine=historian.name,
                                        rows=historian.query_store(ORDER_STATEMENT))
    deployment.history.append_event("datagrams", lost_count=network.read_datagram_count("lost"),
                                    delivered_count=network.read_datagram_count("delivered"))
    for machine in deployment.list_machines():
        record_exits(deployment, machine)
        machine.stop_programs()
    deployment.sqlite_historian.copy_store(directory / "plant/historian.sqlite")
    with open(directory / "leases.csv", "w") as file:
        subprocess.run([deployment.program.parents[1] / "tests/bin/export_lease_traces",
                        *(directory / "leases").iterdir()], stdout=file, check=True)
    deployment.run_command("run", deployment.scenario, "--policy", "passive", "--duration-h", STORM_MIN / 60,
                           "--threads", 2, "--out", directory / "passive")


def record_storm(arguments: argparse.Namespace) -> None:
    network.create_network()
    deployment = Deployment(arguments.program.resolve(), arguments.directory.resolve(), arguments.scenario,
                            arguments.speed, "" if arguments.no_faults else GAUGE_FAULTS)
    for historian in deployment.historians:
        historian.start_programs()
    run_clients_and_faults(deployment, arguments)
    save_evidence(deployment)
    if not arguments.keep_disks:
        for site in deployment.sites:
            shutil.rmtree(site.disk)
