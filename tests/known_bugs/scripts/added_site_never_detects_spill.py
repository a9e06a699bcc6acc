"""A site that `apply` adds at an overflow without a meter never detects a spill.

CSO_R2 has no meter. The pilot is commissioned without R2, which is then added by the manual's procedure, and
its level stays 15 cm over the crest for 10 minutes. `spill` must be raised, and the return must have the
spill. With --rename, R2 is there from the start, and is replaced by the same site under the name R2B.
With --control the same final files are commissioned at once.
"""

import re
import sys

from tools_harness import harness


def check_scenario(has_trigger: bool) -> list[str]:
    with harness.Deployment(clock_speed=60) as deployment:
        deployment.edit_field(r"^totalisers\.CSO_R2.*\n", "")
        sites_path = deployment.path / "sites.csv"
        all_sites = sites_path.read_text()
        is_rename = has_trigger and "--rename" in sys.argv
        site = "R2B" if is_rename else "R2"
        if has_trigger and not is_rename:
            deployment.edit_sites(r"^R2,.*\n", "")
        deployment.commission_sites("shadow")
        deployment.start_all()
        deployment.wait_until_caught_up()
        if has_trigger:
            sites_path.write_text(all_sites)
            if is_rename:
                for path in (sites_path, deployment.path / "city.inp", deployment.directory / "field.toml"):
                    path.write_text(re.sub(r"\bR2\b", site, path.read_text()))
                deployment.edit_field(r":7403\b", ":7420")
                deployment.edit_field(r":5023\b", ":5040")
            deployment.apply_scenario("--wait-s", 3, expected_status=None, is_quiet=True)
            deployment.start_plc(site)
            deployment.plcs[site].crest_m = 2.026
            deployment.start_program(site)
            deployment.apply_scenario()
        deployment.start_watch()
        deployment.sleep_simulated(600)
        from_ms = deployment.read_clock_ms()
        deployment.spill_water(site, 100, 600)
        deployment.sleep_simulated(300)
        alarms = [alarm["alarm"] for alarm in deployment.read_state()["alarms"]]
        row = deployment.write_return(from_ms)[0]["CSO_R2"]
        print(f"alarms {alarms}; {harness.format_row(row)}")
        if "spill" in alarms and row["spill_count"] == "1":
            return []
        return [f"{site} raised no `spill`, or the return lacks it: {harness.format_row(row)}"]


harness.run_script(check_scenario)
