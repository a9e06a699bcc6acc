"""A page whose historian is cut off lists a lockout as in force after its release through another `watch`.

The page is read 60 s after the release was acknowledged. --control leaves the historian connected.
"""

import clients_harness as harness


def run_scenario(is_control: bool) -> list[str]:
    with harness.run_deployment(10) as deployment:
        lockout = deployment.require_order("lockout", "G_R2", "alice", watch_index=0)
        deployment.sleep_seconds(60)
        if not is_control:
            deployment.cut_off("partition", [deployment.historians[0]])
        deployment.require_order("release", "G_R2", "alice", watch_index=1)
        deployment.sleep_seconds(60)
        state = deployment.read_state(0)
        order = next(order for order in state["orders"] if order["id"] == lockout.order_id)
        deployment.log_line(f"phase {state['phase']}, missing sites {state['missing_sites']}, {order}")
        if {"ended_s", "is_ending"} & set(order) or state["phase"] != "running" or state["missing_sites"]:
            return []
        return ["the page is `running`, and lists the released lockout as in force"]


if __name__ == "__main__":
    harness.run_reproducer(run_scenario, __doc__)
