"""A commit that a pause has interrupted makes the page `running`, with a lockout that was released meanwhile.

The second historian is paused inside a commit, and its next commit is slow. A table lock arranges each.
--control omits the first lock, so that the pause is unlikely to interrupt a commit.
"""

import signal
import subprocess
import time
from typing import Any

import clients_harness as harness

SPEED = 10


def block_commits(deployment: Any, duration_real_s: float) -> subprocess.Popen[bytes]:
    statement = f"BEGIN; LOCK heartbeat IN SHARE MODE; SELECT pg_sleep({duration_real_s}); COMMIT"
    return subprocess.Popen([harness.POSTGRES_DIRECTORY / "psql", "-Xqc", statement,
                             deployment.servers[1].uri], stdout=subprocess.DEVNULL)


def run_scenario(is_control: bool) -> list[str]:
    with harness.run_deployment(SPEED, uses_postgres=True) as deployment:
        lockout = deployment.require_order("lockout", "G_N3", "alice")
        deployment.sleep_seconds(30)
        with block_commits(deployment, 0 if is_control else 0.7):
            time.sleep(0.5)
            deployment.historians[1].send_signal(signal.SIGSTOP)
        deployment.require_order("release", "G_N3", "alice")
        deployment.sleep_seconds(100)
        deployment.read_state(1)
        with block_commits(deployment, 1.5):
            time.sleep(0.3)
            deployment.historians[1].send_signal(signal.SIGCONT)
            end_real_s = time.monotonic() + 3
            while time.monotonic() < end_real_s:
                state = deployment.read_state(1) or {}
                if state.get("phase") in ("running", "catching_up") and any(
                        order["id"] == lockout.order_id and "acknowledged_s" in order
                        and not {"ended_s", "obstacle"} & order.keys() for order in state["orders"]):
                    return [f"a `{state['phase']}` page shows a lockout as in force 100 s after its release"]
        return []


if __name__ == "__main__":
    harness.run_reproducer(run_scenario, __doc__)
