"""Seeded models in which one overloaded conduit decides how much floods."""
import random

SECTIONS = ["CIRCULAR 0.5 0 0 0", "CIRCULAR 0.3 0 0 0 2", "EGG 0.6 0 0 0", "RECT_CLOSED 0.4 0.5 0 0",
            "FORCE_MAIN 0.5 {roughness} 0 0", "RECT_OPEN 0.5 0.4 0 0", "TRAPEZOIDAL 0.4 0.2 1 1"]


def generate_model(seed):
    choose = random.Random(seed).choice
    equation, roughness = choose([("H-W", 120), ("D-W", 0.01), ("D-W", 1.5)])
    length_m = choose([20, 70, 200, 800])
    invert_m = 10 + choose([-2, -0.3, 0, 0.2, 1, 3])
    # The conduit ends at a manhole, a tank or an outfall.
    sewer = "[OUTFALLS]\nOUT 9.7 FREE\n[CONDUITS]\nC2 END OUT 100 0.013 0 0\n[XSECTIONS]\nC2 CIRCULAR 1.2 0 0 0"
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
