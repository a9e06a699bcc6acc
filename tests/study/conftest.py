"""A tank above a throttled overflow, through weeks of showers."""
import csv
import json
import os
import subprocess
import time
from pathlib import Path

PROGRAM = os.environ["STORMMESH_PROGRAM"]

# Half of the land is pervious and takes a week to dry, so a shower's runoff depends on those before it.
MODEL = """[OPTIONS]
FLOW_UNITS CMS
FLOW_ROUTING DYNWAVE
START_DATE 12/25/2026
END_DATE 12/26/2026
[RAINGAGES]
GAUGE INTENSITY 0:05 1 TIMESERIES DRY
[TIMESERIES]
DRY 0:00 0
[SUBCATCHMENTS]
LAND GAUGE TANK 4 50 300 1 0
[SUBAREAS]
LAND 0.012 0.1 1 2 25 OUTLET
[INFILTRATION]
LAND 30 1 4 7 0
[STORAGE]
TANK 10 4 0 FUNCTIONAL 0 0 150
CHAMBER 7 2.5 0 FUNCTIONAL 0 0 10
[OUTFALLS]
PLANT 6 FREE
BROOK 9 FREE
RIVER 6 FREE
[ORIFICES]
GATE TANK CHAMBER SIDE 0 0.65
THROTTLE CHAMBER PLANT SIDE 0 0.65
[WEIRS]
TANK_WEIR TANK BROOK TRANSVERSE 2.5 1.8
CHAMBER_WEIR CHAMBER RIVER TRANSVERSE 0.6 1.8
[XSECTIONS]
GATE CIRCULAR 0.25 0 0 0
THROTTLE CIRCULAR 0.15 0 0 0
TANK_WEIR RECT_OPEN 1 3 0 0
CHAMBER_WEIR RECT_OPEN 1 5 0 0
[DWF]
TANK FLOW 0.002
"""
# The hour and the mm/h of each shower, which lasts an hour. Those at 160 h and 180 h are in one 12/24
# sequence, with a cut and a new year between them.
SHOWERS = [(4, 10), (24, 14), (44, 25), (47, 8), (100, 1), (125, 12), (160, 20), (180, 9), (230, 35),
           (262, 11)]
DURATION_H = 300
SHORT_SEGMENTS = ["--segment-h", 12]


def write_scenario(directory, model=MODEL, showers=SHOWERS, step_minutes=5, tables="", duration_h=DURATION_H):
    (directory / "city.inp").write_text(model)
    (directory / "sites.csv").write_text("node,actuators,max_depth_m\nTANK,GATE,2.4\nCHAMBER,,\n")
    rows = [f"{60 * hour + minute},{mm_per_h * (minute < 60) * (1 + minute % 10 / 100)}\n"
            for hour, mm_per_h in showers for minute in range(0, 61, step_minutes)]
    (directory / "rain.csv").write_text("minute,GAUGE\n0,0\n" + "".join(rows))
    (directory / "city.toml").write_text(
        '[network]\nmodel = "city.inp"\nsites = "sites.csv"\ntreatment = ["PLANT"]\n[storm]\n'
        f'rain = "rain.csv"\nduration_h = {duration_h}\nmissing_rain = "none"\n{tables}')
    return directory / "city.toml"


def make_command(*arguments):
    return [PROGRAM, *map(str, arguments)]


def run_program(*arguments, expected_status=0):
    result = subprocess.run(make_command(*arguments), capture_output=True, text=True)
    assert result.returncode == expected_status, result.stdout + result.stderr
    return result.stdout + result.stderr


def run_study(scenario, directory, *options):
    run_program("study", scenario, "--out", directory, "--jobs", 2, *SHORT_SEGMENTS, *options)
    return json.loads((directory / "study.json").read_text())


def run_unbroken(scenario, directory, policy, seed=1):
    run_program("run", scenario, "--out", directory, "--policy", policy, "--threads", 1, "--seed", seed)
    return json.loads((directory / "summary.json").read_text())


def wait_until(condition):
    deadline_s = time.monotonic() + 300
    while not (result := condition()):
        assert time.monotonic() < deadline_s
        time.sleep(0.002)
    return result


def read_rows(path):
    with open(path, newline="") as file:
        return list(csv.DictReader(file))


def read_outputs(directory):
    return [Path(directory, name).read_bytes() for name in ("annual.csv", "study.json", "study.html")]
