"""`stormmesh lockout URL1,URL2` fails for as long as the first machine has lost the control network.

The first historian and its `watch` share a machine, whose datagrams reach no other machine. The second
`watch` is healthy. --control kills the first `watch` too, so that the command takes the second URL.
"""

import clients_harness as harness

SPEED = 10
# The order link of `watch` sends from an ephemeral port, so nft tells its datagrams apart by their group id.
MACHINE_GROUP_ID = 4321


def run_scenario(is_control: bool) -> list[str]:
    with harness.run_deployment(SPEED) as deployment:
        watch = deployment.watches[0]
        watch.stop_process()
        watch.command = ("setpriv", "--regid", MACHINE_GROUP_ID, "--clear-groups", *watch.command)
        watch.start_process()
        deployment.wait_until_running()
        deployment.require_order("lockout", "G_N7", "bob", watch_index=0)
        deployment.cut_off("partition", [deployment.historians[0]])
        harness.crews.subprocess.run(["nft", "-f", "-"], text=True, check=True, input=(
            "table ip machine {\nchain output {\ntype filter hook output priority 0;\n"
            f"meta skgid {MACHINE_GROUP_ID} udp dport {deployment.historians[1].port} udp dport set 9\n"
            "}\n}\n"))
        if is_control:
            watch.stop_process()
        deployment.sleep_seconds(300)
        urls = ",".join(f"http://127.0.0.1:{program.port}" for program in deployment.watches)
        violations = []
        for _ in range(2):
            result = deployment.run_command("lockout", urls, "G_R2", "--wait-s", 30,
                                            environment={"STORMMESH_TOKEN": deployment.tokens["alice"]})
            deployment.log_line(f"exit {result.returncode}: {result.stdout.strip()} {result.stderr.strip()}")
            if not deployment.read_plc("G_R2")["lockouts"]:
                violations.append(f"the lockout exits {result.returncode}, and the PLC is not latched")
        deployment.require_order("lockout", "G_R2", "alice", watch_index=1)
        return violations


if __name__ == "__main__":
    harness.run_reproducer(run_scenario, __doc__)
