"""The installed programs control a modelled storm while the deployment changes."""

import csv
import json
import shutil
import subprocess
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))
from deployment.conftest import PROGRAM, TIMEOUT_S, pilot, replace_text, wait_until  # noqa: E402, F401

SPEED = 200


def check_promises(pilot):  # noqa: F811
    with open(pilot.path / "records.csv", "w", newline="") as file:
        columns = "site,epoch,sequence,kind,value,volume_ml"
        csv.writer(file).writerows([columns.split(","), *pilot.query(f"SELECT {columns} FROM records")])
    with open(pilot.path / "leases.csv", "w") as file:
        subprocess.run([Path(PROGRAM).parents[1] / "tests/bin/export_lease_traces",
                        *pilot.path.glob("*/leases")], stdout=file, check=True)
    names = ["deployment", "plant", "storm/sites.csv", "records.csv", "leases.csv"]
    return subprocess.run([sys.executable, Path(__file__).with_name("check_rehearsal.py"), *names],
                          cwd=pilot.path, text=True, stdout=subprocess.PIPE)


def test_the_promises_hold_while_a_limit_changes_a_site_joins_and_all_restart(pilot):  # noqa: F811
    pilot.edit_sites(",shadow$", ",mesh")
    shutil.copytree(pilot.path, pilot.path / "storm", ignore=shutil.ignore_patterns("storm"))
    pilot.edit_sites("^R6,.*\n", "")
    # P3 is exact only with meters that count millilitres.
    replace_text(pilot.path / "field.toml", '"uint32", scale = 0.001', '"uint64", scale = 1e-6')
    pilot.commission(speed=SPEED)
    pilot.start_program("historian")
    for site in pilot.list_sites():
        pilot.start_program(site)
    plant = pilot.processes["plant"] = subprocess.Popen(
        [PROGRAM, "rehearse", pilot.deployment, pilot.path / "storm/scenario.toml", "--duration-h", "2.5",
         "--out", pilot.path / "plant"])
    wait_until(lambda: pilot.list_sites_with("command")
               and pilot.query("SELECT 1 FROM records WHERE time_ms > 4500000"))

    shutil.copy(pilot.path / "storm/sites.csv", pilot.path)
    pilot.edit_sites("^N3,G_N3,2.34", "N3,G_N3,2.2")
    pilot.apply_scenario("--wait-s", 0.5, expected_status=1)
    pilot.start_program("R6")
    pilot.apply_scenario()
    pilot.run_command("restart")
    assert plant.wait(TIMEOUT_S) == 0

    summary = json.loads((pilot.path / "plant/summary.json").read_text())
    assert summary["water"]["river_spill_ml"] > 0
    result = check_promises(pilot)
    assert result.returncode == 0, result.stdout
    assert "R6" in pilot.list_sites_with("command")
    assert pilot.list_sites_with("rain") == ["N3", "N7"]
