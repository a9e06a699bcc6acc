"""`replay` uses the scenario's files as they are now, and not "the one last applied".

The pilot's shower is rehearsed in shadow mode, and replayed. The operator then edits sites.csv to see what
`apply --dry-run` says of two sites in mode `local`, and applies nothing. A second replay of the period must
agree within 4%. With --control the dry run has no edit.
"""

from tools_harness import get_spill_m3, harness, rehearse_shower, replay_period


def check_scenario(has_trigger: bool) -> list[str]:
    with harness.Deployment(clock_speed=60) as deployment:
        deployment.commission_sites("shadow")
        period = rehearse_shower(deployment, lambda: None)
        first = replay_period(deployment, period)
        if has_trigger:
            deployment.edit_sites(r"^(R6,G_R6|N7,G_N7),(.*),shadow$", r"\1,\2,local")
        deployment.apply_scenario("--dry-run", is_quiet=True)
        second = replay_period(deployment, period)
        savings_m3 = [get_spill_m3(replay, "passive") - get_spill_m3(replay, "mesh")
                      for replay in (first, second)]
        if savings_m3[0] < 100:
            raise harness.SetupError(f"the first saving is {savings_m3[0]:.0f} m3; expected over 100")
        if abs(savings_m3[1] / savings_m3[0] - 1) <= 0.04:
            return []
        return [f"with nothing applied, the saving went from {savings_m3[0]:.0f} to {savings_m3[1]:.0f} m3"]


harness.run_script(check_scenario)
