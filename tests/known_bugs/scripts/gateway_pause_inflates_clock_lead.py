"""After a pause of a gateway whose clock is ahead, the historian corrects its dates by too much.

R6's clock is 600 s ahead. R6 is paused for 400 s. --control does not pause it.
"""

import signal

import clients_harness as harness

SPEED = 15
LEAD_S = 600
PAUSE_S = 400
TOLERANCE_S = 20
LEAD_QUERY = "SELECT step_ms FROM clock_steps JOIN sites USING (site_id) WHERE name = 'R6'"


def run_scenario(is_control: bool) -> list[str]:
    with harness.run_deployment(SPEED, clock_offsets_s={"R6": LEAD_S}, historian_count=1) as deployment:
        deployment.sleep_seconds(700)
        for _ in range(3):
            if not is_control:
                deployment.sites["R6"].send_signal(signal.SIGSTOP)
            deployment.sleep_seconds(PAUSE_S)
            deployment.sites["R6"].send_signal(signal.SIGCONT)
            deployment.sleep_seconds(200)
            lead_s = deployment.query_store(0, LEAD_QUERY)[0][0] / 1000
            deployment.log_line(f"the stored lead is {lead_s} s")
            if abs(lead_s - LEAD_S) > TOLERANCE_S:
                return [f"the stored lead of R6 is {lead_s} s; expected {LEAD_S} s"]
        return []


if __name__ == "__main__":
    harness.run_reproducer(run_scenario, __doc__)
