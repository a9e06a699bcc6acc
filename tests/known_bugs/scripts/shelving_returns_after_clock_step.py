"""A shelving that is given under a fast clock vanishes at the correction, and later hides a new spill.

One historian. Its machine's clock is 1,200 s ahead while an operator shelves R2's spill for 400 s, and is
then corrected. A new spill begins after those 400 s. --control keeps the clock right.
"""

import clients_harness as harness

SPEED = 15
CLOCK_LEAD_S, SHELVING_S = 1200, 400


def run_scenario(is_control: bool) -> list[str]:
    with harness.run_deployment(SPEED, historian_count=1) as deployment:
        deployment.set_clock_offset("historian-1", 0 if is_control else CLOCK_LEAD_S)
        deployment.start_spill("R2")
        alarm = deployment.require_condition(lambda: deployment.list_alarms(0, "spill"), 400, "a spill")[0]
        body = {"action": "shelve", "occurrences": alarm["occurrences"], "duration_s": SHELVING_S}
        if (answer := deployment.send_request(0, "/api/alarms", body))[0] != 200:
            raise harness.SetupError(f"the shelving was answered with {answer}")
        shelved_s = deployment.read_clock_s()
        deployment.set_clock_offset("historian-1", 0)
        deployment.stop_spill("R2")
        deployment.sleep_seconds(SHELVING_S + 200)
        deployment.start_spill("R2")
        deployment.require_condition(
            lambda: deployment.list_series(0, 'stormmesh_active_alarm{alarm="spill"'), 400,
            "the second spill is exported")
        while (elapsed_s := deployment.read_clock_s() - shelved_s) < CLOCK_LEAD_S + 100:
            states = [alarm["state"] for alarm in deployment.list_alarms(0, "spill")]
            if "shelved" in states:
                series = deployment.list_series(0, "stormmesh_active_alarm")
                return [f"{elapsed_s:.0f} s after a shelving of {SHELVING_S} s, the running spill becomes "
                        f"{states}; /metrics has {series}"]
            deployment.sleep_seconds(20)
        return []


if __name__ == "__main__":
    harness.run_reproducer(run_scenario, __doc__)
