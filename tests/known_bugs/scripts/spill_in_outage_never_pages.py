"""A spill that begins and ends while the historian is down never has a series in /metrics.

--control leaves the historian running.
"""

import clients_harness as harness


def run_scenario(is_control: bool) -> list[str]:
    with harness.run_deployment(20, historian_count=1) as deployment:
        def list_spill_series() -> list[str]:
            return deployment.list_series(0, 'stormmesh_active_alarm{alarm="spill"')
        if not is_control:
            deployment.historians[0].stop_process()
        deployment.start_spill("R2")
        if deployment.wait_until(list_spill_series, 300):
            return []
        deployment.stop_spill("R2")
        deployment.sleep_seconds(300)
        deployment.historians[0].start_process()
        if deployment.wait_until(list_spill_series, 400):
            return []
        deployment.require_condition(lambda: deployment.list_alarms(0, "spill"), 60, "the spill is listed")
        return ["the dashboard lists the spill, and /metrics has never had it"]


if __name__ == "__main__":
    harness.run_reproducer(run_scenario, __doc__)
