"""A gauge site that was revoked and then removed stays in the rain of every later return.

N7, one of two gauge sites, is revoked and removed, as the manual says for a dead site. A day later 6 mm fall
at the only gauge. The return must have those 6 mm, and `daily_rain.csv` no row of N7. With --control N7 is
removed without `revoke`.
"""

from tools_harness import harness


def check_scenario(has_trigger: bool) -> list[str]:
    with harness.Deployment(clock_speed=600) as deployment:
        deployment.edit_sites(r"^N[4589],.*\n", "")
        deployment.commission_sites("shadow")
        deployment.start_all()
        deployment.sleep_simulated(3600)
        if has_trigger:
            deployment.run_command("revoke", "N7", is_quiet=True)
        deployment.edit_sites(r"^N7,.*\n", "")
        deployment.apply_scenario(is_quiet=True)
        deployment.stop_program("N7")
        deployment.sleep_simulated(24.5 * 3600)
        from_ms = deployment.read_clock_ms()
        deployment.plcs["N3"].rain_tips_per_s = 1 / 60
        deployment.sleep_simulated(1800)
        deployment.plcs["N3"].rain_tips_per_s = 0
        deployment.sleep_simulated(600)
        to_ms = deployment.read_clock_ms()
        deployment.sleep_simulated(4000)
        row = deployment.write_return(from_ms, to_ms)[0]["CSO_R2"]
        gauge_rows = harness.read_csv(next(deployment.path.glob("return-*/daily_rain.csv")))
        print(*gauge_rows, sep="\n")
        if all(gauge_row["site"] != "N7" for gauge_row in gauge_rows):
            return []
        return [f"the return has rain_mm={row['rain_mm']} and "
                f"rain_coverage_percent={row['rain_coverage_percent']}, and lists the removed gauge"]


harness.run_script(check_scenario)
