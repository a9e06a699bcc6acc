"""An outfall whose meter has moved away from a revoked site stays with that site.

R6 dies, is revoked and removed, and its meter is wired to N4. While CSO_R6 spills, the series of the `spill`
alarm must name it. With --control R6 is removed alive, without `revoke`.
"""

import re
import signal

from tools_harness import harness


def check_scenario(has_trigger: bool) -> list[str]:
    with harness.Deployment(clock_speed=60) as deployment:
        deployment.commission_sites("shadow")
        deployment.start_all()
        deployment.wait_until_caught_up()
        deployment.spill_water("R6", 100, 120)
        deployment.sleep_simulated(200)
        if has_trigger:
            deployment.stop_program("R6", signal.SIGKILL)
            deployment.run_command("revoke", "R6", is_quiet=True)
        deployment.edit_sites(r"^R6,.*\n", "")
        field_text = (deployment.directory / "field.toml").read_text()
        meter_line = re.findall(r"totalisers\.CSO_R6.*\n", field_text)[0]
        deployment.edit_field(r"^totalisers\.CSO_R6.*\n", "")
        deployment.edit_field(r'^(tcp = "127.0.0.1:5025"\n)', r"\1" + meter_line)
        deployment.plcs["N4"].total_litres = deployment.plcs["R6"].total_litres
        deployment.apply_scenario(is_quiet=True)
        deployment.start_watch()
        deployment.sleep_simulated(600)
        deployment.plcs["N4"].set_spill(100)
        deployment.sleep_simulated(300)
        lines = [line for line in deployment.send_request("/metrics")[1].splitlines()
                 if line.startswith('stormmesh_active_alarm{alarm="spill"')]
        print(*lines, sep="\n")
        if not lines:
            raise harness.SetupError("/metrics has no `spill` alarm")
        return [f"the alert does not name the outfall: {line}" for line in lines if "CSO_R6" not in line]


harness.run_script(check_scenario)
