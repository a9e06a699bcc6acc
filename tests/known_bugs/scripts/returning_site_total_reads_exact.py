"""After a site's return, its outfall's total is shown as exact before the outage's volume has arrived.

One historian. R2's controller is down for 600 s, during which about 25 m3 spill. --control leaves it running.
"""

import clients_harness as harness

SPEED = 10


def run_scenario(is_control: bool) -> list[str]:
    with harness.run_deployment(SPEED, historian_count=1) as deployment:
        deployment.sleep_seconds(100)
        if not is_control:
            deployment.sites["R2"].stop_process()
        deployment.start_spill("R2")
        deployment.sleep_seconds(400)
        deployment.stop_spill("R2")
        deployment.sleep_seconds(200)
        true_ml = sum(deployment.plcs["R2"].totals_ml)
        if not is_control:
            deployment.sites["R2"].start_process()
        wrong_times_s, end_s = [], deployment.read_clock_s() + 300
        while (time_s := deployment.read_clock_s()) < end_s:
            state = deployment.read_state(0)
            spills = [spill for spill in state["spills"] if spill["site"] == 2]
            is_marked = state["missing_sites"] or any(spill["has_unknown_volume"] for spill in spills)
            if not is_marked and sum(spill["total_ml"] for spill in spills) < true_ml / 2:
                wrong_times_s.append(time_s)
                deployment.log_line(f"spills {spills}; R2 {state['sites'][2]}")
            deployment.sleep_seconds(10)
        deployment.log_line(f"true {true_ml} ml; at the end {spills}")
        if wrong_times_s:
            return [f"for {wrong_times_s[-1] - wrong_times_s[0] + 10:.0f} s the total omits "
                    f"{true_ml / 1e6:.0f} m3, and is no lower bound"]
        return []


if __name__ == "__main__":
    harness.run_reproducer(run_scenario, __doc__)
