"""An operator's new account releases the lockout of a removed account that had the same name.

--control gives the new account another name.
"""

import clients_harness as harness


def run_scenario(is_control: bool) -> list[str]:
    with harness.run_deployment(10, historian_count=1) as deployment:
        lockout = deployment.require_order("lockout", "G_R2", "alice", watch_index=0)
        name = "carol" if is_control else "alice"
        deployment.run_checked("account", "remove", deployment.path, "alice")
        if deployment.run_command("account", "add", deployment.path, name, "--role", "operator",
                                  "--no-password").returncode != 0:
            return []
        deployment.tokens[name] = deployment.run_checked("token", "add", deployment.path, name, "new").strip()
        deployment.require_condition(lambda: deployment.send_request(0, "/api/state", author=name)[0] == 200,
                                     300, "watch accepts the new token")
        deployment.log_line(f"release: {deployment.send_order('release', 'G_R2', name, watch_index=0)}")
        if lockout.order_id in deployment.read_plc("G_R2")["lockouts"]:
            return []
        return ["the new account has released the removed account's lockout"]


if __name__ == "__main__":
    harness.run_reproducer(run_scenario, __doc__)
