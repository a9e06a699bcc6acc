"""A controller that dies while the mesh rests has no alarm `down` for over 8 minutes.

It is killed just after a status of its has arrived. --control kills it before the mesh rests.
"""

import clients_harness as harness

REST_DELAY_S, MAX_DETECTION_S = 1200, 480


def run_scenario(is_control: bool) -> list[str]:
    with harness.run_deployment(40, historian_count=1) as deployment:
        if not is_control:
            deployment.sleep_seconds(REST_DELAY_S)
        query = "SELECT max(time_ms) FROM levels WHERE site = 'N9'"
        last_status = deployment.query_store(0, query)
        deployment.require_condition(lambda: deployment.query_store(0, query) != last_status, 1200,
                                     "a new status of N9")
        deployment.sites["N9"].stop_process()
        if deployment.wait_until(lambda: deployment.list_alarms(0, "down"), MAX_DETECTION_S):
            return []
        return [f"no alarm `down` within {MAX_DETECTION_S} s"]


if __name__ == "__main__":
    harness.run_reproducer(run_scenario, __doc__)
