"""P4 under level gauges that are wrong."""
import json
from pathlib import Path

import pytest
from tank_study import run_program


@pytest.fixture(autouse=True)
def working_directory(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)


def test_the_audit_names_a_drifting_gauge_and_the_leases_hold(tmp_path: Path) -> None:
    run_program("generate", "--sites", 20, "--seed", 2, "--storm-kinds", "heavy", "--out", "city")
    scenario = tmp_path / "city" / "scenario.toml"
    scenario.write_text("control.design_storm_mm_per_h = 0\n" + scenario.read_text() + """
[[fault]]
kind = "sensor_drift"
value = -1.0
sites = ["INLET"]
start_s = 7200
duration_s = 7200
""")
    output = run_program("run", scenario, "--out=run", "--threads=1", expected_status=1)
    assert "leases: held" in output and "true_flows: BROKEN" in output
    assert "a gauge of INLET was wrong by up to" in output
    promises = json.loads(Path("run/summary.json").read_text())["promises"]
    assert [promise["verdict"] for promise in promises.values()] == ["held", "held", "held", "BROKEN"]
    assert {name: part["verdict"] for name, part in promises["P4"]["parts"].items()} == {
        "leases": "held", "true_flows": "BROKEN", "causes": "held"}
    assert promises["P4"]["violation_count"] <= 30
    for group in promises["P4"]["violations"]:
        assert group["site"] == "INLET" and 0.05 < group["gauge_error_m"] <= 2
