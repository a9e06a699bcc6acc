"""Rain that a PLC counts while its controller is down never reaches the view `rain`.

6 mm fall in 10 minutes. --control leaves the controller running.
"""

from tools_harness import harness

TIP_MM = 0.2


def check_scenario(has_trigger: bool) -> list[str]:
    with harness.Deployment(clock_speed=60) as deployment:
        deployment.commission_sites("shadow")
        deployment.start_all()
        deployment.wait_until_caught_up()
        plc = deployment.plcs["N3"]
        if has_trigger:
            deployment.stop_program("N3")
        plc.run_scan()
        plc.rain_tips_per_s = 1 / 20
        deployment.sleep_simulated(600)
        plc.run_scan()
        plc.rain_tips_per_s = 0
        if has_trigger:
            deployment.start_program("N3")
        deployment.sleep_simulated(900)
        booked_mm = deployment.query_rows("SELECT total(rain_mm) FROM rain WHERE site = 'N3'")[0][0]
        true_mm = int(plc.rain_tips) * TIP_MM
        return [f"{booked_mm:.1f} of {true_mm:.1f} mm are booked"] if booked_mm < true_mm / 2 else []


harness.run_script(check_scenario)
