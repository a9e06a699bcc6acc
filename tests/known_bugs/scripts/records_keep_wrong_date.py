"""The view `records` dates a lockout's command by its site's clock, which is 20 minutes fast.

--control leaves that clock right.
"""

import clients_harness as harness

CLOCK_LEAD_S = 1200


def run_scenario(is_control: bool) -> list[str]:
    offsets_s = {"R2": 0.0 if is_control else CLOCK_LEAD_S}
    with harness.run_deployment(10, offsets_s, historian_count=1) as deployment:
        deployment.require_order("lockout", "G_R2", "alice")
        deployment.sleep_seconds(60)
        lead_s = deployment.query_store(
            0, "SELECT (max(time_ms) - (SELECT time_ms FROM heartbeat)) / 1000 FROM records "
            "WHERE site = 'R2' AND kind = 'command'")[0][0]
        return [f"the command is dated {lead_s} s in the future"] if lead_s > CLOCK_LEAD_S / 2 else []


if __name__ == "__main__":
    harness.run_reproducer(run_scenario, __doc__)
