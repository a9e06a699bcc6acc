"""Generated storms in which `mesh` has done harm or broken a promise."""
import os
from pathlib import Path

import pytest

from evaluation.cases import Case, CaseEvaluator
from evaluation.model_text import ModelText
from evaluation.outages import find_rain_peak_s
from evaluation.program import Program
from evaluation.variants import store_csv

RADIO_FAILURE = {"kind": "radio_loss", "value": 1.0, "fraction": 1.0, "start_s": -2400, "duration_s": 9000}
POWER_LOSS = {"kind": "power_loss", "fraction": 1.0, "start_s": 0, "duration_s": 300}
SUDDEN_STORM_MM_PER_H = [8] * 18 + [70] * 4 + [0]
DELAYED_STORM_MM_PER_H = [8] * 18 + [0] * 24 + [70] * 4 + [0]
ALL_STORAGE = {"design_storm_mm_per_h": 0}  # With no defence against a cloudburst but the runoff.
NO_PERMITS = {"rain_permits": False}
DEFAULTS = {"rain_permits": True}
KNOWN_HARM = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="README.md, Known issues")


def find_failed_checks(tmp_path, name, fault=None, rain_mm_per_h=None, control=ALL_STORAGE, seed_offset=0,
                       radio=None):
    """Returns the value of each failed check. The `start_s` of `fault` counts from the peak of the rain.

    `rain_mm_per_h` replaces the storm by uniform rain, in steps of 5 minutes.
    `control` and `radio` are the scenario's tables of those names. `seed_offset` adds to the seed of the
    radio and the noise.
    """
    path = Path(os.environ["STORMMESH_PROGRAM"])
    program = Program(path, path, "native", tmp_path)
    family, site_count, seed, kind = name.split("/")
    scenario, = program.generate_city(family, int(site_count), int(seed), [kind])
    scenario.tables["seed"] += seed_offset
    scenario = scenario.derive_variant(control=control, **({"radio": radio} if radio else {}))
    if rain_mm_per_h:
        gauges = ModelText(scenario.get_model_path()).list_names("RAINGAGES")
        rows = [[5 * index, *[rate] * len(gauges)] for index, rate in enumerate(rain_mm_per_h)]
        scenario = scenario.derive_variant(storm={"rain": store_csv(scenario, [["minute", *gauges], *rows])})
    if fault:
        start_s = find_rain_peak_s(scenario) + fault["start_s"]
        scenario = scenario.derive_variant(fault=[fault | {"start_s": start_s}])
    outcome = CaseEvaluator(program, None, program, False, {}).run_column(
        Case(family, name, scenario, program.describe_city(scenario), ["mesh"]), "mesh")
    if fault is RADIO_FAILURE:
        assert outcome.run.get_control_metric("hardware_trip_count") == 0
    return {check.name: check.value for check in outcome.harms + outcome.other_failures}


def compute_mean_harm(runs: list[dict[str, float]], run_bounds: dict[str, float]) -> dict[str, float]:
    """Fails if a single run exceeds `run_bounds`."""
    assert all(value <= run_bounds.get(check, 0) for run in runs for check, value in run.items()), runs
    return {check: sum(run.get(check, 0) for run in runs) / len(runs) for check in set().union(*runs)}


def report_known_harm(runs: list[dict[str, float]], bounds: dict[str, float]) -> None:
    """Fails as KNOWN_HARM expects if any run has harm, and in earnest if one exceeds `bounds`."""
    for run in runs:
        assert all(check in bounds and value <= bounds[check] for check, value in run.items()), runs
    if any(runs):
        pytest.fail(str(runs))


@pytest.mark.parametrize("name", ["mixed/60/60029/extreme", "old-town/60/60023/extreme"])
def test_a_radio_failure_before_a_cloudburst_does_no_harm(tmp_path, name):
    assert find_failed_checks(tmp_path, name, RADIO_FAILURE, control=DEFAULTS) == {}


@pytest.mark.parametrize("name", ["flat/60/63001/heavy", "variable-pumps/60/63008/cells"])
def test_a_radio_failure_after_a_storm_causes_no_dry_weather_overflow(tmp_path, name):
    assert find_failed_checks(tmp_path, name, RADIO_FAILURE | {"start_s": 9 * 3600}) == {}


def test_open_gates_that_drain_without_a_radio_keep_to_their_shares(tmp_path: Path) -> None:
    runs = [find_failed_checks(tmp_path, "variable-pumps/60/63008/cells",
                               RADIO_FAILURE | {"start_s": 9 * 3600}, seed_offset=offset)
            for offset in range(8)]
    assert sum(run.get("dry-overflow", 0) for run in runs) < 100, runs


@pytest.mark.parametrize("name", ["variable-pumps/60/60018/extreme", "pumped-inlet/60/60017/extreme",
                                  "storage-town/60/60001/extreme"])
def test_a_power_loss_at_the_peak_neither_floods_nor_wears_a_gate(tmp_path, name):
    assert find_failed_checks(tmp_path, name, POWER_LOSS, control=DEFAULTS) == {}


def test_heavy_radio_loss_before_a_cloudburst_floods_no_street(tmp_path):
    assert find_failed_checks(tmp_path, "series-gates/60/1041/extreme", RADIO_FAILURE | {"value": 0.9},
                              control=DEFAULTS) == {}


def test_a_brief_crash_in_a_cloudburst_floods_no_street(tmp_path):
    crash = POWER_LOSS | {"kind": "crash", "start_s": 33, "duration_s": 5}
    assert find_failed_checks(tmp_path, "retrofit-town/60/2004/extreme", crash, control=DEFAULTS) == {}


@pytest.mark.parametrize("name, fault", [
    ("mixed/60/60029", RADIO_FAILURE), ("old-town/60/60023", RADIO_FAILURE),
    ("pumped-inlet/60/60017", POWER_LOSS), ("variable-pumps/60/60018", POWER_LOSS),
    ("storage-town/60/60001", POWER_LOSS),
    ("retrofit-town/60/2004", POWER_LOSS | {"kind": "crash", "start_s": 33, "duration_s": 5})])
def test_a_fault_in_a_cloudburst_meets_sites_that_still_store(tmp_path: Path, name: str,
                                                              fault: dict[str, object]) -> None:
    """At the defaults, a revocation may hand over before the fault."""
    assert find_failed_checks(tmp_path, f"{name}/extreme", fault) == {}


@KNOWN_HARM
def test_known_harm_of_heavy_radio_loss_on_unrestricted_storage(tmp_path: Path) -> None:
    """One run's flooding scatters from 0 to 150 m3 around a mean of 30."""
    runs = [find_failed_checks(tmp_path, "series-gates/60/1041/extreme", RADIO_FAILURE | {"value": 0.9},
                               seed_offset=offset) for offset in range(12)]
    assert sum(run.get("flooding", 0) for run in runs) <= 50 * len(runs), runs
    report_known_harm(runs, {"flooding": 200})


@pytest.mark.parametrize("start_s", [-1400, -1101, -800, -500, 100])
def test_a_reboot_keeps_a_gate_within_its_wear_limits(tmp_path, start_s):
    crash = POWER_LOSS | {"kind": "crash", "start_s": start_s, "duration_s": 5}
    assert find_failed_checks(tmp_path, "old-town/60/2012/heavy", crash) == {}


@pytest.mark.parametrize("name", ["mixed/60/62114/heavy", "mixed/60/62002/back-to-back"])
def test_a_pump_that_follows_its_inflow_floods_no_street(tmp_path, name):
    assert find_failed_checks(tmp_path, name) == {}


@pytest.mark.parametrize("name", ["mixed/60/70016/front", "lowland-town/60/70018/heavy",
                                  "interceptor-gates/60/61120/cells", "old-town/60/10101/heavy"])
def test_an_ordinary_storm_keeps_p4_and_the_limits_on_wear(tmp_path, name):
    assert find_failed_checks(tmp_path, name) == {}


def test_a_slow_main_station_causes_no_dry_weather_overflow(tmp_path):
    assert find_failed_checks(tmp_path, "mixed/150/777063/front", control=DEFAULTS) == {}


@pytest.mark.parametrize("name", ["standard/60/90000", "tides/60/90014", "many-gates/60/90007",
                                  "steep/60/60010", "retrofit-town/60/91044", "storage-town/60/91040",
                                  "lowland-town/60/830042"])
def test_a_cloudburst_after_moderate_rain_floods_no_street(tmp_path, name):
    assert find_failed_checks(tmp_path, f"{name}/extreme", rain_mm_per_h=SUDDEN_STORM_MM_PER_H,
                              control=NO_PERMITS) == {}


@pytest.mark.parametrize("name, rain_mm_per_h", [
    *((name, SUDDEN_STORM_MM_PER_H) for name in (
        "standard/60/90000", "tides/60/90014", "retrofit-town/60/91044", "storage-town/60/91040")),
    *((name, DELAYED_STORM_MM_PER_H) for name in (
        "port-town/60/91043", "series-pumps/60/91012", "old-town/60/830016"))])
def test_a_step_under_permits_floods_no_street(tmp_path: Path, name: str, rain_mm_per_h: list[float]) -> None:
    assert find_failed_checks(tmp_path, f"{name}/extreme", rain_mm_per_h=rain_mm_per_h,
                              control=DEFAULTS) == {}


@KNOWN_HARM
@pytest.mark.parametrize("names, rain_mm_per_h, max_flooding_m3", [
    (["many-gates/60/90007", "steep/60/60010", "lowland-town/60/830042"], SUDDEN_STORM_MM_PER_H, 20),
    (["old-town/60/91039"], [8] * 18 + [100] * 6 + [0], 400)])
def test_known_harm_of_a_step_under_permits(tmp_path: Path, names: list[str], rain_mm_per_h: list[float],
                                            max_flooding_m3: float) -> None:
    """No gauge can warn of a step over the whole city."""
    report_known_harm([find_failed_checks(tmp_path, f"{name}/extreme", rain_mm_per_h=rain_mm_per_h,
                                          control=DEFAULTS) for name in names], {"flooding": max_flooding_m3})


@pytest.mark.parametrize("name", ["port-town/60/91043", "series-pumps/60/91012", "old-town/60/830016"])
def test_a_cloudburst_hours_after_moderate_rain_floods_no_street(tmp_path: Path, name: str) -> None:
    assert find_failed_checks(tmp_path, f"{name}/extreme", rain_mm_per_h=DELAYED_STORM_MM_PER_H,
                              control=NO_PERMITS) == {}


@pytest.mark.parametrize("control", [DEFAULTS, NO_PERMITS])
def test_steady_heavy_rain_floods_no_street(tmp_path: Path, control: dict[str, bool]) -> None:
    assert find_failed_checks(tmp_path, "lowland-town/60/90400/extreme", rain_mm_per_h=[40] * 18 + [0],
                              control=control) == {}


@pytest.mark.parametrize("control", [DEFAULTS, ALL_STORAGE])
@pytest.mark.parametrize("name", ["hill-town/60/70022/patch", "hill-town/60/911002/cloudburst",
                                  "hill-town/20/770196/patch"])
def test_a_tank_that_fills_through_its_gate_adds_no_river_spill(tmp_path: Path, name: str,
                                                                control: dict[str, float]) -> None:
    assert find_failed_checks(tmp_path, name, control=control) == {}


# Harm depends on the phase of a pump's cycle, and so comes and goes with the timing of the radio.
@pytest.mark.parametrize("control", [DEFAULTS, NO_PERMITS, NO_PERMITS | {"rest_delay_s": 0}])
@pytest.mark.parametrize("seed", [8301, 8334])
def test_a_regulator_that_pump_runs_fill_adds_no_river_spill(tmp_path: Path, seed: int,
                                                             control: dict[str, int]) -> None:
    assert [find_failed_checks(tmp_path, f"standard/30/{seed}/small", control=control, seed_offset=offset)
            for offset in range(4)] == [{}] * 4


def test_a_storm_above_the_design_storm_floods_no_street(tmp_path: Path) -> None:
    assert find_failed_checks(tmp_path, "old-town/60/91039/extreme", rain_mm_per_h=[8] * 18 + [100] * 6 + [0],
                              control=NO_PERMITS) == {}


@KNOWN_HARM
@pytest.mark.parametrize("name, changes, bounds", [
    ("offline-tanks/60/60020/extreme", {}, {"flooding": 20}),
    ("flat/60/63001/heavy", {"fault": POWER_LOSS | {"start_s": 9 * 3600, "duration_s": 3600}},
     {"dry-overflow": 600}),
    ("mixed/60/61340/cells", {}, {"dry-overflow": 80})])
def test_known_harm(tmp_path, name, changes, bounds):
    report_known_harm([find_failed_checks(tmp_path, name, **changes)], bounds)


@KNOWN_HARM
def test_known_harm_of_a_power_loss_at_the_defaults(tmp_path: Path) -> None:
    """A run scatters by 45 m3 around 2,000, so the bound is three standard errors above that."""
    power_loss = POWER_LOSS | {"start_s": 9 * 3600, "duration_s": 3600}
    runs = [find_failed_checks(tmp_path, "mixed/60/91022/heavy", power_loss, control=DEFAULTS,
                               seed_offset=offset) for offset in range(16)]
    report_known_harm([compute_mean_harm(runs, {"dry-overflow": 2150})], {"dry-overflow": 2035})


@KNOWN_HARM
def test_known_harm_of_long_loss_bursts(tmp_path: Path) -> None:
    """Of 384 runs, 49 overflowed, 7 of them by over 200 m3. The mean was 10 m3 and the maximum 310."""
    runs = [find_failed_checks(tmp_path, "old-town/120/880040/cells", control=DEFAULTS,
                               radio={"burst_s": 30.0}, seed_offset=offset) for offset in range(28)]
    assert sum(run.get("dry-overflow", 0) > 200 for run in runs) <= 2, runs
    report_known_harm([compute_mean_harm(runs, {"storage": 8000, "dry-overflow": 400})],
                      {"storage": 600, "dry-overflow": 40})


@pytest.mark.parametrize("control, run_count", [(DEFAULTS, 8), (NO_PERMITS, 32)])
def test_a_step_neither_floods_nor_trips_a_float(tmp_path: Path, control: dict[str, bool],
                                                 run_count: int) -> None:
    assert [find_failed_checks(tmp_path, "old-town/60/940016/extreme", rain_mm_per_h=SUDDEN_STORM_MM_PER_H,
                               control=control, seed_offset=offset)
            for offset in range(run_count)] == [{}] * run_count


def test_a_storm_after_the_long_hydraulic_steps_of_dry_weather_does_no_harm(tmp_path: Path) -> None:
    """Only a network of 500 links or more takes those steps, from its third dry hour."""
    assert find_failed_checks(tmp_path, "flat/500/1/heavy", rain_mm_per_h=[0] * 48 + [8] * 18 + [0],
                              control=DEFAULTS) == {}


def test_a_radio_failure_near_the_peak_adds_no_river_spill(tmp_path: Path) -> None:
    fault = RADIO_FAILURE | {"start_s": -405}
    assert find_failed_checks(tmp_path, "old-town/60/1065/cloudburst", fault) == {}


def test_a_gate_whose_reach_one_pump_fills_trips_no_float(tmp_path: Path) -> None:
    assert find_failed_checks(tmp_path, "hill-town/50/661001/cells", control=DEFAULTS) == {}
