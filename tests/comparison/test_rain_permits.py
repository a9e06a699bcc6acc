"""Whole storms at the default settings: what permits save, and what they keep off the streets."""
import csv
import json
import sqlite3
from collections import Counter
from contextlib import closing
from pathlib import Path

import pytest
from tank_study import list_violations, run_program

ALL_STORAGE = "control.design_storm_mm_per_h = 0\n"
NO_PERMITS = "control.rain_permits = false\n"
# In steps of 5 minutes. The cloudburst builds up in 25 minutes.
SHOWER_MM_PER_H = [6] * 24
CLOUDBURST_MM_PER_H = SHOWER_MM_PER_H + [12, 20, 28, 35, 50, 90, 90, 60, 30]
# Its sites need permits, and its safe depths keep nearly all of its storage.
STORING_TOWN = ("flat", 90003)


@pytest.fixture(autouse=True)
def working_directory(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)


def write_town(rain_mm_per_h: list[float], family: str = "standard", seed: int = 90000) -> None:
    run_program("generate", "--family", family, "--sites", 60, "--seed", seed, "--storm-kinds", "cells",
                "--out", "city")
    rain_path = Path("city/rain/cells.csv")
    header = rain_path.read_text().splitlines()[0]
    rows = [f"{5 * index}" + f",{rate}" * header.count(",") for index, rate in enumerate([*rain_mm_per_h, 0])]
    rain_path.write_text("\n".join([header, *rows, ""]))


def run_town(control: str = "", fault: str = "", policy: str = "mesh",
             seed: int | None = None) -> tuple[float, dict[str, float]]:
    """Returns the river spill and each node's flooding, in m3. The run must keep every promise."""
    Path("city/run.toml").write_text(control + Path("city/cells.toml").read_text() + fault)
    run_program("run", "city/run.toml", "--policy", policy, "--duration-h", 7, "--threads", 1, "--out", "run",
                "--force", *([] if seed is None else ["--seed", seed]))
    with open("run/nodes.csv", newline="") as file:
        floods_m3 = {row["node"]: float(row["flood_m3"]) for row in csv.DictReader(file)}
    return json.loads(Path("run/summary.json").read_text())["water"]["river_spill_ml"] / 1e6, floods_m3


def measure_added_flooding_m3(control: str = "", fault: str = "") -> float:
    passive_m3, mesh_m3 = run_town(policy="passive")[1], run_town(control, fault)[1]
    return sum(max(0, mesh_m3[node] - passive_m3[node]) for node in passive_m3)


def make_gauge_fault(kind: str, fraction: float) -> str:
    return f'\n[[fault]]\nkind = "{kind}"\nstart_s = 0\nduration_s = 25200\nfraction = {fraction}\n'


def test_permits_keep_the_saving_of_unrestricted_storage_in_ordinary_rain() -> None:
    write_town(SHOWER_MM_PER_H, *STORING_TOWN)
    passive_m3 = run_town(policy="passive")[0]
    all_m3, default_m3, limited_m3 = (passive_m3 - run_town(control)[0]
                                      for control in (ALL_STORAGE, "", NO_PERMITS))
    assert all_m3 > passive_m3 / 2
    assert default_m3 > 0.95 * all_m3
    assert limited_m3 < all_m3 / 2


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="README.md, Known issues")
def test_safe_depths_keep_the_saving_of_a_standard_town() -> None:
    write_town(SHOWER_MM_PER_H)
    passive_m3 = run_town(policy="passive")[0]
    all_m3, default_m3 = (passive_m3 - run_town(control)[0] for control in (ALL_STORAGE, ""))
    assert all_m3 > passive_m3 / 2
    assert default_m3 >= 0
    if default_m3 <= 0.95 * all_m3:
        pytest.fail(f"the defaults save {default_m3:.0f} m3, and unrestricted storage {all_m3:.0f}")


def test_a_shower_with_a_heavy_spell_keeps_most_of_the_saving() -> None:
    write_town([6] * 18 + [22] + [6] * 3, *STORING_TOWN)
    passive_m3 = run_town(policy="passive")[0]
    for seed in range(90000, 90009):
        default_m3, all_m3 = (passive_m3 - run_town(control, seed=seed)[0] for control in ("", ALL_STORAGE))
        assert default_m3 > 0.7 * all_m3, seed


def test_a_coarse_bucket_keeps_the_saving_in_light_rain() -> None:
    write_town([3] * 48, *STORING_TOWN)
    passive_m3 = run_town(policy="passive")[0]
    assert passive_m3 - run_town("sensors.rain_tip_mm = 1.0\n")[0] > 0.9 * (passive_m3 - run_town()[0])


@pytest.mark.parametrize("town", [("standard", 90000), ("old-town", 90003)])
def test_permits_keep_a_cloudburst_on_full_storage_off_the_streets(town: tuple[str, int]) -> None:
    write_town(CLOUDBURST_MM_PER_H, *town)
    unrestricted_m3 = measure_added_flooding_m3(ALL_STORAGE)
    assert unrestricted_m3 > 50
    assert measure_added_flooding_m3() < unrestricted_m3 / 5


@pytest.mark.parametrize("kind", ["rain_gauge_dead", "rain_gauge_blocked"])
@pytest.mark.parametrize("town", [("standard", 90000), ("old-town", 90003)])
def test_without_a_working_gauge_no_site_that_needs_a_permit_stores(town: tuple[str, int], kind: str) -> None:
    write_town(CLOUDBURST_MM_PER_H, *town)
    added_m3 = measure_added_flooding_m3(fault=make_gauge_fault(kind, 1))
    assert added_m3 <= measure_added_flooding_m3(NO_PERMITS) + 1


@pytest.mark.parametrize("kind", ["rain_gauge_dead", "rain_gauge_blocked"])
def test_one_failed_gauge_keeps_the_saving(kind: str) -> None:
    write_town(SHOWER_MM_PER_H, *STORING_TOWN)
    passive_m3 = run_town(policy="passive")[0]
    assert passive_m3 - run_town(fault=make_gauge_fault(kind, 0.25))[0] > 0.95 * (passive_m3 - run_town()[0])


def make_outage(kind: str, start_s: int, duration_s: int) -> str:
    return f'\n[[fault]]\nkind = "{kind}"\nstart_s = {start_s}\nduration_s = {duration_s}\nfraction = 1.0\n'


@pytest.mark.parametrize("town", [("standard", 90000), ("old-town", 90003)])
def test_a_revocation_outlasts_a_reboot(town: tuple[str, int]) -> None:
    write_town([6] * 6 + [70] + [4] * 3 + [110] * 3, *town)
    assert measure_added_flooding_m3(fault=make_outage("crash", 2300, 5)) < measure_added_flooding_m3() + 2


def test_a_power_dip_after_the_last_tip_does_not_pass_for_dry_weather() -> None:
    write_town(SHOWER_MM_PER_H, *STORING_TOWN)
    dip = make_outage("power_loss", 7300, 45)
    passive_m3 = run_town(policy="passive")[0]
    assert passive_m3 - run_town(fault=dip)[0] > 0.8 * (passive_m3 - run_town(ALL_STORAGE, dip)[0])


def test_steady_rain_revokes_no_permit() -> None:
    """Tips of 0.2 mm reach a revoking rain of 15 mm/h in steady rain of 8."""
    write_town([5] + [10] * 80, "flat", 600050)
    run_town()
    early_sites = {site["site"] for site in json.loads(Path("run/storage.json").read_text())["sites"]
                   if site["revoking_mm_per_h"] == 15}
    with closing(sqlite3.connect("run/historian.sqlite")) as store:
        records = store.execute(
            "SELECT site, reason FROM records WHERE kind IN ('command', 'permit')").fetchall()
    reasons = Counter(reason for site, reason in records if site not in early_sites)
    assert reasons["mesh"] > 100
    assert "hardware" not in reasons
    assert all(reason != "revoked_by_runoff" for _, reason in records)


def test_a_gate_in_a_steep_sewer_closes_when_its_allocation_ends() -> None:
    run_program("generate", "--family", "mixed", "--sites", 42, "--seed", 192001532,
                "--storm-kinds", "cells", "--out", "city")
    scenario = Path("city/cells.toml")
    scenario.write_text(ALL_STORAGE + scenario.read_text())
    assert list_violations(scenario, 40) == []
