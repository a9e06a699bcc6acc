"""Generated storms in which a failure has added dry-weather overflow, or a handover pump starts."""
from pathlib import Path

import pytest

from test_regression_storms import (DEFAULTS, KNOWN_HARM, POWER_LOSS, compute_mean_harm, find_failed_checks,
                                    report_known_harm)

# Each `start_s` counts from the peak of the rain.
AFTER_THE_STORM_S = 7 * 3600
DEAD_INLET = {"kind": "crash", "sites": ["INLET"], "start_s": -9540, "duration_s": 21 * 3600}


# A root that comes to rest while its branches drain adds 900 m3, and one that fills adds 70.
def test_an_island_with_a_small_root_adds_no_dry_weather_overflow(tmp_path: Path) -> None:
    """The storage is unrestricted, since its safe depths leave this city almost none."""
    runs = [find_failed_checks(tmp_path, "interceptor-gates/60/5322/heavy", DEAD_INLET, seed_offset=offset)
            for offset in range(12)]
    assert compute_mean_harm(runs, {"flooding": 6}).get("flooding", 0) <= 1.5


@KNOWN_HARM
def test_known_harm_behind_a_dead_relay(tmp_path: Path) -> None:
    crash = DEAD_INLET | {"sites": ["I1"], "start_s": -7200}
    report_known_harm([find_failed_checks(tmp_path, "offline-tanks/60/5165/heavy", crash, seed_offset=offset)
                       for offset in range(4)], {"dry-overflow": 80})


def test_an_island_with_a_small_root_does_no_harm_at_its_safe_depths(tmp_path: Path) -> None:
    assert find_failed_checks(tmp_path, "interceptor-gates/60/5322/heavy", DEAD_INLET, control=DEFAULTS) == {}


@pytest.mark.parametrize("duration_s", [45, 300])
def test_a_brief_power_loss_does_not_dump_stored_water(tmp_path: Path, duration_s: int) -> None:
    power_loss = POWER_LOSS | {"start_s": AFTER_THE_STORM_S, "duration_s": duration_s}
    assert find_failed_checks(tmp_path, "bypass-weirs/60/5114/heavy", power_loss, control=DEFAULTS) == {}


def test_short_revocations_keep_a_pump_within_its_starts(tmp_path: Path) -> None:
    crash = {"kind": "crash", "fraction": 0.1, "start_s": -13440, "duration_s": 23 * 3600}
    assert "pump-starts" not in find_failed_checks(tmp_path, "lowland-town/60/5102/heavy", crash,
                                                   control=DEFAULTS)


def test_a_storm_of_short_revocations_has_no_harm(tmp_path: Path) -> None:
    assert find_failed_checks(tmp_path, "mixed/60/790/back-to-back", control=DEFAULTS) == {}
