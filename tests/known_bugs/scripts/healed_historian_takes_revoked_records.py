"""A historian that was cut off during `revoke` stores the revoked gateway's records when the partition heals.

All of its paths return at once, so both witnesses of the revocation are reachable. The gateway R6 has no path
to the first historian or to its neighbours, which would retire it. It is a race between R6's retry
and the historian's next question, which has a period of 2 real seconds, so the clock runs at speed 30.
--control does not cut the historian off.
"""

import random

from shared_harnesses import load_harness

harness = load_harness("crews")

LATER_RECORDS = "SELECT epoch, sequence, volume_ml FROM records WHERE site = 'R6' AND volume_ml > 0"


def run_scenario(is_control: bool) -> list[str]:
    with harness.run_deployment(30) as deployment:
        first, second = deployment.historians
        gateway = deployment.sites["R6"]
        others = [site for site in deployment.sites.values() if site is not gateway]
        deployment.block_datagrams("theft", [gateway], [first, *others])
        if not is_control:
            deployment.cut_off("partition", [second])
            deployment.block_operators("operators", second)
        result = deployment.run_command("revoke", deployment.path, "R6", "--wait-s", 3)
        deployment.log_line(f"revoke exited {result.returncode}: {result.stdout} {result.stderr}")
        for _ in range(10):
            deployment.plcs["R6"].totals_ml[0] += 5_000_000
            deployment.sleep_seconds(10)
        deployment.sleep_seconds(random.uniform(20, 40))
        if not is_control:
            deployment.blocked_paths.pop("operators")
            deployment.unblock_datagrams("partition")
        deployment.sleep_seconds(150)
        violations = []
        for index in range(2):
            retired = deployment.query_store(index, "SELECT name FROM sites WHERE is_retired")
            deployment.log_line(f"store {index + 1} has retired {retired}")
            if rows := deployment.query_store(index, LATER_RECORDS):
                violations.append(f"store {index + 1} has records from after the revocation: {rows}")
        return violations


if __name__ == "__main__":
    harness.run_reproducer(run_scenario, __doc__)
