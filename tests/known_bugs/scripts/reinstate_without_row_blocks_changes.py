"""`apply --reinstate` of a site without a row succeeds, and then blocks every change.

N9 is revoked and removed. `apply --reinstate N9` is given before its row is back in sites.csv. It must be
refused, or leave a deployment in which `rotate-keys` and `apply` work. --control omits `--reinstate`.
"""

from tools_harness import harness


def check_scenario(has_trigger: bool) -> list[str]:
    with harness.Deployment() as deployment:
        deployment.commission_sites()
        deployment.start_all()
        deployment.stop_program("N9")
        deployment.run_command("revoke", "N9", is_quiet=True)
        deployment.edit_sites(r"^N9,.*\n", "")
        deployment.apply_scenario(is_quiet=True)
        deployment.apply_scenario(*(["--reinstate", "N9"] if has_trigger else []), expected_status=None)
        results = {"rotate-keys": deployment.run_command("rotate-keys", "--wait-s", 8, expected_status=None),
                   "apply": deployment.apply_scenario("--wait-s", 8, expected_status=None)}
        return [f"`{command}` exits {result.returncode}: {result.stdout.splitlines()[-1].strip()}"
                for command, result in results.items() if result.returncode != 0]


harness.run_script(check_scenario)
