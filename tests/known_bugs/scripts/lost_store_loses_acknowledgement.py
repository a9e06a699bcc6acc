"""A confirmed acknowledgement of an alarm is lost with the only historian's store.

--control restarts the historian with its store.
"""

import clients_harness as harness


def run_scenario(is_control: bool) -> list[str]:
    with harness.run_deployment(10, historian_count=1) as deployment:
        deployment.start_spill("R2")
        alarm = deployment.require_condition(lambda: deployment.list_alarms(0, "spill"), 400, "a spill")[0]
        body = {"action": "acknowledge", "occurrences": alarm["occurrences"]}
        if (answer := deployment.send_request(0, "/api/alarms", body))[0] != 200:
            raise harness.SetupError(f"the acknowledgement was answered with {answer}")
        deployment.sleep_seconds(60)
        historian, watch = deployment.historians[0], deployment.watches[0]
        for program in (watch, historian):
            program.stop_process()
        if not is_control:
            historian.erase_disk()
        for program in (historian, watch):
            program.start_process()
        deployment.wait_until_running()
        alarm = deployment.require_condition(lambda: deployment.list_alarms(0, "spill"), 400, "the spill")[0]
        return ["the running spill is unacknowledged again"] if alarm["state"] == "unacknowledged" else []


if __name__ == "__main__":
    harness.run_reproducer(run_scenario, __doc__)
