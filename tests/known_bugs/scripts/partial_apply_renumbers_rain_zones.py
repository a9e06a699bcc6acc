"""After an incomplete `apply` that adds a gauge, a site keeps its permit in a cloudburst.

R6 is covered by the gauge at N7, before and after a third gauge is mapped at R2. R6 is down during that
`apply`, which exits 1, and then returns. In rain of 6 mm/h, 72 mm/h fall at N7 for 15 minutes. R6 must log a
revocation by rain. With --control `apply` is repeated before the rain.
"""

from tools_harness import harness

GAUGE_LINE = 'rain_gauge = { counter = { address = 30, table = "input" }, tip_mm = 0.2 }\n'
TIPS_PER_S_PER_MM_PER_H = 1 / 0.2 / 3600


def check_scenario(has_trigger: bool) -> list[str]:
    with harness.Deployment() as deployment:
        deployment.commission_sites()
        deployment.start_all()
        deployment.wait_until_caught_up()
        deployment.stop_program("R6")
        deployment.edit_field(r'^(tcp = "127.0.0.1:5023"\n)', r"\1" + GAUGE_LINE)
        deployment.apply_scenario("--wait-s", 5, expected_status=1)
        deployment.start_program("R6")
        deployment.sleep_simulated(60)
        if not has_trigger:
            deployment.apply_scenario(is_quiet=True)
        for site in ("R2", "N3", "R6", "N7"):
            print(site, deployment.read_config(site)["site"]["rain"])
        for site in ("R2", "N3", "N7"):
            deployment.plcs[site].rain_tips_per_s = 6 * TIPS_PER_S_PER_MM_PER_H
        deployment.sleep_simulated(900)
        from_ms = deployment.read_clock_ms()
        deployment.plcs["N7"].rain_tips_per_s = 72 * TIPS_PER_S_PER_MM_PER_H
        deployment.sleep_simulated(900)
        is_revoked = {}
        for site in ("R6", "N7"):
            rows = deployment.query_rows(
                "SELECT (time_ms - ?) / 1000, kind, reason FROM records WHERE kind IN ('permit', 'mode') "
                "AND site = ?", from_ms, site)
            print(f"{site}, by seconds since the onset: {rows[:8]}")
            is_revoked[site] = any(reason == "revoked_by_rain" for _, _, reason in rows)
            if [reason for _, kind, reason in rows if kind == "mode"][-1] != "mesh":
                raise harness.SetupError(f"{site} is not in mode mesh")
        if not is_revoked["N7"]:
            raise harness.SetupError("N7 has logged no revocation by rain")
        return [] if is_revoked["R6"] else ["R6 is not revoked after 15 minutes of 72 mm/h at N7"]


harness.run_script(check_scenario)
