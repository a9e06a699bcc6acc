"""P1 to P4: the independent checker passes real runs under faults, and each rule fails on an altered copy."""

import contextlib
import csv
import json
import os
import shutil
import sqlite3
import subprocess
from pathlib import Path

import pytest

from all_storage import disable_storage_trial
from check_run import check_run
from scenario import Scenario

PROGRAM = os.environ.get("STORMMESH_PROGRAM", str(Path(__file__).parents[2] / "build/bin/stormmesh"))
FAULT_TABLES = "".join(
    f'\n[[fault]]\nkind = "{kind}"\nstart_s = {start_s}\nduration_s = {duration_s}\n{keys}\n'
    for kind, start_s, duration_s, keys in [
        ("power_loss", 2400, 300, "fraction = 0.3"),
        ("historian_outage", 3000, 1800, ""),
        ("partition", 3600, 900, "fraction = 0.3"),
        ("pause", 4800, 90, "fraction = 0.3"),
        ("disk_loss", 5400, 120, 'sites = ["N3", "N4"]'),
        ("plant_crash", 6600, 30, ""),
        ("partition", 7200, 600, 'sites = ["N6"]'),
        ("crash", 7200, 600, 'sites = ["N21"]'),
        ("sensor_stuck", 7200, 600, 'sites = ["N7", "N14"]'),
    ])
ORDERS_HEADER = "author,action,asset,setting,duration_s,answer\n"
# At speed 300, a stall of 0.2 real seconds breaks these. The scenario's own pause always misses deadlines.
SHORT_DEADLINE_RULES = {"P1.high_level", "P1.stuck_sensor"}
# Only a stall through the last tenth of the run breaks these.
RECOVERY_RULES = {"recovery.control", "recovery.mode"}


def run_program(*arguments):
    result = subprocess.run([PROGRAM, *map(str, arguments)], text=True, capture_output=True, timeout=1200)
    assert result.returncode == 0, result.stdout + result.stderr


@pytest.fixture(scope="module")
def scenario_path(tmp_path_factory):
    directory = tmp_path_factory.mktemp("generated") / "city"
    run_program("generate", "--sites", 60, "--seed", 3, "--out", directory)
    disable_storage_trial(directory)
    with open(directory / "scenario.toml", "a") as file:
        file.write(FAULT_TABLES)
    return directory / "scenario.toml"


@pytest.fixture(scope="module")
def simulated_directory(scenario_path):
    directory = scenario_path.parent / "simulated"
    run_program("run", scenario_path, "--trace", "--duration-h", 4, "--threads", 1, "--out", directory)
    return directory


def test_simulated_run_keeps_every_promise(scenario_path, simulated_directory):
    findings = check_run(scenario_path, [simulated_directory])
    assert not findings.violation_counts, findings.format_report()


def test_sites_left_to_the_model_keep_every_promise(tmp_path):
    scenario_path, run_directory = tmp_path / "city/scenario.toml", tmp_path / "run"
    run_program("generate", "--sites", 30, "--seed", 9115, "--out", scenario_path.parent)
    scenario_path.write_text("control.rain_permits = false\n" + scenario_path.read_text())
    run_program("run", scenario_path, "--trace", "--duration-h", 4, "--threads", 1, "--out", run_directory)
    findings = check_run(scenario_path, [run_directory])
    assert not findings.violation_counts, findings.format_report()
    assert findings.checked_counts["P1.left_to_model"] > 0


def test_real_processes_keep_every_promise(scenario_path, tmp_path):
    run_program("cluster", scenario_path, "--trace", "--duration-h", 2.5, "--speed", 300, "--out", tmp_path)
    findings = check_run(scenario_path, [tmp_path])
    run = json.loads((tmp_path / "summary.json").read_text())["run"]
    sample_count = len(Scenario(scenario_path).sites) * run["simulated_s"] / 5
    is_overloaded = run["missed_deadline_count"] > 0.03 * sample_count
    exempt_rules = SHORT_DEADLINE_RULES | (RECOVERY_RULES if is_overloaded else set())
    assert findings.violation_counts.keys() <= exempt_rules, findings.format_report()
    assert findings.checked_counts["P2.command_logged"] > 0 and findings.checked_counts["P4.4.release"] > 0


def edit_trace(name, transform_rows):
    def edit(directory):
        path = directory / "trace" / f"{name}.csv"
        with open(path, newline="") as file:
            rows = transform_rows(list(csv.DictReader(file)))
        with open(path, "w", newline="") as file:
            writer = csv.DictWriter(file, rows[0].keys())
            writer.writeheader()
            writer.writerows(rows)
    return edit


def set_columns(name, **columns):
    return edit_trace(name, lambda rows: [row | columns for row in rows])


def shift_actuations(offset_ms):
    return edit_trace("actuations",
                      lambda rows: [row | {"time_ms": int(row["time_ms"]) + offset_ms} for row in rows])


def switch_pump(*times_s):
    """Replaces the actuations with starts and stops of one pump, in turn, before the first fault."""
    return edit_trace("actuations", lambda rows: [
        rows[0] | {"time_ms": 1000 * time_s, "site": "N53", "asset": "P_N53", "value": 1 - index % 2,
                   "true_depth_m": 1} for index, time_s in enumerate(times_s)])


def edit_records(statement):
    """Replaces the `records` view with a table, and runs `statement` on it."""
    def edit(directory):
        with contextlib.closing(sqlite3.connect(directory / "historian.sqlite")) as database:
            database.executescript("CREATE TABLE copy AS SELECT * FROM records; DROP VIEW records;"
                                   f"ALTER TABLE copy RENAME TO records; {statement};")
    return edit


def add_to_water(key, volume_ml):
    def edit(directory):
        summary = json.loads((directory / "summary.json").read_text())
        summary["water"][key] += volume_ml
        (directory / "summary.json").write_text(json.dumps(summary))
    return edit


def add_order(action, statement="SELECT 1"):
    """Claims that an order for G_N6 was acknowledged, and runs `statement` on the records."""
    def edit(directory):
        (directory / "orders.csv").write_text(f"{ORDERS_HEADER}alice,{action},G_N6,0.5,600,acknowledged\n")
        edit_records(statement)(directory)
    return edit


def set_alarms(reason, condition):
    return edit_records(f"UPDATE records SET kind = 'alarm', reason = '{reason}', is_raised = 1 "
                        f"WHERE {condition}")


ALTERATIONS = {
    "format.command": edit_records("UPDATE records SET reason = 'other' WHERE kind = 'command'"),
    "format.lease": set_columns("holdings", flow_lps=-1),
    "format.releases": edit_trace("releases", lambda rows: rows[:-1]),
    "format.summary": add_to_water("inflow_ml", 0.5),
    "format.trace_header": edit_trace(
        "offers", lambda rows: [dict(zip(["time_ms", "site", "offer"], row.values())) for row in rows]),
    "format.trace_order": edit_trace("offers", lambda rows: rows[::-1]),
    "P1.boot_delay": edit_records(
        "UPDATE records AS boot SET time_ms = coalesce((SELECT min(time_ms) - 19999 FROM records "
        "WHERE kind = 'command' AND site = boot.site AND epoch = boot.epoch), time_ms) WHERE kind = 'boot'"),
    "P1.change_interval": switch_pump(600, 609),
    "P1.data_age": set_columns("actuations", data_age_ms=60_001),
    "P1.dry_run": set_columns("actuations", true_depth_m=0),
    "P1.flood_level": set_columns("actuations", true_depth_m=9),
    "P1.hardware_takeover": set_columns("releases", reason="safety"),
    "P1.high_level": set_alarms("high_level", "kind = 'outcome' AND site = 'N6'"),
    "P1.key_order": set_columns("actuations", sequence=1),
    "P1.latch": add_order("lockout", "UPDATE records SET kind = 'order', reason = 'lockout' "
                                     "WHERE kind = 'command' AND time_ms < 7200000"),
    "P1.local_rule": edit_records("UPDATE records SET reason = 'mesh' WHERE kind = 'mode'"),
    "P1.lockout": edit_records("UPDATE records SET kind = 'latch', reason = 'lockout' "
                               "WHERE kind = 'command'"),
    "P1.override_order": edit_records("UPDATE records SET reason = 'override' WHERE kind = 'command'"),
    "P1.override_setting": add_order("override", """
        UPDATE records SET kind = 'order', author = 'alice' WHERE kind = 'outcome' AND site = 'N6';
        UPDATE records SET reason = 'override' WHERE kind = 'command'"""),
    "P1.pump_rest": switch_pump(600, 720, 779),
    "P1.pump_run": switch_pump(600, 719),
    "P1.pump_starts": switch_pump(*range(120, 120 + 13 * 80, 80)),
    "P1.sample_age": shift_actuations(10_001),
    "P1.stuck_sensor": edit_records("UPDATE records SET time_ms = time_ms + 60000 "
                                    "WHERE reason = 'suspect_sensor'"),
    "P1.suspect_sensor": set_alarms("suspect_sensor", "kind = 'mode'"),
    "P2.acknowledged": edit_records("UPDATE records SET kind = 'gap', reason = 'lost', gap_last_sequence = 2 "
                                    "WHERE site = 'N3' AND epoch = 1 AND sequence = 2"),
    "P2.boot_record": edit_records("UPDATE records SET kind = 'mode' WHERE kind = 'boot' AND site = 'INLET'"),
    "P2.command_logged": edit_records("UPDATE records SET value = value / 2 WHERE kind = 'command'"),
    "P2.database": edit_records("INSERT INTO conflicts VALUES(0, 1, 1, x'00')"),
    "P2.final_record": edit_records("DELETE FROM records WHERE kind = 'final' AND site = 'INLET'"),
    "P2.gap_cause": edit_records("UPDATE records SET kind = 'gap', reason = 'lost', gap_last_sequence = 2 "
                                 "WHERE site = 'INLET' AND sequence = 2"),
    "P2.key_sequence": edit_records("DELETE FROM records WHERE site = 'INLET' AND sequence = 2"),
    "P2.logged_before_action": shift_actuations(-1),
    "P2.order_logged": add_order("lockout"),
    "P2.order_stored": add_order("lockout"),
    "P2.outcome": edit_trace("actuations", lambda rows: rows[1:]),
    "P2.outcome_logged": edit_records("DELETE FROM records WHERE kind = 'outcome' AND site = 'N6'"),
    "P2.record_count": edit_records("DELETE FROM records WHERE site = 'INLET' AND sequence = 2"),
    "P2.time_order": edit_records("UPDATE records SET time_ms = 0 WHERE kind = 'final'"),
    "P3.balance": add_to_water("treated_ml", 1),
    "P3.cumulative": edit_records("UPDATE records SET total_ml = total_ml + 1 WHERE asset = 'CSO_R2'"),
    "P3.outfall": edit_records("UPDATE records SET volume_ml = volume_ml + 1 WHERE asset = 'CSO_R2'"),
    "P3.reading_period": edit_records("DELETE FROM records WHERE kind = 'overflow' AND time_ms = 900000"),
    "P3.spill_total": add_to_water("flood_ml", 1),
    "P3.totaliser": edit_records("UPDATE records SET volume_ml = -1 WHERE asset = 'CSO_R2'"),
    "P4.1.holdings": edit_trace(
        "holdings", lambda rows: [row | {"flow_lps": float(row["flow_lps"]) + 0.001} for row in rows]),
    "P4.2.relay_offer": set_columns("holdings", flow_lps=0),
    "P4.3.owner_offer": set_columns("offers", offer_lps=1e6),
    "P4.4.release": set_columns("releases", flow_lps=100_000, reason="safety"),
    "P4.4.runoff": edit_trace(
        "runoff", lambda rows: [row | {"flow_lps": 1.5 * float(row["flow_lps"])} for row in rows]),
    "P4.5.overflow_shares": set_columns("limits", overflow_share_lps=1e6),
    "P4.7.shared_pipe": set_columns("holdings", flow_lps=10_000),
    "P4.loan_expiry": edit_trace("holdings", lambda rows: [
        row | {"flow_lps": 1e4} if int(row["time_ms"]) else row for row in rows]),
    "P1.left_to_model": set_columns("limits", is_left_to_model=1),
    "recovery.control": set_columns("releases", reason="hardware"),
    "recovery.mode": edit_records("UPDATE records SET reason = 'fallback' WHERE kind = 'mode'"),
}


@pytest.mark.parametrize("rule", ALTERATIONS)
def test_rule_fails_on_altered_run(rule, scenario_path, simulated_directory, tmp_path):
    directory = shutil.copytree(simulated_directory, tmp_path / "altered")
    orders_path = directory / "orders.csv"
    orders_path.write_text(ORDERS_HEADER)
    ALTERATIONS[rule](directory)
    assert check_run(scenario_path, [directory], orders_path=orders_path).violation_counts[rule] > 0


def test_every_rule_has_an_alteration(scenario_path, simulated_directory):
    assert check_run(scenario_path, [simulated_directory]).checked_counts.keys() <= (
        ALTERATIONS.keys() | PERMIT_ALTERATIONS.keys())


@pytest.fixture(scope="module")
def permit_run(tmp_path_factory):
    """At the defaults: a dry start, a shower and a cloudburst, with an outage of the historian."""
    city = tmp_path_factory.mktemp("permits") / "city"
    run_program("generate", "--sites", 40, "--seed", 90000, "--storm-kinds", "cells", "--out", city)
    header = (city / "rain/cells.csv").read_text().splitlines()[0]
    rows = [f"{5 * index}" + f",{rate}" * header.count(",")
            for index, rate in enumerate([0] * 38 + [8] * 6 + [40, 150, 150, 0])]
    (city / "rain/cells.csv").write_text("\n".join([header, *rows, ""]))
    with open(city / "cells.toml", "a") as file:
        file.write('\n[[fault]]\nkind = "historian_outage"\nstart_s = 12000\nduration_s = 2000\n')
    run_program("run", city / "cells.toml", "--trace", "--duration-h", 5, "--threads", 1,
                "--out", city / "run")
    return city / "cells.toml", city / "run"


PERMIT_ALTERATIONS = {
    "P4.6.revocation": edit_records("UPDATE records SET time_ms = time_ms + 600000 WHERE kind = 'permit'"),
    "P4.6.rest": edit_records("DELETE FROM records WHERE kind = 'permit' AND time_ms > 11000000"),
    "P4.6.return": set_columns("releases", reason="mesh"),
    "P4.6.revoking_rain": edit_records("UPDATE records SET reason = 'revoked_by_rain' WHERE reason = 'dry'"),
    "P4.6.dry_gauges": edit_records("UPDATE records SET reason = 'dry' WHERE reason = 'revoked_by_rain'"),
}


def test_a_run_under_permits_keeps_every_promise(permit_run):
    findings = check_run(permit_run[0], [permit_run[1]])
    assert not findings.violation_counts, findings.format_report()
    assert findings.checked_counts.keys() >= PERMIT_ALTERATIONS.keys()


@pytest.mark.parametrize("rule", PERMIT_ALTERATIONS)
def test_permit_rule_fails_on_altered_run(rule, permit_run, tmp_path):
    directory = shutil.copytree(permit_run[1], tmp_path / "altered")
    PERMIT_ALTERATIONS[rule](directory)
    assert check_run(permit_run[0], [directory]).violation_counts[rule] > 0


def test_a_site_that_never_regains_its_permit_is_a_violation(permit_run: tuple[Path, Path],
                                                             tmp_path: Path) -> None:
    directory = shutil.copytree(permit_run[1], tmp_path / "altered")
    edit_records("UPDATE records SET kind = 'unused' "
                 "WHERE kind = 'permit' AND (time_ms > 11000000 OR reason = 'resting')")(directory)
    assert check_run(permit_run[0], [directory]).violation_counts["P4.6.dry_gauges"] > 0


def copy_with_unbacked_release(simulated_directory, tmp_path):
    """N3 releases 3 m3/s from 60 to 1,800 s, without a holding."""
    directory = shutil.copytree(simulated_directory, tmp_path / "altered")
    for edit in (
        set_columns("holdings", flow_lps=0),
        set_columns("release_states", depth_m=0, peak_depth_m=0, gate_opening=0, uncontrolled_fraction=0),
        edit_trace("releases", lambda rows: [
            row | {"flow_lps": 3000 * (row["site"] == "N3" and 60_000 < int(row["time_ms"]) <= 1_800_000)}
            for row in rows]),
    ):
        edit(directory)
    return directory


@pytest.mark.parametrize("runoff_rows, overflow_site, is_exempt", [
    ([(60, "N3", 30)], None, True),
    ([(60, "N3", 29.9)], None, False),
    ([(60, "N3", 15), (60, "N4", 15)], None, True),
    ([(60, "N3", 15), (60, "N4", 15)], "N4", False),
    ([(60, "R2", 30)], None, False),
    ([(120, "N3", 30)], None, True),
    ([(180, "N3", 30)], None, False),
    # The release ends at 1,800 s. Routing, the touched minute and the lookback cover 8 + 1 + 5 minutes.
    ([(60, "N3", 30), (960, "N3", 0)], None, True),
    ([(60, "N3", 30), (900, "N3", 0)], None, False),
])
def test_cloudburst_exempts_release(runoff_rows, overflow_site, is_exempt, scenario_path, simulated_directory,
                                    tmp_path):
    """N3 lies between N4 and R2. Its flood flow is 80 L/s."""
    directory = copy_with_unbacked_release(simulated_directory, tmp_path)
    for edit in (
        edit_trace("limits", lambda rows: [
            row | {"flood_flow_lps": 80, "is_overflow": int(row["site"] == overflow_site)} for row in rows]),
        edit_trace("runoff", lambda _: [{"time_ms": 1000 * time_s, "site": site, "flow_lps": flow_lps}
                                        for time_s, site, flow_lps in runoff_rows]),
    ):
        edit(directory)
    assert (check_run(scenario_path, [directory]).violation_counts["P4.4.release"] == 0) == is_exempt


@pytest.mark.parametrize("share_lps, runoff_lps, last_draw_s, is_backed", [
    (3000, 50, 1800, True), (2000, 50, 1800, False), (3000, 49, 1800, False), (3000, 50, 1200, False)])
def test_draw_in_rain_backs_release(share_lps, runoff_lps, last_draw_s, is_backed, scenario_path,
                                    simulated_directory, tmp_path):
    directory = copy_with_unbacked_release(simulated_directory, tmp_path)
    set_columns("limits", flood_flow_lps=0, draw_threshold_lps=50, overflow_share_lps=share_lps)(directory)
    edit_trace("runoff", lambda _: [{"time_ms": 0, "site": "N3", "flow_lps": runoff_lps}])(directory)
    (directory / "trace/overflow_draws.csv").write_text(
        "time_ms,site,flow_lps\n"
        + "".join(f"{1000 * time_s},N3,3000\n" for time_s in range(60, last_draw_s, 10)))
    assert (check_run(scenario_path, [directory]).violation_counts["P4.4.release"] == 0) == is_backed


@pytest.mark.parametrize("excess_lps, violation_count", [(-1, 0), (1, 1)])
def test_full_owner_offers_no_overflow_capacity(excess_lps, violation_count, scenario_path,
                                                simulated_directory, tmp_path):
    scenario = Scenario(scenario_path)
    model = scenario.model
    outlet_lps = model.compute_capacity_lps(model.links["G_R2"], scenario.sites["R2"].max_depth_m)
    offer_lps = 1.15 * outlet_lps + 5 + excess_lps
    directory = shutil.copytree(simulated_directory, tmp_path / "altered")
    edit_trace("depths", lambda _: [{"time_ms": 60_000, "site": "R2", "depth_m": 9}])(directory)
    edit_trace("offers", lambda _: [{"time_ms": 600_000, "site": "R2", "offer_lps": offer_lps}])(directory)
    assert check_run(scenario_path, [directory]).violation_counts["P4.3.owner_offer"] == violation_count
