#!/usr/bin/python3
"""Runs one machine of a cluster with its clients and its share of the faults.

Give every machine the same arguments but for --host-index. Unknown options go to `stormmesh cluster`.
After a power loss, the same command continues. For example, on the first of three or more machines:

    run_machine.py city/heavy.toml --hosts hosts --host-index 0 --speed 60 --out m0 --history m0.jsonl
        --rounds kill_sites+pause_historian+kill_machine erase_sites+kill_plant

FAULT_NAMES in fault_rounds.py lists the faults. Afterwards, with every machine's files:

    stormmesh audit m0 m1 m2 && check_histories.py city/heavy.toml m?.jsonl
"""

import argparse
import random
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from clients import poll_dashboard, poll_records, send_orders
from fault_rounds import FAULT_NAMES, RECOVERY_S, RoundInjector, schedule_rounds
from machine import Machine, read_sites

# Its launcher is never killed. The run's clock stops while all are down, and the histories' clock would not.
CLOCK_HOST_INDEX = "2"


def parse_round(text: str) -> list[str]:
    if unknown_names := set(text.split("+")) - set(FAULT_NAMES):
        raise argparse.ArgumentTypeError(f"unknown faults {unknown_names}; expected some of {FAULT_NAMES}")
    return text.split("+")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", type=Path, help="a TOML file with a sites.csv beside it")
    parser.add_argument("--rounds", type=parse_round, nargs="+", required=True, metavar="FAULT+FAULT")
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--history", type=Path, required=True, help="a file outside --out")
    parser.add_argument("--host-index", required=True)
    parser.add_argument("--fault-seed", type=int, default=1)
    parser.add_argument("--operator-count", type=int, default=3, help="on each machine")
    parser.add_argument("--asset-count", type=int, default=12, help="that all operators share")
    arguments, cluster_arguments = parser.parse_known_args()

    sites = read_sites(arguments.scenario)
    ordered_sites = [index for index, site in enumerate(sites) if site["actuators"]]
    random.Random(arguments.fault_seed).shuffle(ordered_sites)
    del ordered_sites[arguments.asset_count:]
    assets = [sites[index]["actuators"].split()[0] for index in ordered_sites]
    gateways = [index for index, site in enumerate(sites) if site["gateway"] == "true"]
    end_s = schedule_rounds(arguments.rounds)[-1]
    machine = Machine(arguments.out, arguments.history, [
        str(arguments.scenario), "--host-index", arguments.host_index, "--duration-h", str(end_s / 3600),
        *cluster_arguments])
    generator = random.Random(f"{arguments.fault_seed} {arguments.host_index}")
    with machine.record_event("launcher", speed=machine.speed) as event:
        with ThreadPoolExecutor(arguments.operator_count + 2) as pool:
            clients = [pool.submit(send_orders, machine, assets, end_s - RECOVERY_S,
                                   random.Random(generator.random()))
                       for _ in range(arguments.operator_count)]
            if (arguments.out / "state/historian.toml").exists():
                clients += [pool.submit(poll, machine, end_s) for poll in (poll_dashboard, poll_records)]
            RoundInjector(machine, {*ordered_sites, *gateways}, generator,
                          arguments.host_index == CLOCK_HOST_INDEX).run_rounds(arguments.rounds)
        event["status"] = machine.launcher.wait()
    for client in clients:
        client.result()
    return machine.launcher.returncode


if __name__ == "__main__":
    sys.exit(main())
