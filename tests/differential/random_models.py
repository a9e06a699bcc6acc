"""Seeded valid models, in each of which one feature decides a volume."""
import random
from collections.abc import Callable, Sequence

ChoiceFunction = Callable[[Sequence[object]], object]

SECTIONS = ["CIRCULAR 0.5 0 0 0", "CIRCULAR 0.3 0 0 0 2", "EGG 0.6 0 0 0", "RECT_CLOSED 0.4 0.5 0 0",
            "FORCE_MAIN 0.5 {roughness} 0 0", "RECT_OPEN 0.5 0.4 0 0", "TRAPEZOIDAL 0.4 0.2 1 1"]


def generate_conduit_model(seed: int) -> str:
    """One overloaded conduit decides how much floods."""
    choose = random.Random(seed).choice
    equation, roughness = choose([("H-W", 120), ("D-W", 0.01), ("D-W", 1.5)])
    length_m = choose([20, 70, 200, 800])
    invert_m = 10 + choose([-2, -0.3, 0, 0.2, 1, 3])
    # The conduit ends at a manhole, a tank or an outfall.
    sewer = ("[OUTFALLS]\nOUT 9.7 FREE\n[CONDUITS]\nC2 END OUT 100 0.013 0 0\n"
             "[XSECTIONS]\nC2 CIRCULAR 1.2 0 0 0")
    end = choose([f"[JUNCTIONS]\nEND 10 4\n{sewer}", f"[STORAGE]\nEND 10 4 0 FUNCTIONAL 0 0 50\n{sewer}",
                  "[OUTFALLS]\nEND 10 FREE", "[OUTFALLS]\nEND 10 NORMAL",
                  "[OUTFALLS]\nEND 10 FIXED 10.8 YES"])
    start = choose([f"[JUNCTIONS]\nSTART {invert_m} 3", f"[JUNCTIONS]\nSTART {invert_m} 0.8",
                    f"[STORAGE]\nSTART {invert_m} 3 0 FUNCTIONAL 0 0 15"])
    return f"""[OPTIONS]
FLOW_UNITS CMS
END_TIME 03:00
ROUTING_STEP 1
INERTIAL_DAMPING {choose(["NONE", "PARTIAL", "FULL"])}
NORMAL_FLOW_LIMITED {choose(["SLOPE", "FROUDE", "BOTH"])}
SURCHARGE_METHOD {choose(["EXTRAN", "EXTRAN", "SLOT"])}
FORCE_MAIN_EQUATION {equation}
{start}
{end}
[CONDUITS]
C1 START END {length_m} {choose([0.01, 0.015])} 0 {choose([0, 0, 0.5])}
[XSECTIONS]
C1 {choose(SECTIONS).format(roughness=roughness)}
[LOSSES]
C1 {choose([0, 0, 0.5, 10])} {choose([0, 0, 1, 30])} {choose([0, 0, 2])}
[DWF]
START FLOW {choose([0.2, 0.5, 1])}
"""


def generate_catchment(choose: ChoiceFunction, impervious_percent: int, duration_h: int = 36) -> str:
    infiltration = choose(["50 5 4 2 0 HORTON", "30 2 2 2 0 MODIFIED_HORTON", "100 4 0.25 GREEN_AMPT",
                           "100 4 0.25 MODIFIED_GREEN_AMPT", "80 0 2 CURVE_NUMBER"])
    return f"""[OPTIONS]
FLOW_UNITS CMS
START_DATE 03/31/2021
END_DATE 03/31/2021
START_TIME 12
END_TIME {12 + duration_h}
WET_STEP 0:01
DRY_STEP 0:01
[RAINGAGES]
G INTENSITY 1:00 {choose([1, 1.3])} TIMESERIES RAIN
[TIMESERIES]
; SWMM adjusts a reading by the month of the one before, and the first two not at all.
RAIN 0 0.01 1 0.01 2 4.5 3 25 4 7 21 0.01 22 3 23 12 24 8 25 0
[EVAPORATION]
CONSTANT {choose([0, 5])}
[SUBCATCHMENTS]
S G J 4 {impervious_percent} 200 1 0
[SUBAREAS]
S 0.015 0.2 1 4 25 {choose(["OUTLET", "PERVIOUS 40", "IMPERVIOUS 70"])}
[INFILTRATION]
S {infiltration}
[JUNCTIONS]
J 10 4
[OUTFALLS]
OUT 9 FREE
[CONDUITS]
C J OUT 200 0.013 0 0
[XSECTIONS]
C CIRCULAR 2 0 0 0
"""


def choose_units(choose: ChoiceFunction, model: str) -> str:
    """The same numbers in US units are a catchment with 25 times the rain."""
    us_model = model.replace("CMS", "CFS").replace("CIRCULAR 2", "CIRCULAR 9")
    return str(choose([model, us_model]))


def generate_adjusted_model(seed: int) -> str:
    choose = random.Random(seed).choice

    def format_months(values: Sequence[float]) -> str:
        return " ".join(str(choose(values)) for _ in range(12))

    return choose_units(choose, generate_catchment(choose, choose([0, 30])) + f"""[ADJUSTMENTS]
RAINFALL {format_months([0.7, 1, 1.5])}
EVAPORATION {format_months([0, 8])}
CONDUCTIVITY {format_months([0.5, 1, 1.4])}
{choose(["N-PERV", "DSTORE", "INFIL"])} S MONTHS
[PATTERNS]
MONTHS MONTHLY {format_months([0.3, 1, 1.5])}
""")


def generate_rdii_model(seed: int) -> str:
    choose = random.Random(seed).choice
    rows = [f"U {month} {term} {choose([0, 0.1, 0.3])} {choose([0.2, 1.5, 8])} {choose([0, 1, 4])} "
            f"{choose(['', '10 20 0', '30 5 25'])}"
            for month in ("ALL", choose(["MAR", "APR"])) for term in ("SHORT", "MEDIUM", "LONG")]
    sections = "\n".join(["[HYDROGRAPHS]", "U G", *rows, "[RDII]", "J U 30"])
    return choose_units(choose, generate_catchment(choose, 5) + sections)


def generate_lid_model(seed: int) -> str:
    choose = random.Random(seed).choice
    surface = f"SURFACE {choose([10, 150])} {choose([0, 0.2])} {choose([0.02, 0.2])} 1 3"
    soil = f"SOIL {choose([100, 500])} 0.5 0.2 0.1 {choose([10, 100])} 10 80"
    storage = f"STORAGE {choose([100, 600])} 0.75 {choose([0, 2, 20])} {choose([0, 20])}"
    drain = f"DRAIN {choose([0, 0.5, 5])} 0.5 {choose([0, 50])} {choose([0, 3])} {choose(['', '80 60'])}"
    pavement = f"PAVEMENT 100 0.15 {choose([0, 0.5])} {choose([30, 2000])} {choose([0, 50])}"
    rows = choose([["BC", surface, soil, storage, drain], ["RG", surface, soil, "STORAGE 0 0.75 5 0"],
                   ["GR", surface, soil, "DRAINMAT 50 0.5 0.1"], ["IT", surface, storage, drain],
                   ["PP", surface, pavement, storage, drain], ["PP", surface, pavement, soil, storage, drain],
                   ["RB", storage, drain], ["VS", surface], ["RD", surface, drain]])
    usage = (f"S L {choose([10, 30, 200])} 200 8 {choose([0, 40])} {choose([50, 100])} {choose([0, 1])} "
             f"* {choose(['*', 'OUT'])} {choose([0, 60])}")
    sections = "\n".join(["[LID_CONTROLS]", *(f"L {row}" for row in rows), "[LID_USAGE]", usage])
    return choose_units(choose, generate_catchment(choose, choose([70, 100])) + sections)


def generate_groundwater_model(seed: int) -> str:
    choose = random.Random(seed).choice
    return choose_units(choose, generate_catchment(choose, choose([0, 10]), duration_h=96) + f"""[AQUIFERS]
A 0.5 0.15 0.3 {choose([2, 20])} 10 {choose([0, 15])} 0.35 {choose([0, 4])} {choose([0, 0.2])} 5 10 0.35
[GROUNDWATER]
S A J {choose([11.2, 14])} 0.01 {choose([1, 2])} {choose([0, 0.01])} 1 {choose([0, 0.0001])} \
{choose([0, 0.2])} {choose(["*", 9.5])} * {choose(["*", 11])} {choose(["*", 0.45])}
[GWF]
{choose(["", "S LATERAL 0.003 * (Hgw - 4.5)^2 * STEP(HGW - 4.5)",
         "S DEEP -0.1 + SQRT(theta / phi) * 2 ^ 0.5"])}
""")


def generate_snow_model(seed: int) -> str:
    choose = random.Random(seed).choice
    is_metric = choose([True, False])

    def convert_temperature(temperature_c: float) -> float:
        return temperature_c if is_metric else 32 + 1.8 * temperature_c

    def format_surface(last_value: float) -> str:
        return f"0.02 {choose([0.03, 0.2])} {convert_temperature(0)} 0.1 {choose([0, 40])} 1 {last_value}"

    temperatures = [f"{hour} {convert_temperature(choose([-8, -2, 3, 9]))}" for hour in range(0, 73, 12)]
    model = generate_catchment(choose, 70, duration_h=72).replace("200 1 0", "200 1 0 P") + f"""[TIMESERIES]
AIR {" ".join(temperatures)}
[TEMPERATURE]
TIMESERIES AIR
WINDSPEED MONTHLY {f"{choose([0, 20])} " * 12}
SNOWMELT {convert_temperature(1)} 0.5 0.6 300 50 0
ADC IMPERVIOUS 0.1 0.35 0.53 0.66 0.75 0.82 0.87 0.92 0.95 0.98
[SNOWPACKS]
P PLOWABLE {format_surface(choose([0, 0.4]))}
P IMPERVIOUS {format_surface(choose([0, 60]))}
P PERVIOUS {format_surface(0)}
P REMOVAL 10 {choose(["0.5 0 0 0 0", "0 0.3 0.3 0.4 0"])}
"""
    return model if is_metric else model.replace("CMS", "CFS").replace("CIRCULAR 2", "CIRCULAR 9")


def generate_divider_model(seed: int) -> str:
    choose = random.Random(seed).choice
    rule = choose(["OVERFLOW", "CUTOFF 0.1", "TABULAR SPLIT", "WEIR 0.05 0.5 1.7"])
    sections = ["CIRCULAR 0.5", "CIRCULAR 1"] + ([] if rule == "OVERFLOW" else ["DUMMY 0"])
    return f"""[OPTIONS]
FLOW_UNITS CMS
FLOW_ROUTING KINWAVE
END_TIME 8:00
[JUNCTIONS]
J 11 2
[DIVIDERS]
D 10 SIDE {rule} {choose([0, 3])}
[OUTFALLS]
OUT 9 FREE
RIVER {choose([6, 9.5])} FREE
[CONDUITS]
IN J D 200 0.013 0 0
MAIN D OUT 200 0.013 0 0
SIDE D RIVER 100 0.013 {choose([0, 0.4])} 0
[XSECTIONS]
IN CIRCULAR {choose([0.6, 1])} 0 0 0
MAIN {choose(sections)} 0 0 0
SIDE {choose(sections)} 0 0 0
[CURVES]
SPLIT DIVERSION 0 0 0.2 0.05 1 0.7
[INFLOWS]
J FLOW STORM
[TIMESERIES]
STORM 0 0 2 {choose([0.4, 1.2])} 6 0
"""


def generate_inlet_model(seed: int) -> str:
    choose = random.Random(seed).choice
    grate = f"{choose([0.6, 1.5])} 0.6 {choose(['P_BAR-50', 'CURVED_VANE', 'RETICULINE', 'GENERIC 0.5 0.8'])}"
    curb = f"{choose([1, 4])} 0.1 {choose(['VERTICAL', 'HORIZONTAL', 'INCLINED'])}"
    design = choose([f"GRATE {grate}", f"CURB {curb}", f"GRATE {grate}\nI CURB {curb}", "SLOTTED 3 0.05",
                     f"DROP_GRATE {grate}", f"DROP_CURB {curb}", "CUSTOM BY_FLOW", "CUSTOM BY_DEPTH"])
    section = "TRAPEZOIDAL 0.5 1 3 3" if design.startswith("DROP") else "STREET ROAD"
    return f"""[OPTIONS]
FLOW_UNITS CMS
END_TIME 4:00
ROUTING_STEP 1
[JUNCTIONS]
S1 {choose([12.5, 15])}
S2 12
M 10 2
[OUTFALLS]
WWTP 9 FREE
RIVER 11 FREE
[CONDUITS]
R1 S1 S2 100 0.016 0 0
R2 S2 RIVER 100 0.016 0 0
C M WWTP 100 0.013 0 0
[STREETS]
ROAD 8 0.3 3 0.016 {choose(["0 0", "0.05 0.6"])} {choose([1, 2])}
[XSECTIONS]
R1 {section}
R2 {section}
C CIRCULAR {choose([0.2, 0.8])} 0 0 0
[INLETS]
I {design}
[INLET_USAGE]
R1 I M {choose([1, 2])} {choose([0, 40])} {choose([0, 0, 0.05])} {choose(["0 0", "0.04 0.6"])} \
{choose(["AUTOMATIC", "ON_GRADE", "ON_SAG"])}
[CURVES]
BY_FLOW DIVERSION 0.02 0.02 0.1 0.05
BY_DEPTH RATING 0 0 0.05 0.03
[INFLOWS]
S1 FLOW STORM
[TIMESERIES]
STORM 0 0 1 {choose([0.2, 0.7])} 3 0
"""


def generate_tank(links: str, rules: str = "") -> str:
    return f"""[OPTIONS]
FLOW_UNITS LPS
START_DATE 06/01/2020
END_DATE 06/01/2020
END_TIME 6:00
ROUTING_STEP 2
WET_STEP 0:01
[RAINGAGES]
G INTENSITY 1:00 1 TIMESERIES RAIN
[SUBCATCHMENTS]
S G J1 3 100 300 1 0
[SUBAREAS]
S 0.015 0.2 1 4 25 OUTLET
[JUNCTIONS]
J1 11 4
J2 9 5
[OUTFALLS]
WWTP 8 FREE
RIVER 9 FREE
[STORAGE]
T 10 4 0 FUNCTIONAL 0 0 400 0 0
[CONDUITS]
C1 J1 T 200 0.013 0 0
C2 J2 WWTP 200 0.013 0 0
[ORIFICES]
GATE T J2 SIDE 0 0.65 NO 0
{links}
C1 CIRCULAR 1 0 0 0
C2 CIRCULAR 0.8 0 0 0
GATE CIRCULAR 0.3 0 0 0
[INFLOWS]
J1 FLOW STORM FLOW 1 1
[TIMESERIES]
STORM 0 0 1 1000 3 0
RAIN 0 10 1 25 2 0
[CURVES]
OPENING CONTROL 0 1 0.1 0.9 1 0.6 3 0.4 30 0.3 900 0
[CONTROLS]
{rules}
"""


def generate_weir_model(seed: int) -> str:
    choose = random.Random(seed).choice
    weir, section = choose([("TRANSVERSE 2 1.8 NO 2", "RECT_OPEN 0.3 0.6 0 0"),
                            ("SIDEFLOW 2 1.8 YES", "RECT_OPEN 2 0.2 0 0"),
                            ("V-NOTCH 1 1.4", "TRIANGULAR 2 0.2 0 0"),
                            ("TRAPEZOIDAL 3 1.8 NO 0 1.4 NO", "TRAPEZOIDAL 0.5 0.2 0.5 0.5"),
                            (f"ROADWAY 2 0.5 NO 0 0 YES {choose([2, 20])} {choose(['PAVED', 'GRAVEL'])}",
                             "RECT_OPEN 2 0.1 0 0")])
    return generate_tank(f"[WEIRS]\nW T RIVER {weir}\n[XSECTIONS]\nW {section}")


def generate_rule_model(seed: int) -> str:
    choose = random.Random(seed).choice
    conditions = ["NODE T DEPTH > 2", "NODE T HEAD < 12.5", "NODE T VOLUME > 500", "NODE J1 INFLOW > 400",
                  "LINK C1 FLOW < 300", "NODE J1 DEPTH < NODE T DEPTH", "CONDUIT C1 TIMEOPEN > 1:30",
                  "CONDUIT C1 TIMECLOSED > 1", "CONDUIT C1 STATUS = OPEN", "SIMULATION TIME >= 2",
                  "SIMULATION CLOCKTIME < 01:15", "SIMULATION DAY = 2", "SIMULATION MONTH <> 6",
                  "SIMULATION DATE > 05/31/2020", "SIMULATION DAYOFYEAR > 03/01", "GAGE G INTENSITY > 15",
                  "GAGE G 2 > 20", "LEVEL > 1", "LOAD > 5", "LINK C1 DEPTH > 0.8"]
    settings = ["0", "0.3", "1", "CURVE OPENING", "CURVE OPENING"]
    lines = ["VARIABLE LEVEL = NODE T DEPTH", "VARIABLE Q = LINK C1 FLOW",
             "EXPRESSION LOAD = 2 * LEVEL - SQRT(Q / 1000)"]
    for name in choose(["A", "AB"]):
        lines += [f"RULE {name}", f"IF {choose(conditions)}"]
        lines += [f"{choose(['AND', 'OR'])} {choose(conditions)}" for _ in range(choose([0, 1, 2]))]
        lines += [f"{keyword} ORIFICE GATE SETTING = {choose(settings)}"
                  for keyword in choose([["THEN"], ["THEN", "ELSE"], ["THEN", "AND", "ELSE"]])]
        lines += [f"PRIORITY {choose([1, 2])}"]
    pid = ["RULE P", "IF NODE T DEPTH <> 2", f"THEN ORIFICE GATE SETTING = PID -0.2 {choose([0, 5])} 0"]
    return generate_tank("[WEIRS]\nW T RIVER TRANSVERSE 3 1.8\n[XSECTIONS]\nW RECT_OPEN 1 3 0 0",
                         "\n".join(lines + choose([[], [], pid])))


GENERATORS = [generate_conduit_model, generate_adjusted_model, generate_rdii_model, generate_lid_model,
              generate_groundwater_model, generate_snow_model, generate_divider_model, generate_weir_model,
              generate_rule_model, generate_inlet_model]
