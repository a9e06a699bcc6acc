"""Generates small towns whose state outlasts a dry spell, and their rain, from a seed."""
import random
from collections.abc import Callable
from pathlib import Path

DURATION_H = 720
TRUNK = """[OPTIONS]
FLOW_UNITS CMS
FLOW_ROUTING DYNWAVE
START_DATE 12/15/2026
END_DATE 12/16/2026
RULE_STEP {rule_step}
[RAINGAGES]
GAUGE INTENSITY 0:05 1 TIMESERIES DRY
[TIMESERIES]
DRY 0:00 0
AIR 0:00 -5 {thaw_h}:00 -3 {thaw_h}:30 6 {duration_h}:00 6
[TEMPERATURE]
TIMESERIES AIR
SNOWMELT 1 0.5 0.6 0 50 0
[SNOWPACKS]
PACK IMPERVIOUS 0.1 0.1 0 0.1 0 0 0
PACK PERVIOUS 0.1 0.1 0 0.1 0 0 0
[EVAPORATION]
CONSTANT 2
[JUNCTIONS]
TRUNK 8 4
[STORAGE]
CHAMBER 7 3 0 FUNCTIONAL 0 0 40
[OUTFALLS]
PLANT 6 FREE
RIVER 6 FREE
[CONDUITS]
SEWER TRUNK CHAMBER 300 0.013 0 0
[ORIFICES]
THROTTLE CHAMBER PLANT SIDE 0 0.65
[WEIRS]
WEIR CHAMBER RIVER TRANSVERSE 1.2 1.8
[XSECTIONS]
SEWER CIRCULAR 0.8 0 0 0
THROTTLE CIRCULAR {throttle_m:.2f} 0 0 0
WEIR RECT_OPEN 1 5 0 0
[DWF]
TRUNK FLOW 0.01
"""
BRANCH = """[SUBCATCHMENTS]
S{index} GAUGE T{index} {land_ha:.2f} {impervious_percent} 300 1 0 {snow_pack}
[SUBAREAS]
S{index} 0.012 0.1 1 2 25 OUTLET
[INFILTRATION]
S{index} 30 3 4 7 0
[STORAGE]
T{index} 12 4 0 FUNCTIONAL 0 0 {tank_m2:.0f} 0 {losses}
[OUTFALLS]
CSO{index} 11 FREE
[WEIRS]
W{index} T{index} CSO{index} TRANSVERSE 3 1.8
[XSECTIONS]
W{index} RECT_OPEN 1 3 0 0
"""


def make_gate(index: int, diameter_m: float) -> str:
    return (f"[ORIFICES]\nG{index} T{index} TRUNK SIDE 0 0.65\n"
            f"[XSECTIONS]\nG{index} CIRCULAR {diameter_m:.3f} 0 0 0\n")


def make_pump(index: int, depths: str, flow_m3s: float) -> str:
    return (f"[PUMPS]\nP{index} T{index} TRUNK C{index} OFF {depths}\n"
            f"[CURVES]\nC{index} PUMP2 5 {flow_m3s:.4f}\n")


def make_slow_outlet(generator: random.Random, index: int) -> str:
    coefficient = 10 ** generator.uniform(-4.3, -2.3)
    return f"[OUTLETS]\nO{index} T{index} TRUNK 0 FUNCTIONAL/DEPTH {coefficient:.6f} 0.5 NO\n"


def make_detention_pump(generator: random.Random, index: int) -> str:
    return make_pump(index, f"{generator.uniform(2, 2.9):.2f} 0.2", generator.uniform(0.002, 0.02))


def make_wet_well(generator: random.Random, index: int) -> str:
    sewage_m3s = generator.uniform(0.0005, 0.008)
    return (make_pump(index, f"{generator.uniform(0.4, 1.2):.2f} 0.2", 3 * sewage_m3s) +
            f"[DWF]\nT{index} FLOW {sewage_m3s:.4f}\n")


def make_ruled_pump(generator: random.Random, index: int) -> str:
    return make_pump(index, "0 0", generator.uniform(0.001, 0.01)) + (
        f"[CONTROLS]\nRULE START{index}\nIF NODE T{index} DEPTH > {generator.uniform(1.5, 2.9):.2f}\n"
        f"THEN PUMP P{index} STATUS = ON\n"
        f"RULE STOP{index}\nIF NODE T{index} DEPTH < 0.2\nTHEN PUMP P{index} STATUS = OFF\n")


def make_latching_gate(generator: random.Random, index: int) -> str:
    return make_gate(index, 0.15) + (
        f"[CONTROLS]\nRULE LATCH{index}\nIF NODE T{index} DEPTH > {generator.uniform(0.5, 2):.2f}\n"
        f"THEN ORIFICE G{index} SETTING = {generator.uniform(0.05, 0.6):.2f}\n")


def make_groundwater(generator: random.Random, index: int) -> str:
    """The aquifer's outflow depends on the tank's depth."""
    coefficient = 10 ** generator.uniform(-3.5, -2)
    return make_gate(index, generator.uniform(0.04, 0.1)) + (
        f"[AQUIFERS]\nA{index} 0.45 0.1 0.25 20 10 15 0.3 2 0 10 12.2 0.25\n"
        f"[GROUNDWATER]\nS{index} A{index} T{index} 16 {coefficient:.5f} 1 {coefficient:.5f} 1 0 0 *\n")


def make_inflow_series(generator: random.Random, index: int) -> str:
    points = "".join(f"TRADE{index} {hour} {generator.uniform(0, 0.004):.4f}\n"
                     for hour in range(0, DURATION_H + 1, 40))
    return (make_gate(index, generator.uniform(0.04, 0.1)) +
            f"[INFLOWS]\nT{index} FLOW TRADE{index} FLOW 1 1\n[TIMESERIES]\n{points}")


def make_rdii(generator: random.Random, index: int) -> str:
    return make_gate(index, generator.uniform(0.04, 0.1)) + (
        f"[HYDROGRAPHS]\nH{index} GAUGE\nH{index} ALL LONG 0.1 20 3\n[RDII]\nT{index} H{index} 10\n")


DRAINS: list[Callable[[random.Random, int], str]] = [
    make_slow_outlet, make_detention_pump, make_wet_well, make_ruled_pump, make_latching_gate,
    make_groundwater, make_inflow_series, make_rdii]


def make_branch(generator: random.Random, index: int) -> str:
    tank_m2 = 10 ** generator.uniform(1, 2.7)
    soil = f"{generator.uniform(50, 250):.0f} {generator.uniform(0.5, 6):.1f} 0.3"
    return BRANCH.format(index=index, tank_m2=tank_m2, land_ha=tank_m2 * generator.uniform(0.015, 0.05),
                         impervious_percent=generator.randint(40, 90),
                         snow_pack="PACK" if generator.random() < 0.2 else "",
                         losses=f"1 {soil}" if generator.random() < 0.3 else "0")


def format_rain(generator: random.Random) -> str:
    rows = ["minute,GAUGE"]
    start_h = generator.randint(2, 40)
    while start_h < DURATION_H - 30:
        end_h = start_h + generator.randint(1, 4)
        rows += [f"{60 * start_h},{generator.uniform(1, 9):.2f}", f"{60 * end_h},0"]
        start_h = end_h + generator.randint(14, 120)
    return "\n".join(rows) + "\n"


def write_town(directory: Path, seed: int, has_control: bool = False) -> Path:
    """Returns the scenario of a trunk sewer with one gated tank, and two to four tanks with slow features."""
    generator = random.Random(seed)
    model = TRUNK.format(rule_step=generator.choice(["00:00:00", "00:07:00"]), duration_h=DURATION_H,
                         thaw_h=generator.randint(100, 500), throttle_m=generator.uniform(0.15, 0.3))
    model += make_branch(generator, 0) + make_gate(0, 0.25)
    for index in range(1, generator.randint(3, 5)):
        model += make_branch(generator, index) + generator.choice(DRAINS)(generator, index)
    (directory / "city.inp").write_text(model)
    (directory / "sites.csv").write_text(
        f"node,actuators,max_depth_m\nT0,{'G0' if has_control else ''},2.9\nCHAMBER,,\n")
    (directory / "rain.csv").write_text(format_rain(generator))
    (directory / "city.toml").write_text(
        '[network]\nmodel = "city.inp"\nsites = "sites.csv"\ntreatment = ["PLANT"]\n[storm]\n'
        f'rain = "rain.csv"\nduration_h = {DURATION_H}\nwarmup_h = 12\nrain_hold_s = 14400\n'
        'missing_rain = "none"\n')
    return directory / "city.toml"
