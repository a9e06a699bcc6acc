"""A steep conduit behind a gate stores what its geometry holds."""
import json
import os
from pathlib import Path

import pytest
from tank_study import SHUT_GATE, TANK_MODEL, run_program, write_scenario

PLANTS = ["native", pytest.param("swmm", marks=pytest.mark.skipif(
    "STORMMESH_SWMM_LIBRARY" not in os.environ, reason="STORMMESH_SWMM_LIBRARY is not set"))]


@pytest.fixture(autouse=True)
def working_directory(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)


def make_model(conduit_count: int) -> str:
    """The conduits are 800 m long in all, and fall 8 m to the tank."""
    model = TANK_MODEL.replace("FUNCTIONAL 0 0 100", "FUNCTIONAL 0 0 2")
    for index in range(1, conduit_count + 1):
        model += (f"[JUNCTIONS]\nJ{index} {10 + 8 * index / conduit_count} 3\n[CONDUITS]\n"
                  f"C{index} J{index} {f'J{index - 1}' if index > 1 else 'T1'} {800 / conduit_count} "
                  f"0.013 0 0\n[XSECTIONS]\nC{index} CIRCULAR 1.5 0 0 0\n")
    return model


def measure_stored_m3(model: str, plant: str, storm_keys: str = "", sites: str = "") -> float:
    scenario = write_scenario(model=model, rain="0,5\n200,0", tables=storm_keys + SHUT_GATE.format(20_000),
                              sites=sites)
    run_program("run", scenario, "--out", "run", "--force", "--plant", plant)
    water = json.loads(Path("run/summary.json").read_text())["water"]
    return float(water["inflow_ml"] - water["treated_ml"] - water["river_spill_ml"] - water["flood_ml"]) / 1e6


@pytest.mark.parametrize("plant", PLANTS)
def test_a_steep_conduit_stores_what_it_does_when_it_is_split(plant: str) -> None:
    assert measure_stored_m3(make_model(1), plant) == pytest.approx(measure_stored_m3(make_model(20), plant),
                                                                    rel=0.2)
    assert "stormmesh_joint" not in Path("run/nodes.csv").read_text()


@pytest.mark.parametrize("plant", PLANTS)
def test_a_split_keeps_elevation_offsets_losses_and_a_warm_up(plant: str) -> None:
    model = (make_model(1).replace("0.013 0 0", "0.013 18 10").replace("SIDE 0", "SIDE 10")
             .replace("TRANSVERSE 2", "TRANSVERSE 12")
             + "[OPTIONS]\nLINK_OFFSETS ELEVATION\n[LOSSES]\nC1 0.5 1 0.3\n")
    assert measure_stored_m3(model, plant, "warmup_h = 1\n") == pytest.approx(
        measure_stored_m3(make_model(1), plant), rel=0.02)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="README.md, Known issues")
def test_a_steep_conduit_stores_no_more_beside_a_large_tank() -> None:
    """The empty tank makes the conduit's excess a small part of the city's storage."""
    tank = ("[STORAGE]\nT2 30 4 0 FUNCTIONAL 0 0 10000 0 0\n[ORIFICES]\nG2 T2 T1 SIDE 0 0.65 NO 0\n"
            "[XSECTIONS]\nG2 CIRCULAR 0.1 0 0 0\n")
    whole_m3, split_m3 = (measure_stored_m3(make_model(count) + tank, "native", sites="T2,G2,3\n")
                          for count in (1, 20))
    if whole_m3 != pytest.approx(split_m3, rel=0.2):
        pytest.fail(f"it stores {whole_m3:.0f} m3, and {split_m3:.0f} m3 when it is split")
