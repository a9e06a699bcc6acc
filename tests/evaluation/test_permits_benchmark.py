"""The workloads of benchmarks/permits.py, on one small city and a short synthetic record."""
import lzma
import os
import re
from pathlib import Path

import pytest

import waking
from evaluation.rain_record import read_rain_record, spread_rain
from permits import run_benchmark


@pytest.fixture
def record_path(tmp_path: Path) -> Path:
    """One storm of 30 mm/h for 20 minutes on 2 January 2014, and one tip a day later."""
    rows = [f"G 2014 1 2 6 {minute} 0.5\n" for minute in range(20)] + ["G 2014 1 3 6 0 0.2\n"]
    path = tmp_path / "rain.dat.xz"
    path.write_bytes(lzma.compress("".join(rows).encode()))
    return path


def test_a_storm_is_cut_around_its_peak_and_moves_without_losing_rain(record_path: Path) -> None:
    [(peak_mm_per_h, rain)] = read_rain_record(record_path).list_intense_storms(1)
    assert peak_mm_per_h == 30 and rain.index(30) == 720
    columns = spread_rain(rain, "moving", [0, 9000, 9000j], "seed")
    assert {sum(column) for column in columns} == {600}
    assert len({column.index(30) for column in columns}) > 1
    assert sorted(max(column) for column in spread_rain(rain, "growing", [0, 1e6], "seed")) == [6, 30]


def test_extremes_report_the_flooding_of_each_setting(record_path: Path, tmp_path: Path,
                                                      capsys: pytest.CaptureFixture[str]) -> None:
    run_benchmark(["extremes", "--rain", str(record_path), "--seeds", "1", "--sites", "30", "--jobs", "2",
                   "--settings", "defaults", "third-of-gauges", "--work-directory", str(tmp_path),
                   "--program", os.environ["STORMMESH_PROGRAM"]])
    rows = re.findall(r"(.*): 1 runs .* of flooding to ([\d,]+) .*; 0 break", capsys.readouterr().out)
    assert [name for name, _ in rows] == [f"{years} years, {setting}" for setting in
                                          ("defaults", "third-of-gauges") for years in (30, 100)]
    assert 0 < int(rows[0][1].replace(",", "")) < int(rows[1][1].replace(",", ""))


def test_waking_reports_a_mesh_that_rests_beside_one_that_does_not(
        record_path: Path, tmp_path: Path, capsys: pytest.CaptureFixture[str]) -> None:
    waking.run_benchmark(["--seeds", "1", "--sites", "30", "--jobs", "2", "--failures", "no-gauges", "--rain",
                          str(record_path), "--work-directory", str(tmp_path),
                          "--program", os.environ["STORMMESH_PROGRAM"]])
    rows = dict(re.findall(r"(.*): 1 runs save ([-\d,]+) of .*; 0 break", capsys.readouterr().out))
    assert list(rows) == [f"{storm}, no-gauges, {setting}" for storm in ("moderate", "cloudburst")
                          for setting in ("rests", "awake")]
    assert rows["cloudburst, no-gauges, rests"] != rows["cloudburst, no-gauges, awake"]
