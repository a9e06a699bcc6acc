"""Makes the build's Python package importable, here and in child processes, and provides a small city."""
import os
import sys
from pathlib import Path

import pytest

PROGRAM = os.environ["STORMMESH_PROGRAM"]
PACKAGE_DIRECTORY = Path(PROGRAM).parents[1] / "python"
sys.path.insert(0, str(PACKAGE_DIRECTORY))
os.environ["PYTHONPATH"] = f"{PACKAGE_DIRECTORY}:{Path(__file__).parent / 'loopback_only'}"

# Two wide branches, A and B, and a narrow one, C, meet at REGULATOR, which spills above 1 m.
MODEL = """[OPTIONS]
FLOW_UNITS CMS
FLOW_ROUTING DYNWAVE
START_DATE 05/01/2026
END_DATE 05/01/2026
END_TIME 06:00
[RAINGAGES]
GAUGE INTENSITY 0:05 1 TIMESERIES DRY
[TIMESERIES]
DRY 0:00 0
[STORAGE]
REGULATOR 10 5 0 FUNCTIONAL 0 0 30
[JUNCTIONS]
INLET 8 6
[OUTFALLS]
PLANT 7 FREE
RIVER 9 FREE
[CONDUITS]
MAIN INLET PLANT 200 0.013 0 0
[ORIFICES]
THROTTLE REGULATOR INLET SIDE 0 0.65
[WEIRS]
SPILLWAY REGULATOR RIVER TRANSVERSE 1 1.84
[XSECTIONS]
MAIN CIRCULAR 0.8 0 0 0
THROTTLE RECT_CLOSED 0.25 0.25 0 0
SPILLWAY RECT_OPEN 1 3 0 0
""" + "".join(f"""[JUNCTIONS]
{name}2 12.4 5
{name}1 12 5
[CONDUITS]
{name}-upper {name}2 {name}1 400 0.013 0 0
{name}-lower {name}1 REGULATOR 100 0.013 0 1.4
[XSECTIONS]
{name}-upper CIRCULAR {diameter_m} 0 0 0
{name}-lower CIRCULAR 0.5 0 0 0
[SUBCATCHMENTS]
S{name} GAUGE {name}2 {area_ha} 100 300 1 0
[SUBAREAS]
S{name} 0.012 0.1 0 0 100 OUTLET
[INFILTRATION]
S{name} 60 10 4 7 0
[DWF]
{name}2 FLOW 0.005
""" for name, diameter_m, area_ha in (("A", 1.8, 4), ("B", 1.6, 4), ("C", 0.2, 0.05)))


@pytest.fixture(scope="module")
def scenario(tmp_path_factory):
    """A scenario of 6 hours, whose rain file has a heavier shower on each of 4 days."""
    directory = tmp_path_factory.mktemp("city")
    (directory / "city.inp").write_text(MODEL)
    (directory / "rain.csv").write_text("minute,GAUGE\n0,0\n" + "".join(
        f"{1440 * day + 60},{16 + day}\n{1440 * day + 120},0\n" for day in range(4)))
    (directory / "storm.toml").write_text(
        '[network]\nmodel = "city.inp"\ntreatment = ["PLANT"]\n[storm]\nrain = "rain.csv"\n'
        "[limits.THROTTLE]\ngate_stroke_s = 100\n")
    return directory / "storm.toml"
