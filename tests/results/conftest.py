"""Helpers for the tests of result files and output directories."""
import csv
import json
import os
import subprocess

import pytest

PROGRAM = os.environ["STORMMESH_PROGRAM"]
needs_swmm = pytest.mark.skipif("STORMMESH_SWMM_LIBRARY" not in os.environ,
                                reason="EPA SWMM is not installed")

# TANK takes the runoff of 2 ha through SEWER, drains through GATE, and overflows at 3 m.
MODEL = """[OPTIONS]
FLOW_UNITS CMS
FLOW_ROUTING DYNWAVE
START_DATE 12/01/2026
END_DATE 12/01/2026
END_TIME 03:00
ROUTING_STEP 2
WET_STEP 00:01:00
[RAINGAGES]
GAUGE INTENSITY 0:05 1 TIMESERIES DRY
[TIMESERIES]
DRY 0:00 0
[SUBCATCHMENTS]
ROOFS GAUGE HEAD 2 100 200 1 0
[SUBAREAS]
ROOFS 0.012 0.1 0 0 100 OUTLET
[INFILTRATION]
ROOFS 60 10 4 7 0
[JUNCTIONS]
HEAD 14 4
JOIN 9 6
[OUTFALLS]
PLANT 8 FREE
RIVER 10 FREE
[STORAGE]
TANK 10 5 0 FUNCTIONAL 0 0 20 0 0
[CONDUITS]
SEWER HEAD TANK 200 0.013 0 3.2
MAIN JOIN PLANT 200 0.013 0 0
[ORIFICES]
GATE TANK JOIN SIDE 0 0.65
[WEIRS]
SPILLWAY TANK RIVER TRANSVERSE 3 1.84
[XSECTIONS]
SEWER CIRCULAR 1 0 0 0
MAIN CIRCULAR 0.8 0 0 0
GATE RECT_CLOSED 0.2 0.2 0 0
SPILLWAY RECT_OPEN 1 3 0 0
[DWF]
HEAD FLOW 0.02
[COORDINATES]
HEAD 500000 6100400
TANK 500000 6100200
JOIN 500010 6100200
RIVER 499950 6100200
PLANT 500010 6100000
[VERTICES]
MAIN 500050 6100100
"""


def run_program(*arguments, status=0):
    result = subprocess.run([PROGRAM, *map(str, arguments)], capture_output=True, text=True)
    assert result.returncode == status, result.stdout + result.stderr
    return result


def read_rows(path):
    with open(path, newline="") as file:
        return list(csv.DictReader(file))


def read_summary(directory):
    return json.loads((directory / "summary.json").read_text())


@pytest.fixture
def scenario(tmp_path):
    """A scenario of 3 hours, whose rain file has a year of showers, 3 days and 7 minutes apart."""
    directory = tmp_path / "city"
    directory.mkdir()
    (directory / "city.inp").write_text(MODEL)
    (directory /
     "sites.csv").write_text("node,actuators,max_depth_m,gateway\nTANK,GATE,2.9,true\nJOIN,,4,true\n")
    showers = "".join(f"{minute},60\n{minute + 20},0\n" for minute in range(10, 525600, 3 * 1440 + 7))
    (directory / "rain.csv").write_text("minute,GAUGE\n0,0\n" + showers)
    (directory / "storm.toml").write_text(
        '[network]\nmodel = "city.inp"\nsites = "sites.csv"\ntreatment = ["PLANT"]\n'
        '[storm]\nrain = "rain.csv"\n'
    )
    return directory / "storm.toml"
