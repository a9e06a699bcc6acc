"""Readers keep the store of a historian that has lost one gateway, and miss that district's spill.

Two PostgreSQL stores, both readable by both `watch` processes; all clocks are right. The first historian
loses its path to the gateway R2, whose district is a tenth of the city, and R2 spills. --control leaves the
path intact.
"""

import clients_harness as harness

SPEED = 10


def add_gateway(sites_text: str) -> str:
    """Makes N3 a gateway, so that R2 is the only site of its district."""
    return sites_text.replace("N3,G_N3,2.34,false", "N3,G_N3,2.34,true")


def run_scenario(is_control: bool) -> list[str]:
    with harness.run_deployment(SPEED, uses_postgres=True, edit_sites=add_gateway) as deployment:
        deployment.share_stores()
        if not is_control:
            deployment.block_datagrams("link", [deployment.historians[0]], [deployment.sites["R2"]])
        deployment.sleep_seconds(60)
        deployment.start_spill("R2")
        deployment.require_condition(
            lambda: deployment.query_store(1, "SELECT 1 FROM records WHERE total_ml > 0"), 400,
            "the second historian stores the spill")
        violations = []
        for elapsed_s in (300, 600, 900):
            deployment.sleep_seconds(300)
            for index in range(2):
                series = deployment.list_series(index, "stormmesh_active_alarm")
                deployment.log_line(f"watch-{index + 1}: {deployment.read_state(index)['phase']}, {series}")
                if not any('alarm="spill"' in line for line in series):
                    violations.append(f"watch-{index + 1} has no spill alarm {elapsed_s} s after the second "
                                      "historian stored the spill")
        deployment.historians[0].stop_process()
        deployment.require_condition(lambda: deployment.list_alarms(0, "spill"), 200,
                                     "the alarm shows from the second store once the first historian is dead")
        return violations


if __name__ == "__main__":
    harness.run_reproducer(run_scenario, __doc__)
