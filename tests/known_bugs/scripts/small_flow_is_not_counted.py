"""A metered discharge of 0.9 L/s for 30 minutes adds nothing to the 12/24 count.

--control has 2 L/s.
"""

from tools_harness import harness


def check_scenario(has_trigger: bool) -> list[str]:
    with harness.Deployment(clock_speed=100) as deployment:
        deployment.commission_sites("shadow")
        deployment.start_all()
        deployment.wait_until_caught_up()
        deployment.spill_water("R2", 0.9 if has_trigger else 2, 1800)
        deployment.sleep_simulated(600)
        row = deployment.write_return()[0]["CSO_R2"]
        if float(row["volume_m3"]) < 1:
            raise harness.SetupError(f"expected over 1 m3: {harness.format_row(row)}")
        return [] if row["count_12_24"] == "1" else [harness.format_row(row)]


harness.run_script(check_scenario)
