"""Readers prefer the store of a cut-off historian whose clock is ahead, and miss a spill.

Two PostgreSQL stores, both readable by both `watch` processes. The first historian's clock is 10 real seconds
ahead; --control leaves it right. That historian is cut off, and R2 spills.
"""

import clients_harness as harness

SPEED = 5
CLOCK_LEAD_REAL_S = 10


def run_scenario(is_control: bool) -> list[str]:
    offsets_s = {"historian-1": 0.0 if is_control else CLOCK_LEAD_REAL_S * SPEED}
    with harness.run_deployment(SPEED, offsets_s, uses_postgres=True) as deployment:
        deployment.share_stores()
        deployment.cut_off("partition", [deployment.historians[0]])
        deployment.sleep_seconds(60)
        deployment.start_spill("R2")
        deployment.require_condition(
            lambda: deployment.query_store(1, "SELECT 1 FROM records WHERE total_ml > 0"), 400,
            "the second historian stores the spill")
        deployment.sleep_seconds(300)
        violations = []
        for index in range(2):
            series = deployment.list_series(index, "stormmesh_active_alarm")
            totals = deployment.list_series(index, "stormmesh_river_spill")
            phase = deployment.read_state(index)["phase"]
            deployment.log_line(f"watch-{index + 1}: {phase}, {series}, {totals}")
            if not any('alarm="spill"' in line for line in series):
                violations.append(f"watch-{index + 1} ({phase}) has no spill alarm 300 s after the healthy "
                                  "historian stored the spill")
        return violations


if __name__ == "__main__":
    harness.run_reproducer(run_scenario, __doc__)
