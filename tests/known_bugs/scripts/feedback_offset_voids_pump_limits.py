"""With the reference PLC program, a feedback of 0.003 at a stopped pump voids every pump limit.

Overrides ask for a start and a stop in turn. Expected: runs of 120 s, rests of 60 s and 6 starts an hour.
With --control the stopped pump's feedback is exactly 0.
"""

from core_harness import harness, list_alarms

SPEED, ORDER_COUNT = 30, 20


def run_test(is_control: bool) -> bool:
    pump = harness.Pump("P1")
    update_true_position = pump.update_position

    def update_position(now_s: float, elapsed_s: float, level_m: float) -> None:
        update_true_position(now_s, elapsed_s, level_m)
        pump.position = max(pump.position, 0 if is_control else 0.003)
    pump.update_position = update_position
    with harness.Deployment(SPEED) as deployment:
        deployment.commission([pump])
        tank = deployment.plcs["T1"]
        tank.level_m = tank.target_level_m = 1.0
        deployment.start_everything()
        deployment.wait_until(lambda: pump.is_driven, "the takeover")
        deployment.sleep_for(200)
        for index in range(ORDER_COUNT):
            deployment.send_order("override", "P1", "--setting", 1 - index % 2, "--for-s", 600, check=False)
            deployment.sleep_for(25)
        transitions = list(pump.transitions)
        pairs = list(zip(transitions, transitions[1:]))
        runs_s = [round(later[0] - earlier[0]) for earlier, later in pairs if earlier[1]]
        rests_s = [round(later[0] - earlier[0]) for earlier, later in pairs if not earlier[1]]
        print(f"runs {runs_s} s, rests {rests_s} s, alarms {list_alarms(deployment, 'T1')}")
        print(f"{sum(each[1] for each in transitions)} starts; the PLC counted {len(pump.start_ages_ms)}")
        return bool(min(runs_s) < harness.MIN_RUN_S - 1 or min(rests_s) < harness.MIN_REST_S - 1)


harness.run_main(run_test)
