"""`replay` counts the spill behind a gate that a crew has shut and locked out as control's.

A crew shuts G_R2 by an override, and locks it out before the pilot's shower. The gate is therefore shut with
or without control, so CSO_R2 must spill about the same in `passive` and `operated`. With --control the
override alone holds the gate, and the rehearsal spills the same.
"""

from tools_harness import get_spill_m3, harness, rehearse_shower, replay_period


def check_scenario(has_trigger: bool) -> list[str]:
    with harness.Deployment(clock_speed=60) as deployment:
        deployment.commission_sites()

        def shut_gate() -> None:
            deployment.wait_until_caught_up()
            deployment.send_order("override", "G_R2", "crew", "--setting", 0, "--for-s", 86_400)
            deployment.sleep_simulated(240)
            if has_trigger:
                deployment.send_order("lockout", "G_R2", "crew")

        replay = replay_period(deployment, rehearse_shower(deployment, shut_gate))
        outfall = next(row for row in replay["outfalls"] if row["name"] == "CSO_R2")
        error_m3 = (outfall["operated_ml"] - outfall["passive_ml"]) / 1e6
        if abs(error_m3) <= 0.03 * get_spill_m3(replay, "passive"):
            return []
        return [f"control is said to add {error_m3:.0f} m3 at CSO_R2; the answer is '{replay['answer']}', "
                f"with the qualifications {[entry['kind'] for entry in replay['qualifications']]}"]


harness.run_script(check_scenario)
