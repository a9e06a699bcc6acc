"""Measured rain falls with its true depth, or is refused with its cause and the key that settles it."""
import ctypes
import json
import os
import re
import subprocess
from collections.abc import Iterable
from pathlib import Path

import pytest

# 10 ha of paving, from 2024-06-01.
MODEL = (Path(__file__).parents[1] / "cases/rain-gap-is-held/model.inp").read_text()
MINUTES_PER_DAY = 1440
DRY = 'missing_rain = "dry"'
needs_swmm = pytest.mark.skipif("STORMMESH_SWMM_LIBRARY" not in os.environ,
                                reason="STORMMESH_SWMM_LIBRARY is not set")


@pytest.fixture(autouse=True)
def working_directory(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)


def write_scenario(model: str, storm_keys: str) -> None:
    Path("model.inp").write_text(model)
    Path("city.toml").write_text('control.design_storm_mm_per_h = 0\n[network]\nmodel = "model.inp"\n'
                                 f'treatment = ["WWTP"]\n[storm]\n{storm_keys}\n')


def write_rain_csv(rows: Iterable[tuple[object, object]], storm_keys: str = "", separator: str = ",") -> None:
    Path("rain.csv").write_text("".join(f"{time}{separator}{value}\n"
                                        for time, value in [("minute", "RG1"), *rows]))
    write_scenario(MODEL, f'rain = "rain.csv"\n{storm_keys}')


def write_rain_file(text: str, gauge: str = "VOLUME 0:05 1 FILE rain.dat A MM", storm_keys: str = "") -> None:
    Path("rain.dat").write_text(text)
    write_scenario(MODEL.replace("INTENSITY 0:05 1 TIMESERIES TS", gauge), storm_keys)


def run_program(*arguments: str, expected_status: int = 0) -> str:
    result = subprocess.run([os.environ["STORMMESH_PROGRAM"], *arguments], capture_output=True, text=True)
    assert result.returncode == expected_status, result.stdout + result.stderr
    return result.stdout + result.stderr


def read_refusal() -> str:
    return run_program("check", "city.toml", expected_status=2)


def parse_depth_mm(output: str) -> float:
    return float(re.findall(r"rain: ([\d.]+) mm", output)[0])


def read_depth_mm(expected_warning: str = "") -> float:
    output = run_program("check", "city.toml")
    warnings = re.findall(r"^warning: .*", output, re.MULTILINE)
    assert [expected_warning in warning for warning in warnings] == [True] * bool(expected_warning), warnings
    return parse_depth_mm(output)


def simulate_depth_mm(plant: str) -> float:
    run_program("run", "city.toml", "--policy=passive", f"--plant={plant}", "--out=run", "--force")
    return float(json.loads(Path("run/summary.json").read_text())["water"]["inflow_ml"]) / 1e8


@pytest.mark.parametrize("rows, expected_mm", [
    ([(0, 10), (5, 20), (10, 30), (15, 40), (45, 0)], 8.33),
    ([(0, 10), (5, 20), (10, 30), (15, 40), (45, 12), (50, 24), (55, 12), (65, 0)], 12.33),
    ([(60, 12), (67, 12), (69, 12), (80, 12), (115, 12), (120, 0)], 4.4),
    ([(60, 6), (63, 24), (64, 12), (71, 3), (76, 9), (2000, 6), (2002, 0)], 2.9),
    ([*((60 * hour, 0) for hour in range(9)), (490, 12), (497, 12), (499, 12), (540, 0), (600, 0)], 2.4)],
    ids=["final_gap", "one_pair", "tips", "rates_at_events", "tips_between_hourly_zeros"])
def test_an_ambiguous_hold_is_refused_until_the_scenario_settles_it(rows: list[tuple[int, int]],
                                                                    expected_mm: float) -> None:
    write_rain_csv(rows)
    assert "set rain_hold_s" in read_refusal()
    write_rain_csv(rows, "rain_hold_s = 300")
    assert read_depth_mm() == pytest.approx(expected_mm, abs=0.01)


@pytest.mark.parametrize("rows, expected_mm", [
    ([(0, 0), (60, 8), (120, 60), (300, 0)], 188),
    ([(0, 4), (600, 60), (615, 100), (627, 0)], 75),
    ([(0, 2), (2880, 0)], 96),
    ([(0, 0), (10, 200), (13, 0)], 10),
    ([(0, 240), (1, 540), (2, 300), (3, 0)], 18),
    ([(minute + offset, value) for minute in range(0, 600, 50)
      for offset, value in [(0, 12), (5, 24), (10, 12), (15, 6), (25, 0)]], 60)],
    ids=["blocks", "long_first_block", "steady", "burst", "tropical_peak", "merged_rows"])
def test_ordinary_rain_needs_no_key(rows: list[tuple[int, int]], expected_mm: float) -> None:
    write_rain_csv(rows)
    assert read_depth_mm() == pytest.approx(expected_mm, abs=0.01)


def test_the_depths_of_tips_add_up_however_close_they_are() -> None:
    tips = [(60, 0.01), (60, 0.01), (60.1, 0.01), (75, 0.01), (2000, 0.01)]
    write_rain_csv(tips, 'rain_unit = "in"')
    assert "rain_hold_s" in read_refusal()
    write_rain_csv(tips, 'rain_unit = "in"\nrain_hold_s = 60')
    assert read_depth_mm() == 1.27


def test_small_gaps_that_hold_most_of_the_rain_are_refused() -> None:
    write_rain_csv([*((minute, 0.1) for minute in (0, 1, 3, 8, 9, 15, 27)), (28, 0)])
    assert "log of tips" in read_refusal()


@pytest.mark.parametrize("tip_mm, expected_mm", [(0.2, 4.8), (0.1, 2.4)])
def test_regular_depths_of_a_bucket_are_no_intensities(tip_mm: float, expected_mm: float) -> None:
    rows = [*((5 * index, f"{tip_mm * (1 + index % 3):.1f}") for index in range(12)), (60, "0")]
    write_rain_csv(rows)
    assert "set rain_unit" in read_refusal()
    write_rain_csv(rows, 'rain_unit = "mm"\nrain_hold_s = 300')
    assert read_depth_mm() == expected_mm


def test_a_cumulative_column_is_no_intensity() -> None:
    write_rain_csv([(60 * hour, hour // 3) for hour in range(73)])
    assert "cumulative" in read_refusal()


@pytest.mark.parametrize("flag", ["", "NaN", "-9999", "999.9", "6999", "1198.8", "2539.75", "119988", "99.9"])
def test_a_flag_in_rain_csv_is_refused_only_within_the_run(flag: str) -> None:
    rows = [(0, 12), (5, 0), (600, flag), (605, 0)]
    write_rain_csv(rows)
    assert re.search(r"rain.csv:4: RG1 at 2024-06-01T10:00:00 .*missing_rain", read_refusal())
    write_rain_csv(rows, DRY)
    assert read_depth_mm("0.08333 h of the run lack data") == 1
    write_rain_csv(rows, "duration_h = 9")
    assert read_depth_mm() == 1


def test_a_scenario_can_state_that_a_suspect_value_is_rain() -> None:
    write_rain_csv([(0, 99.9), (60, 0)], 'missing_rain = "none"')
    assert read_depth_mm() == 99.9


@pytest.mark.parametrize("gauge, flag", [
    ("VOLUME 0:05 1 FILE rain.dat A IN", "9.99"), ("VOLUME 1:00 1 FILE rain.dat A IN", "9.99"),
    ("VOLUME 1:00 1 FILE rain.dat A IN", "39.37"), ("INTENSITY 1:00 1 FILE rain.dat A IN", "99"),
    ("VOLUME 0:05 1 FILE rain.dat A MM", "99"), ("VOLUME 24:00 1 FILE rain.dat A MM", "2539.7"),
    ("VOLUME 0:05 1 FILE rain.dat A MM", "M"), ("CUMULATIVE 0:05 1 FILE rain.dat A MM", "9999"),
    ("CUMULATIVE 0:05 1 FILE rain.dat A MM", "-1")])
def test_a_flag_in_a_rain_file_is_refused_in_any_unit(gauge: str, flag: str) -> None:
    text = f"A 2024 6 1 0 0 0.1\nA 2024 6 2 0 0 {flag}\nA 2024 6 3 0 0 0.2\n"
    write_rain_file(text, gauge)
    assert re.search(r"rain.dat:2: its reading at 2024-06-02T00:00:00 .*missing_rain", read_refusal())
    write_rain_file(text, gauge, DRY)
    assert read_depth_mm("count as dry") == pytest.approx(
        (0.2 if "CUMULATIVE" in gauge else 0.3) * (25.4 if gauge.endswith("IN") else 1))


@needs_swmm
def test_a_flag_in_a_time_series_that_counts_as_dry_does_not_fall_on_swmm() -> None:
    write_scenario(MODEL.replace("TS 0:00 0", "TS 0:00 60\nTS 0:05 9999"), DRY)
    assert simulate_depth_mm("swmm") == pytest.approx(5, rel=0.02)


def test_depths_that_are_closer_than_the_interval_of_their_gauge_are_refused() -> None:
    write_rain_file("".join(f"A 2024 6 1 0 {minute} 0.2\n" for minute in range(10)))
    assert "the gauge's interval is 300 s" in read_refusal()


@pytest.mark.parametrize("rows", [[(0, 0), ("1,440", 12), ("1,500", 0)],
                                  [(0, 0), ("1.440", 12), ("1.500", 0)],
                                  [(0, "0.5"), (5, "9,999"), (10, 0)], [(0, "1.000,5"), (5, 0)],
                                  [(0, "1 000"), (5, 0)]])
def test_a_thousands_separator_is_refused(rows: list[tuple[object, object]]) -> None:
    write_rain_csv(rows, separator=";")
    assert "thousands separator" in read_refusal()


def test_three_decimals_are_no_thousands() -> None:
    write_rain_csv([("0,000", "1,250"), ("120,000", "0,000")], separator=";")
    assert read_depth_mm() == 2.5


def list_hourly_rows(days: Iterable[int]) -> list[tuple[int, int]]:
    """1 mm falls on every other day."""
    return [(MINUTES_PER_DAY * day + 60 * hour, int(hour == 0 and day % 2 == 0))
            for day in days for hour in range(24)]


@pytest.mark.parametrize("rows, duration_d, cause, expected_mm", [
    (list_hourly_rows(range(10)), 20, "the record covers", 5),
    (list_hourly_rows(range(10, 20)), 20, "the record covers", 5),
    (list_hourly_rows([0, 1, 2, 7, 8, 9]), 10, "lists dry weather, but has no row", 3),
    ([(MINUTES_PER_DAY * day + minute, int(minute == 0)) for day in range(30) for minute in (0, 60)], 365,
     "the record covers", 30)], ids=["end", "start", "outage", "without_dry_rows"])
def test_a_period_that_a_record_does_not_cover_is_refused(rows: list[tuple[int, int]], duration_d: int,
                                                          cause: str, expected_mm: float) -> None:
    write_rain_csv(rows, f"duration_h = {24 * duration_d}")
    assert re.search(f"{cause}.*missing_rain", read_refusal())
    write_rain_csv(rows, f"duration_h = {24 * duration_d}\n{DRY}")
    assert read_depth_mm(cause) == expected_mm


@pytest.mark.parametrize("unit", ["mm", "in", "mm/h"])
def test_an_outage_is_refused_whatever_the_unit_and_the_hold(unit: str) -> None:
    keys = f'duration_h = 240\nrain_unit = "{unit}"\nrain_hold_s = 3600\n'
    write_rain_csv(list_hourly_rows([0, 1, 2, 7, 8, 9]), keys)
    assert "lists dry weather, but has no row in the 4.042 days" in read_refusal()
    write_rain_csv(list_hourly_rows(range(10)), keys)
    assert read_depth_mm() == (127 if unit == "in" else 5)


def test_the_warning_covers_every_outage_and_the_early_end() -> None:
    write_rain_csv(list_hourly_rows([0, 1, 2, 4, 5, 9]), f"duration_h = 960\n{DRY}")
    assert re.search("in the 1.042 days .* its 2 such gaps cover 4.083 days .* covers .* to 2024-06-10T23",
                     run_program("check", "city.toml"))


@pytest.mark.parametrize("dry_days, is_refused", [
    (range(100, 150), True), (range(100, 120), False), ([*range(100, 190), *range(465, 550)], False)],
    ids=["outage", "drought", "dry_seasons"])
def test_an_outage_in_a_log_of_tips_is_refused(dry_days: list[int], is_refused: bool) -> None:
    rows = [(MINUTES_PER_DAY * day, 1) for day in range(0, 700, 4) if day not in dry_days]
    keys = 'rain_unit = "mm"\nrain_hold_s = 3600\nduration_h = 16720\n'
    write_rain_csv(rows, keys)
    if is_refused:
        assert "has no row in the 56 days from 2024-09-05" in read_refusal()
        write_rain_csv(rows, keys + 'missing_rain = "none"')
    assert read_depth_mm() == len(rows)


def write_series_model(use: str, values: list[float]) -> None:
    """The series has a point for each hour from 0, and the run lasts 4 h."""
    model = (f"{MODEL}\n[INFLOWS]\nWWTP FLOW LOG\n" if use == "inflow" else
             re.sub(r"^(WWTP\s+\S+\s+)FREE", r"\1TIMESERIES LOG", MODEL, flags=re.MULTILINE))
    points = "".join(f"LOG {hour} {value}\n" for hour, value in enumerate(values))
    write_scenario(f"{model}\n[TIMESERIES]\n{points}", "duration_h = 4")


@pytest.mark.parametrize("use", ["inflow", "stage"])
@pytest.mark.parametrize("values, flag", [
    ([0.1, 0.2, -9999, 0.2, 0.1], -9999), ([0.1, 9999, 9999, 0.2], 9999), ([-0.5, -99.9, 0.3], -99.9),
    ([0, 3000, -999, 0], -999), ([-99, 0.1], -99)])
def test_a_flag_in_an_inflow_or_a_stage_is_refused(use: str, values: list[float], flag: float) -> None:
    write_series_model(use, values)
    assert re.search(rf"model.inp:\d+: time series 'LOG', the {use} of 'WWTP', is {flag} at", read_refusal())


@pytest.mark.parametrize("values", [[0.1, 0.1, 0.2, 0.2, 0.1, -9999], [-9.7, -9.99, -9.8], [0, 0.999, 0]],
                         ids=["after_the_run", "below_the_datum", "small"])
def test_a_reading_with_the_digits_of_a_flag_is_accepted(values: list[float]) -> None:
    write_series_model("stage", values)
    run_program("check", "city.toml")


@pytest.mark.parametrize("title", ["rain_gage", "raingauge", "pluviometer"])
def test_a_misspelt_column_of_rain_gauges_is_refused(title: str) -> None:
    write_scenario(MODEL, "")
    run_program("check", "city.toml", "--write-sites", "sites.csv")
    Path("city.toml").write_text(Path("city.toml").read_text().replace("[storm]", 'sites = "sites.csv"'))
    Path("sites.csv").write_text(Path("sites.csv").read_text().replace("rain_gauge", title))
    assert re.search(f"sites.csv:.*{title}.*column named 'rain_gauge'", read_refusal())


def test_a_rain_file_of_another_year_is_refused() -> None:
    write_rain_file("".join(f"A 2023 {month} {day} 0 0 1\n" for month in (5, 6) for day in range(1, 29)))
    assert "the record covers 2023-05-01T00:00:00 to 2023-06-28T00:00:00" in read_refusal()


def test_a_design_storm_before_the_run_gives_a_warning() -> None:
    write_rain_file("A 2023 6 1 0 0 1\n")
    assert read_depth_mm("the record covers") == 0


def test_an_unknown_format_is_refused() -> None:
    write_rain_file("A,2024,6,1,0,0,1\n")
    assert "with spaces between" in read_refusal()


def format_noaa_table(rows: Iterable[tuple[str, object, str]], element: str = "HPCP") -> str:
    return f"STATION           DATE           {element}     Measurement Flag\n{'-' * 58}\n" + "".join(
        f"COOP:990001       202406{time} {value:<8} {flag:<16}\n" for time, value, flag in rows)


def format_canadian_day(prefix: str, value_count: int) -> str:
    return prefix + "".join(f"{index % 7:06} " for index in range(value_count)) + "\n"


WEATHER_SERVICE_FILES = {
    "tape": "HPD99000100HPCPHI20240600020030300 00020  0400 00011  2500 00031  \n",
    "spaces": "COOPID CD ELEM UN YEAR MO DA TIME HOUR01 F F\n"
              "990001 00 HPCP HI 2024 06 02 0300  00020     0400  00011     2500  00031    \n",
    "station_name": f"990001 {'LINDMERE':<30} 00 QPCP HI 2024 06 02 0315  00020     0345  00011    \n",
    "commas": "990001,00,HPCP,HI,2024,06,02,0300, 00020, , ,0400, 00011, , ,2500, 00031, , \n",
    "table": format_noaa_table([("02 00:00", 20, ""), ("02 03:00", 11, "")]),
    "quarter_hours": format_noaa_table([("02 03:15", "0.20", ""), ("02 03:45", "0.11", "")], "QPCP"),
    "accumulated": format_noaa_table([("02 03:00", "999.99", "a"), ("02 08:00", "0.60", "A")]),
    "aes": format_canadian_day("61000010240602123", 24),
    "hly": format_canadian_day("610000120240602123", 24),
    "fif": format_canadian_day("610000120240602159", 96)}


@needs_swmm
@pytest.mark.parametrize("text", WEATHER_SERVICE_FILES.values(), ids=WEATHER_SERVICE_FILES.keys())
def test_a_weather_service_file_has_the_rain_that_swmm_reads_from_it(text: str) -> None:
    gauge = "VOLUME 1:00 1 FILE rain.dat 990001 IN"
    write_rain_file(text, gauge)
    model = Path("model.inp").read_text()
    Path("save.inp").write_text(f'{model}[FILES]\nSAVE RAINFALL "{Path.cwd()}/rain.rff"\n')
    assert ctypes.CDLL(os.environ["STORMMESH_SWMM_LIBRARY"]).swmm_run(b"save.inp", b"a.rpt", b"a.out") == 0

    def list_depths_mm(files: str) -> list[float]:
        depths_mm = []
        for duration_h in (23.6, 26.4, 27.1, 72):
            write_scenario(model + files, f"duration_h = {duration_h}")
            depths_mm.append(parse_depth_mm(run_program("check", "city.toml")))
        return depths_mm

    depths_mm = list_depths_mm("")
    assert depths_mm[-1] > 5
    assert depths_mm == pytest.approx(list_depths_mm("[FILES]\nUSE RAINFALL rain.rff\n"), abs=0.011)


@pytest.mark.parametrize("gauge_unit, depths_mm", [("MM", [5.08]), ("IN", [0.25, 0.51, 2.54, 1.27, 0.51])])
def test_the_unit_of_a_metric_noaa_file_must_be_stated(gauge_unit: str, depths_mm: list[float]) -> None:
    text = format_noaa_table((f"01 0{hour}:00", depth, "") for hour, depth in enumerate(depths_mm, 1))
    gauge = f"VOLUME 1:00 1 FILE rain.dat 990001 {gauge_unit}"
    write_rain_file(text, gauge)
    assert "set rain_unit" in read_refusal()
    write_rain_file(text, gauge, 'rain_unit = "mm"')
    assert read_depth_mm() == 5.08


def test_a_missing_period_of_a_noaa_file_counts_if_it_began_before_the_run() -> None:
    text = format_noaa_table([("01 01:00", "999.99", "["), ("09 00:00", "999.99", "]")])
    write_rain_file(text.replace("20240601", "20240520"), "VOLUME 1:00 1 FILE rain.dat 990001 IN")
    assert "72 h of the run lack data" in read_refusal()


@needs_swmm
def test_swmm_gets_the_first_row_of_a_file_with_a_byte_order_mark() -> None:
    write_rain_file("\ufeffA 2024 6 1 0 0 3\r\nA 2024 6 1 0 5 2")
    assert simulate_depth_mm("swmm") == pytest.approx(5, rel=0.02)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="README.md, Known issues")
def test_a_converted_flag_is_not_read_as_a_day_of_rain() -> None:
    """39.37 in is the flag 999.9 mm."""
    write_rain_csv([(0, 0.1), (MINUTES_PER_DAY, 39.37), (2 * MINUTES_PER_DAY, 0.2)],
                   'duration_h = 72\nrain_unit = "in"\nrain_hold_s = 86400\n')
    result = subprocess.run([os.environ["STORMMESH_PROGRAM"], "check", "city.toml"], capture_output=True,
                            text=True)
    if result.returncode == 0 and "warning" not in result.stderr:
        pytest.fail(f"{parse_depth_mm(result.stdout)} mm are taken for rain")


@needs_swmm
@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="README.md, Known issues")
def test_p3_holds_on_swmm() -> None:
    write_scenario(MODEL, "")
    simulate_depth_mm("swmm")
    verdict = json.loads(Path("run/summary.json").read_text())["promises"]["P3"]["verdict"]
    if verdict != "held":
        pytest.fail(f"the verdict is {verdict}")
