"""An override whose client has timed out waits in a paused `watch`, and later replaces a newer override.

The request is the dashboard's, plus the `given` time that the command line sends. The operator then
overrides through the second `watch`. --control kills the paused `watch` and restarts it, which drops the
request.
"""

import signal

import clients_harness as harness

SPEED = 10


def run_scenario(is_control: bool) -> list[str]:
    with harness.run_deployment(SPEED) as deployment:
        watch = deployment.watches[0]
        _, clock = deployment.send_request(0, "/api/clock")
        watch.send_signal(signal.SIGSTOP)
        body = {"action": "override", "asset": "G_R2", "setting": 0.1, "duration_s": 86_400, "given": clock}
        status, answer = deployment.send_request(0, "/api/orders", body, "alice", timeout_real_s=30 / SPEED)
        deployment.log_line(f"override to 0.1 through the paused watch: status {status}, {answer}")
        deployment.require_order("release", "G_R2", "alice", watch_index=1)
        later = deployment.require_order("override", "G_R2", "alice", "--setting", 0.9, "--for-s", 7200,
                                         watch_index=1)
        deployment.sleep_seconds(300)
        if is_control:
            watch.stop_process()
            watch.start_process()
        watch.send_signal(signal.SIGCONT)
        deployment.sleep_seconds(240)
        plc = deployment.read_plc("G_R2")
        deployment.log_line(f"PLC: {plc}; later override: {deployment.find_listed_order(1, later.order_id)}")
        if plc["override"] != later.order_id:
            return [f"the earlier request replaced the later override; the gate is at {plc['position']}"]
        return []


if __name__ == "__main__":
    harness.run_reproducer(run_scenario, __doc__)
