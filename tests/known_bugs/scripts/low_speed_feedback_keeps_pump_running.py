"""A working pump whose speed feedback tops out at 0.94 is never stopped for a full sewer.

The pump runs, and the manhole J2 then surcharges. Expected: the pump stops within its minimum run and
a margin. With --control the feedback reaches 0.96.
"""

from core_harness import TANK_AREA_M2, harness, list_alarms, print_commands

SPEED, MAX_RUN_S, OBSERVATION_S, PUMP_FLOW_M3S, INFLOW_M3S = 40, 400, 1200, 0.3, 0.15


def run_test(is_control: bool) -> bool:
    pump = harness.Pump("P1")
    update_true_position = pump.update_position

    def update_position(now_s: float, elapsed_s: float, level_m: float) -> None:
        update_true_position(now_s, elapsed_s, level_m)
        pump.position = min(pump.position, 0.96 if is_control else 0.94)
    pump.update_position = update_position
    with harness.Deployment(SPEED) as deployment:
        deployment.commission([pump])
        tank, relay = deployment.plcs["T1"], deployment.plcs["J2"]

        def update_level(elapsed_s: float) -> None:
            tank.level_m += (INFLOW_M3S - PUMP_FLOW_M3S * pump.is_on) * elapsed_s / TANK_AREA_M2
        tank.level_m, tank.update_level = 1.35, update_level
        deployment.start_everything()
        deployment.wait_until(lambda: pump.is_driven and pump.is_on, "a commanded start", 2000)
        deployment.sleep_for(60)
        relay.target_level_m = 3.2
        deployment.wait_until(lambda: relay.level_m > 3, "the surcharge")
        start_s = deployment.get_time_s()
        deployment.poll_until(lambda: not pump.is_on, OBSERVATION_S)
        run_s = deployment.get_time_s() - start_s
        print_commands(tank)
        print(f"The pump ran for {run_s:.0f} s into the surcharged manhole; T1 is at {tank.level_m:.2f} m. "
              f"Alarms: {list_alarms(deployment, 'T1')}")
        return bool(run_s > MAX_RUN_S)


harness.run_main(run_test)
