"""A meter's reset that water makes up during a controller's outage leaves a wrong total that is `complete`.

5 m3 spill. The controller is then down for 6 minutes, in which the meter resets and 30 m3 spill.
--control leaves the reset out.
"""

from tools_harness import harness

TOLERANCE_M3 = 1


def check_scenario(has_trigger: bool) -> list[str]:
    with harness.Deployment(clock_speed=60) as deployment:
        deployment.commission_sites("shadow")
        deployment.start_all()
        deployment.wait_until_caught_up()
        plc, from_ms = deployment.plcs["R2"], deployment.read_clock_ms()
        deployment.spill_water("R2", 50, 100)
        deployment.sleep_simulated(200)
        deployment.stop_program("R2")
        reset_litres = plc.total_litres if has_trigger else 0
        plc.total_litres -= reset_litres
        deployment.spill_water("R2", 100, 300)
        deployment.sleep_simulated(60)
        deployment.start_program("R2")
        deployment.sleep_simulated(300)
        to_ms = deployment.read_clock_ms()
        deployment.sleep_simulated(1200)
        row, true_m3 = deployment.write_return(from_ms, to_ms)[0]["CSO_R2"], plc.total_litres / 1000
        true_m3 += reset_litres / 1000
        print(f"{true_m3:.1f} m3 have spilled; {harness.format_row(row)}")
        if row["complete"] != "true" or abs(float(row["volume_m3"]) - true_m3) <= TOLERANCE_M3:
            return []
        return [f"the return is complete with {row['volume_m3']} of {true_m3:.1f} m3"]


harness.run_script(check_scenario)
