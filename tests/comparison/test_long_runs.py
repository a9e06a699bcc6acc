"""The verdict on a long run judges each storm by itself."""
import json
from pathlib import Path
from typing import Any

import pytest
from tank_study import TANK_MODEL, run_program, write_scenario

# Without its weir, the tank floods the street. Its sewage is 1,728 m3 a day.
FLOODING_MODEL = TANK_MODEL.replace("TRANSVERSE 2", "TRANSVERSE 9") + "[DWF]\nT1 FLOW 0.02\n"
DAY_MINUTES = 1440


@pytest.fixture(autouse=True)
def working_directory(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)


def run_passive(name: str, model: str, rain: str, duration_h: int) -> Any:
    run_program("run", write_scenario(model=model, rain=rain), "--policy=passive", "--out", name, "--force",
                "--duration-h", duration_h)
    return json.loads(Path(name, "summary.json").read_text())


def judge_summary(summary: Any, passive: Any) -> Any:
    """Judges `summary` as that of `local`, whatever model it is of."""
    Path("run.json").write_text(json.dumps(summary | {"run": passive["run"] | {"policy": "local"}}))
    Path("passive.json").write_text(json.dumps(passive))
    return json.loads(run_program("harm", "run.json", "passive.json", "--json", expected_status=None))


def test_dry_days_do_not_erase_added_flooding() -> None:
    checks = []
    for duration_h in 24, 960:
        run, passive = (run_passive("out", FLOODING_MODEL.replace("0 0 100 0", f"0 0 {area_m2} 0"),
                                    "0,20\n60,0", duration_h) for area_m2 in (99, 100))
        checks.append(judge_summary(run, passive)["checks"][0])
    assert checks[0] == checks[1] and checks[0]["status"] == "harm"


def test_the_storms_of_a_run_add_up_and_drizzle_starts_none() -> None:
    rain = "".join(f"{DAY_MINUTES * day + 60},{rate}\n{DAY_MINUTES * day + 120},0\n"
                   for day, rate in [(0, 20), (2, 1), (5, 30)])
    summary = run_passive("out", FLOODING_MODEL, rain, 240)
    assert [storm["start_s"] for storm in summary["storms"]] == [0, 5 * 86400 + 3600]
    assert [storm["inflow_ml"] / 1e6 for storm in summary["storms"]] == pytest.approx([3728, 4728], rel=0.01)
    floods_ml = [storm["floods_ml"]["T1"] for storm in summary["storms"]]
    assert sum(floods_ml) == summary["water"]["flood_ml"] and floods_ml[0] < floods_ml[1]


def test_the_peaks_of_an_inflow_series_are_storms() -> None:
    points = "".join(f"Q {hour} 0.01\nQ {hour + 1} 0.5\nQ {hour + 2} 0.01\n" for hour in (0, 50, 98))
    summary = run_passive("out", f"{TANK_MODEL}[INFLOWS]\nT1 FLOW Q\n[TIMESERIES]\n{points}", "0,0", 120)
    assert [storm["start_s"] / 3600 for storm in summary["storms"]] == [0, 50, 98]
    assert sum(storm["river_spill_ml"] for storm in summary["storms"]) == summary["water"]["river_spill_ml"]


def test_each_storm_has_its_own_peak_pond() -> None:
    model = (TANK_MODEL.replace("S1 RG1 T1", "S1 RG1 J1") + "[OPTIONS]\nALLOW_PONDING YES\n[JUNCTIONS]\n"
             "J1 13 1 0 0 1000\n[CONDUITS]\nC1 J1 T1 100 0.013 0 2\n[XSECTIONS]\nC1 CIRCULAR 0.3 0 0 0\n")
    summary = run_passive("out", model, "0,30\n60,0\n2880,20\n2940,0", 72)
    first_ml, second_ml = (storm["peak_ponds_ml"]["J1"] for storm in summary["storms"])
    assert summary["water"]["peak_ponds_ml"]["J1"] == first_ml > second_ml > 0


def test_an_outfall_that_spills_more_often_is_named() -> None:
    rain = "".join(f"{3 * DAY_MINUTES * index},{rate}\n{3 * DAY_MINUTES * index + 60},0\n"
                   for index, rate in enumerate([4.5, 20]))
    run, passive = (run_passive("out", TANK_MODEL.replace("TRANSVERSE 2", f"TRANSVERSE {crest_m}"), rain, 120)
                    for crest_m in (1, 3))
    verdict = judge_summary(run, passive)
    assert "more spill at RIVER (2024: 1 to 2 spills" in verdict["text"]
    assert [rise["volume_m3"] for rise in verdict["outfall_rises"]] == [run["water"]["river_spill_ml"] / 1e6]
    assert judge_summary(passive, run)["text"] == "none"


@pytest.mark.parametrize("duration_h, expected_status", [(24, "none"), (48, "undecided")])
def test_the_totals_of_an_earlier_release_acquit_only_one_storm(duration_h: int,
                                                                expected_status: str) -> None:
    summary = run_passive("out", FLOODING_MODEL, "0,20\n60,0", duration_h)
    del summary["storms"]
    assert judge_summary(summary, summary)["status"] == expected_status
