"""The crews' load with PostgreSQL stores, wrong wall clocks and alarm actions.

Usage: run_clients_load.py RECORD.json [--postgres] [--shared] [--offsets 0,600] [--faults KIND,...]
Check the record with ../shared/reproducers/crews/check_record.py and check_alarm_record.py.
"""

import argparse
import importlib.util
import json
import random
import signal
import sys
import threading
from pathlib import Path
from typing import Any

import clients_harness as harness

# The crews' load imports its harness by this name.
sys.modules["harness"] = harness.crews
specification: Any = importlib.util.spec_from_file_location(
    "crews_load", Path(harness.crews.__file__).with_name("run_load.py"))
crews_load: Any = importlib.util.module_from_spec(specification)
specification.loader.exec_module(crews_load)


class Load(crews_load.Load):  # type: ignore[misc]
    def inject_fault(self, generator: random.Random, kind: str, target: str, duration_s: float) -> None:
        deployment, action = self.deployment, kind.split("_")[1]
        if action == "clock":
            offset_s = generator.choice([0, 20, 100, 1000, 20_000])
            deployment.record_event("clock", target=target, offset_s=offset_s)
            deployment.set_clock_offset(target, offset_s)
            self.wait_for_event(self.are_faults_over, duration_s)
        elif action in ("dbkill", "dbpause"):
            server = deployment.servers[int(target[-1]) - 1]
            server.stop_server() if action == "dbkill" else server.signal_processes(signal.SIGSTOP)
            self.wait_for_event(self.are_faults_over, duration_s)
            server.start_server() if action == "dbkill" else server.signal_processes(signal.SIGCONT)
        else:
            super().inject_fault(generator, kind, target, duration_s)

    def run_alarm_operator(self) -> None:
        """Records each page's alarms, and acknowledges, shelves and unshelves at random."""
        deployment, generator = self.deployment, random.Random(self.arguments.seed)
        while not self.wait_for_event(self.is_run_over, 15):
            index = generator.randrange(len(deployment.watches))
            if not (state := deployment.read_state(index)):
                continue
            alarms = state.get("alarms", [])
            deployment.record_event("alarms", watch=index, phase=state["phase"], alarms=alarms)
            if not alarms or self.are_jobs_over.is_set() or generator.random() < 0.5:
                continue
            alarm = generator.choice(alarms)
            action = "unshelve" if alarm["state"] == "shelved" else generator.choice(
                ["acknowledge", "acknowledge", "shelve"])
            body = {"action": action, "occurrences": alarm["occurrences"], "duration_s": 86_400}
            status, answer = deployment.send_request(index, "/api/alarms", body, timeout_real_s=20)
            after = deployment.read_state(index) or {}
            deployment.record_event("alarm_action", watch=index, body=body, status=status, answer=answer,
                                    phase=after.get("phase"), alarms=after.get("alarms"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record")
    for name, default in (("seed", 1), ("minutes", 50), ("speed", 12), ("sites", 20), ("historians", 2),
                          ("crews", 8), ("assets", 8), ("radio-loss", 20), ("backhaul-loss", 3),
                          ("server-faults", 1), ("interrupts", 0), ("pause", 400)):
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--faults", default="")
    parser.add_argument("--offsets", default="0", help="each historian machine's clock offset, in seconds")
    for name in ("dry", "postgres", "shared"):
        parser.add_argument(f"--{name}", action="store_true")
    arguments = parser.parse_args()
    harness.crews.enter_network_namespace()
    offsets_s = {f"historian-{index + 1}": float(text)
                 for index, text in enumerate(arguments.offsets.split(","))}
    with harness.run_deployment(arguments.speed, offsets_s, historian_count=arguments.historians,
                                site_count=arguments.sites, uses_postgres=arguments.postgres,
                                accounts=[f"crew{index}" for index in range(arguments.crews)]) as deployment:
        if arguments.shared:
            deployment.share_stores()
        load = Load(deployment, arguments)
        threading.Thread(target=load.run_alarm_operator, daemon=True).start()
        record = load.run_all()
    with open(arguments.record, "w") as file:
        json.dump(record, file, default=repr)


if __name__ == "__main__":
    main()
