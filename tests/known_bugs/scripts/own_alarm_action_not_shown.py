"""With two historians, a login's confirmed alarm action is missing from its next read of /api/state.

No fault is injected, except a dead site that provides the alarm. --control has one historian.
"""

import clients_harness as harness

SPEED = 10
ACTION_COUNT = 200


def run_scenario(is_control: bool) -> list[str]:
    with harness.run_deployment(SPEED, historian_count=1 if is_control else 2) as deployment:
        index = len(deployment.watches) - 1
        deployment.sites["N9"].stop_process()
        alarm = deployment.require_condition(lambda: deployment.list_alarms(index, "down"), 900, "`down`")[0]
        stale_count = 0
        for action_index in range(ACTION_COUNT):
            action = "unshelve" if action_index % 2 else "shelve"
            body = {"action": action, "occurrences": alarm["occurrences"], "duration_s": 3600}
            if (answer := deployment.send_request(index, "/api/alarms", body))[0] != 200:
                raise harness.SetupError(f"{action} was answered with {answer}")
            states = [listed["state"] for listed in deployment.list_alarms(index, "down")]
            stale_count += ("shelved" in states) != (action == "shelve")
            deployment.sleep_seconds(1)
        return [f"{stale_count} of {ACTION_COUNT} reads lack the login's own action"] if stale_count else []


if __name__ == "__main__":
    harness.run_reproducer(run_scenario, __doc__)
