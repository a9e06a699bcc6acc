"""`account remove` exits 0 while the historian is down, and an installed `watch` never learns of it.

`watch` runs from a copy of the deployment's directory. The historian returns after the command.
--control leaves the historian running.
"""

import clients_harness as harness

SPEED, OBSERVATION_REAL_S = 10, 30


def run_scenario(is_control: bool) -> list[str]:
    with harness.run_deployment(SPEED, historian_count=1) as deployment:
        if not is_control:
            deployment.historians[0].stop_process()
        result = deployment.run_command("account", "remove", deployment.path, "alice")
        deployment.log_line(f"account remove: exit {result.returncode}: {result.stderr.strip()}")
        if result.returncode != 0:
            return []
        if not is_control:
            deployment.historians[0].start_process()
        deployment.wait_until_running()
        if deployment.wait_until(lambda: deployment.send_request(0, "/api/state", author="alice")[0] == 401,
                                 OBSERVATION_REAL_S * SPEED):
            return []
        return [f"the removed account has access {OBSERVATION_REAL_S} real seconds after the outage"]


if __name__ == "__main__":
    harness.run_reproducer(run_scenario, __doc__)
