"""One rain record with a date in the future moves all later, correctly dated rain.

After a dry day, the gauge site N3 boots with a clock that is 6 h fast, which is corrected 5 minutes later.
An hour after that, 6 mm of rain fall at N3, and CSO_R2 spills. The view `rain` has that rain with its true
date, so the spill is not in dry weather. With --control N3 reboots with the right time. Needs libfaketime.
"""

from tools_harness import harness

LEAD_S = 6 * 3600


def check_scenario(has_trigger: bool) -> list[str]:
    with harness.Deployment(clock_speed=600) as deployment:
        deployment.edit_sites(r"^N[4589],.*\n", "")
        deployment.commission_sites("shadow")
        deployment.start_all()
        deployment.sleep_simulated(23.5 * 3600)
        offset_path = deployment.path / "offset"
        harness.write_offset(offset_path, LEAD_S / deployment.clock_speed if has_trigger else 0)
        deployment.stop_program("N3")
        deployment.start_program("N3", environment=harness.make_faketime_environment(offset_path))
        deployment.sleep_simulated(300)
        deployment.stop_program("N3")
        deployment.start_program("N3")
        deployment.sleep_simulated(3600)
        from_ms = deployment.read_clock_ms()
        deployment.plcs["N3"].rain_tips_per_s = 1 / 60
        deployment.sleep_simulated(1800)
        deployment.plcs["N3"].rain_tips_per_s = 0
        deployment.spill_water("R2", 100, 600)
        deployment.sleep_simulated(600)
        to_ms = deployment.read_clock_ms()
        deployment.sleep_simulated(LEAD_S + 3600)
        rain_mm = deployment.query_rows(
            "SELECT total(rain_mm) FROM rain WHERE site = 'N3' AND time_ms BETWEEN ? AND ?",
            from_ms, to_ms)[0][0]
        if rain_mm < 4:
            raise harness.SetupError(f"the view `rain` has {rain_mm} mm; expected about 6")
        rows = [row for row in deployment.write_return()[1]
                if row["outfall"] == "CSO_R2" and row["volume_m3"]]
        print(f"the view `rain` has {rain_mm:.1f} mm at N3 in the hour before the spill's end", *rows)
        if not rows:
            raise harness.SetupError("spills.csv has no spill at CSO_R2")
        return [f"a spill after {rain_mm:.1f} mm has dry_weather={row['dry_weather']!r} and "
                f"rain_mm={row['rain_mm']}" for row in rows if row["dry_weather"] != "false"]


harness.run_script(check_scenario)
