"""A peer whose clock is ahead answers `unknown`, "no longer sent", for an override that then moves the gate.

The second historian's machine is 600 s ahead; --control leaves it right. The site is paused for 60 s, well
under the 180 s for which a peer answers `pending`.
"""

import signal
import threading

import clients_harness as harness

SPEED = 5


def run_scenario(is_control: bool) -> list[str]:
    with harness.run_deployment(SPEED, {"historian-2": 0.0 if is_control else 600.0}) as deployment:
        site = deployment.sites["N3"]
        site.send_signal(signal.SIGSTOP)
        threading.Timer(60 / SPEED, site.send_signal, [signal.SIGCONT]).start()
        receipt = deployment.send_order("override", "G_N3", "alice", "--setting", 0.1, "--for-s", 86_400)
        was_held = deployment.read_plc("G_N3")["override"] == receipt.order_id
        deployment.log_line(f"{receipt}; held by the PLC: {was_held}")
        deployment.require_condition(lambda: deployment.read_plc("G_N3")["override"] == receipt.order_id, 300,
                                     "the PLC holds the override")
        if receipt.state == "unknown" and not was_held:
            delay_s = deployment.read_clock_s() - receipt.answered_s
            return [f"the override starts {delay_s:.0f} s after the answer `unknown`"]
        return []


if __name__ == "__main__":
    harness.run_reproducer(run_scenario, __doc__)
