"""A release that waits at its password prompt ends a lockout that its account gives meanwhile.

One historian, and no fault. The crew's account holds a lockout, and one member starts `release`. Another
member locks the gate again, and is answered `acknowledged`. The first then enters the password. --control
enters it before the second lockout.
"""

import os
import subprocess

import clients_harness as harness

PASSWORD = "a password for the test\n"


def run_scenario(is_control: bool) -> list[str]:
    with harness.run_deployment(10, historian_count=1) as deployment:
        program = harness.crews.BIN / "stormmesh"
        subprocess.run([program, "account", "change", deployment.path, "alice", "--password"], input=PASSWORD,
                       text=True, check=True, capture_output=True)
        deployment.require_order("lockout", "G_R2", "alice", watch_index=0)
        deployment.sleep_seconds(30)
        release = subprocess.Popen(
            [program, "release", f"http://127.0.0.1:{deployment.watches[0].port}", "G_R2", "--by", "alice",
             "--wait-s", "30"], text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT, env={**os.environ, "STORMMESH_TOKEN": ""})
        deployment.commands.add(release)
        output = release.communicate(PASSWORD)[0] if is_control else ""
        deployment.sleep_seconds(60)
        later = deployment.require_order("lockout", "G_R2", "alice", watch_index=0)
        deployment.sleep_seconds(120)
        output = output or release.communicate(PASSWORD)[0]
        deployment.log_line(f"release: exit {release.returncode}: {output.strip()}")
        if later.order_id not in deployment.read_plc("G_R2")["lockouts"]:
            return [f"the release ended the lockout {later.order_id}, which was given 60 s after its start"]
        return []


if __name__ == "__main__":
    harness.run_reproducer(run_scenario, __doc__)
