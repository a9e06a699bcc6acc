"""BO2. In a backhaul outage, a lockout command repeats its order after the crew's release, which then fails.

Both commands have two URLs and --wait-s 120. The release starts 10 real seconds after the lockout, and the
backhaul returns after 40. The control has one URL.
"""

import threading
import time

import clients_harness as harness


def run_scenario(is_control: bool) -> list[str]:
    with harness.run_deployment(10) as deployment:
        urls = [f"http://127.0.0.1:{watch.port}" for watch in deployment.watches]

        def send_order(action: str) -> None:
            result = deployment.run_command(action, urls[0] if is_control else ",".join(urls), "G_N3",
                                            "--wait-s", 120,
                                            environment={"STORMMESH_TOKEN": deployment.tokens["bob"]})
            deployment.log_line(f"{action}: exit {result.returncode}, {result.stdout}{result.stderr}".strip())

        deployment.block_datagrams("backhaul", deployment.historians, list(deployment.sites.values()))
        threads = [threading.Thread(target=send_order, args=(action,)) for action in ("lockout", "release")]
        for thread, duration_real_s in zip(threads, (10, 30), strict=True):
            thread.start()
            time.sleep(duration_real_s)
        deployment.unblock_datagrams("backhaul")
        for thread in threads:
            thread.join()
        deployment.sleep_seconds(100)
        lockout_ids = deployment.read_plc("G_N3")["lockouts"]
        return [f"the PLC holds the lockouts {lockout_ids} after the release"] if lockout_ids else []


harness.run_reproducer(run_scenario, __doc__)
