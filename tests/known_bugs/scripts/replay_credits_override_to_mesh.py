"""If no site is in control, `replay` counts the spill of an override as control's saving.

Every site is in mode `local`, so the case `mesh` controls nothing, and the true saving is 0. An operator
holds G_R2 at 5% during the pilot's shower. With --control there is no override.
"""

from tools_harness import get_spill_m3, harness, rehearse_shower, replay_period


def check_scenario(has_trigger: bool) -> list[str]:
    with harness.Deployment(clock_speed=60) as deployment:
        deployment.commission_sites("local")

        def throttle_gate() -> None:
            deployment.wait_until_caught_up()
            if has_trigger:
                deployment.send_order("override", "G_R2", "operator", "--setting", 0.05, "--for-s", 86_400)

        replay = replay_period(deployment, rehearse_shower(deployment, throttle_gate))
        passive_m3 = get_spill_m3(replay, "passive")
        if abs(passive_m3 - get_spill_m3(replay, "mesh")) <= 0.005 * passive_m3:
            return []
        return [f"the true saving is 0, and the answer is '{replay['answer']}', with the qualifications "
                f"{[entry['kind'] for entry in replay['qualifications']]}"]


harness.run_script(check_scenario)
