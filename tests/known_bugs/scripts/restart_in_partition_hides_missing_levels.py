"""A historian that restarts while it is cut off shows `running` without the levels of that time.

The first of two historians is cut off for 15 minutes of a spill, and the second then stops. The first is
restarted without downtime, and its network returns. The manual then allows replacing the second's disk, which
has the only copy of those levels. --control leaves the second running.
"""

import signal

import clients_harness as harness

SPEED = 15
PARTITION_S = 900


def run_scenario(is_control: bool) -> list[str]:
    with harness.run_deployment(SPEED) as deployment:
        historian, peer = deployment.historians
        deployment.start_spill("R2")
        deployment.sleep_seconds(60)
        deployment.cut_off("partition", [historian])
        ((start_ms,),) = deployment.query_store(0, "SELECT time_ms FROM heartbeat")
        deployment.sleep_seconds(PARTITION_S)
        if not is_control:
            peer.stop_process(signal.SIGTERM)
        historian.stop_process(signal.SIGTERM)
        historian.start_process()
        deployment.sleep_seconds(30)
        deployment.unblock_datagrams("partition")
        deployment.sleep_seconds(400)
        statement = "SELECT count(*) FROM levels WHERE time_ms BETWEEN ? AND ?"
        row_count, peer_row_count = (
            deployment.query_store(index, statement, start_ms, start_ms + 1000 * PARTITION_S)[0][0]
            for index in range(2))
        phase = deployment.read_state(0)["phase"]
        description = f"the phase is `{phase}` with {row_count} of the peer's {peer_row_count} levels"
        deployment.log_line(description)
        return [description] if phase == "running" and row_count < peer_row_count else []


if __name__ == "__main__":
    harness.run_reproducer(run_scenario, __doc__)
