"""P4 holds at a small gate, and with every level gauge off by up to 5 cm. A larger error is reported."""
import json
from pathlib import Path

import pytest
from tank_study import list_violations, run_program


@pytest.fixture(autouse=True)
def working_directory(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)


def test_a_small_open_gate_closes_when_its_grant_ends() -> None:
    assert list_violations(Path(__file__).parent / "small-gate-without-a-grant/scenario.toml", 6) == []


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


@pytest.mark.parametrize("family, site_count, seed, kind", [
    pytest.param("low-limits", 92, 770016, "cells", id="shallow-flow-under-a-low-gauge"),
    pytest.param("conduit-gates", 76, 770018, "cells", id="offsets-feign-a-backflow"),
    pytest.param("old-town", 77, 770001, "double-peak", id="drowned-gate-feigns-runoff")])
def test_p4_holds_at_an_open_gate_with_offsets(family: str, site_count: int, seed: int, kind: str) -> None:
    run_program("generate", "--family", family, "--sites", site_count, "--seed", seed, "--storm-kinds",
                "cells", "one-sided", "front", "double-peak", "--out", "city")
    scenario = Path("city", "scenario.toml" if kind == "cells" else f"{kind}.toml")
    scenario.write_text(scenario.read_text().replace("[storm]", "[storm]\nwarmup_h = 12")
                        + "\n[sensors]\noffset_m = [-0.05, 0.05]\n")
    assert "P4 exclusive grants  held" in run_program("run", scenario, "--out=run", "--duration-h=4",
                                                      "--threads=1")


@pytest.mark.parametrize("family, seed", [pytest.param("mixed", 901047, id="small-head-loss"),
                                          pytest.param("lowland-town", 901297, id="dry-weather-reading")])
def test_p4_holds_in_light_rain_with_offsets(family: str, seed: int) -> None:
    run_program("generate", "--family", family, "--sites", 60, "--seed", seed, "--storm-kinds", "small",
                "--out", "city")
    scenario = Path("city", "scenario.toml")
    scenario.write_text(scenario.read_text().replace("[storm]", "[storm]\nwarmup_h = 12")
                        + "\n[sensors]\noffset_m = [-0.05, 0.05]\n")
    assert "P4 exclusive grants  held" in run_program("run", scenario, "--out=run", "--duration-h=4",
                                                      "--threads=1")
