"""A `watch` that is cut off from the historian accepts a removed account without a time limit.

--control leaves its path intact.
"""

import subprocess

import clients_harness as harness

SPEED, OBSERVATION_REAL_S = 10, 30
# `watch` sends from an ephemeral port, so nft tells its datagrams apart by their group id.
WATCH_GROUP_ID = 4321


def run_scenario(is_control: bool) -> list[str]:
    with harness.run_deployment(SPEED, historian_count=1) as deployment:
        watch = deployment.watches[0]
        watch.stop_process()
        watch.command = ("setpriv", "--regid", WATCH_GROUP_ID, "--clear-groups", *watch.command)
        watch.start_process()
        deployment.wait_until_running()
        if not is_control:
            subprocess.run(["nft", "-f", "-"], text=True, check=True, input=(
                "table ip machine {\nchain output {\ntype filter hook output priority 0;\n"
                f"meta skgid {WATCH_GROUP_ID} udp dport {deployment.historians[0].port} udp dport set 9\n"
                "}\n}\n"))
        deployment.run_checked("account", "remove", deployment.path, "alice")
        if deployment.wait_until(lambda: deployment.send_request(0, "/api/state", author="alice")[0] != 200,
                                 OBSERVATION_REAL_S * SPEED):
            return []
        return [f"the removed account still reads /api/state after {OBSERVATION_REAL_S} real seconds"]


if __name__ == "__main__":
    harness.run_reproducer(run_scenario, __doc__)
