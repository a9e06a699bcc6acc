"""With gauges that count whole millimetres, `replay` understates the saving of `mesh`.

field.toml has `tip_mm = 1`. The pilot's shower is rehearsed under control with no fault, so the case `mesh`,
which is a shadow pilot's answer, must save what `operated` saves, within 25%. With --control the
tip is 0.2 mm.
"""

import datetime

from tools_harness import get_spill_m3, harness, rehearse_shower, replay_period


def check_scenario(has_trigger: bool) -> list[str]:
    with harness.Deployment(clock_speed=60) as deployment:
        if has_trigger:
            deployment.edit_field(r"tip_mm = 0\.2", "tip_mm = 1")
        deployment.commission_sites()
        period = rehearse_shower(deployment, lambda: None)
        # At speed 1 a period that starts at a full minute is aligned with the gauges' records, as here.
        from_s = int(datetime.datetime.fromisoformat(period[1]).timestamp()) - deployment.start_unix_s
        period[1] = deployment.format_time(-(-from_s // 60) * 60_000)
        replay = replay_period(deployment, period, seed_count=3)
        operated_m3, mesh_m3 = (get_spill_m3(replay, "passive") - get_spill_m3(replay, name)
                                for name in ("operated", "mesh"))
        if operated_m3 < 100:
            raise harness.SetupError(f"`operated` saves {operated_m3:.0f} m3; expected over 100")
        if mesh_m3 >= 0.75 * operated_m3:
            return []
        return [f"the real controllers saved {operated_m3:.0f} m3, and the case `mesh` {mesh_m3:.0f} m3"]


harness.run_script(check_scenario)
