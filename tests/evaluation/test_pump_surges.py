"""Pumps that start into a pipe which control has filled."""
from pathlib import Path

from test_regression_storms import find_failed_checks


def test_two_stations_that_start_into_a_siphon_flood_no_street(tmp_path: Path) -> None:
    runs = [find_failed_checks(tmp_path, "old-town/60/10101/heavy", seed_offset=offset)
            for offset in range(8)]
    assert runs == [{}] * 8
