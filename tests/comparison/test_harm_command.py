"""`run`, `harm`, `compare` and `report` give one verdict."""
import json
import os
import subprocess

import pytest
from tank_study import THROTTLE_SITE, THROTTLED_MODEL


def run_program(*arguments):
    return subprocess.run([os.environ["STORMMESH_PROGRAM"], *map(str, arguments)], capture_output=True,
                          text=True)


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    """The tank's gate seizes while `mesh` throttles it, and a bypass then relieves the overflow below."""
    directory = tmp_path_factory.mktemp("harm")
    (directory / "sites.csv").write_text("node,actuators,max_depth_m\nT1,G1,3\n" + THROTTLE_SITE)
    (directory / "model.inp").write_text(THROTTLED_MODEL + """[ORIFICES]
G3 T2 WWTP SIDE 0.3 0.65
[XSECTIONS]
G3 RECT_CLOSED 0.2 1 0 0
[CONTROLS]
RULE BYPASS
IF SIMULATION TIME > 1
THEN ORIFICE G3 SETTING = 1
ELSE ORIFICE G3 SETTING = 0
""")
    (directory / "shut.toml").write_text("""[network]
model = "model.inp"
sites = "sites.csv"
treatment = ["WWTP"]
[storm]
rain = "rain.csv"
duration_h = 4
[[fault]]
kind = "actuator_stuck"
start_s = 3500
duration_s = 10000
sites = ["T1"]
""")
    (directory / "rain.csv").write_text("minute,RG1\n0,1\n60,2\n180,0\n")
    for policy in ("passive", "mesh"):
        run_program("run", directory / "shut.toml", "--policy", policy, "--out", directory / policy)
    return directory


def test_every_command_gives_the_same_verdict(directory):
    arguments = ["harm", directory / "mesh", directory / "passive", "--json"]
    extra_h = json.loads(run_program(*arguments).stdout)["extra_drain_h"]
    assert extra_h == 72  # The tank is still full at the end.
    for policy in ("mesh", "passive"):
        run_program("run", directory / "shut.toml", "--policy", policy, "--duration-h", 4 + extra_h, "--out",
                    directory / f"longer-{policy}")
    result = run_program(*arguments, "--longer", directory / "longer-mesh", directory / "longer-passive")
    verdict = json.loads(result.stdout)
    assert (result.returncode, verdict["status"]) == (1, "harm")
    assert [check["name"] for check in verdict["checks"] if check["status"] != "none"] == ["river-spill"]

    run = run_program("run", directory / "shut.toml", "--judge-harm", "--out", directory / "judged")
    assert f"Harm: {verdict['text']}\n" in run.stdout
    run_program("compare", directory / "shut.toml", "--policy", "mesh", "--out", directory / "comparison")
    comparison = json.loads((directory / "comparison/comparison.json").read_text())
    assert comparison["storms"][0]["policies"]["mesh"]["harm"] == verdict
    run_program("report", directory / "mesh")
    outcomes = json.loads((directory / "mesh/baselines.json").read_text())["outcomes"]
    assert [outcome["harms"]["harm"] for outcome in outcomes if "harms" in outcome] == [verdict]


def test_a_run_by_itself_names_what_may_be_harm(directory):
    run = run_program("run", directory / "shut.toml", "--out", directory / "alone")
    assert "Harm: undecided without a passive run: adds up to" in run.stdout


def test_a_baseline_of_another_policy_or_duration_is_refused(directory):
    run_program("run", directory / "shut.toml", "--policy", "passive", "--duration-h", 1, "--out",
                directory / "short")
    for baseline, cause in (("mesh", "run.policy"), ("short", "run.simulated_s"), ("absent", "missing")):
        result = run_program("harm", directory / "mesh", directory / baseline)
        assert result.returncode == 2 and cause in result.stderr
