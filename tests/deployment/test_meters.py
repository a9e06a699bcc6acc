"""P3: one controller and the historian, with a meter that misbehaves."""

import contextlib
import csv
import json
import re
import shutil
import sqlite3
from collections.abc import Callable
from datetime import datetime, timedelta, timezone

import pytest

from conftest import SPEED, Pilot, replace_text, run_program, wait_until

# Two or three requests make a sample, and a reading is confirmed after seven samples.
CONFIRMING_READ_COUNT = 40
WRITE_REGISTER = 6
# At R2, this level neither shows a spill nor rules one out.
LEVEL_NEAR_CREST_M = 1.7


def start_site(pilot, initial_litres=0, level_m=0.3):
    replace_text(pilot.path / "field.toml", r"(CSO_R2 = .*offset = )[-\d.]+",
                 rf"\g<1>{-initial_litres / 1000}")
    pilot.commission()
    plc = pilot.start_plc("R2")
    plc.total_litres = initial_litres
    plc.level_m = level_m
    pilot.start_program("historian")
    pilot.start_program("R2")
    wait_until(lambda: pilot.list_sites_with("overflow"))
    return plc


def set_meter(plc, litres):
    plc.total_litres = litres
    plc.wait_for_reads(CONFIRMING_READ_COUNT)


def count_unknown_volumes(pilot):
    return pilot.query("SELECT count(*) FROM records WHERE kind = 'overflow' AND volume_ml IS NULL")[0][0]


def test_an_implausible_step_is_an_alarm_and_unknown_everywhere(pilot, fetch_dashboard):
    plc = start_site(pilot, 5_000_000)
    set_meter(plc, 0xFFFF_FFFF)
    set_meter(plc, 5_000_000)
    pilot.add_spill("R2", 10_000)
    # Unknown are every reading of the wrong value, the step back from it, and nothing else.
    assert pilot.query("SELECT reason, total_ml FROM records WHERE kind = 'overflow' "
                       "AND (volume_ml IS NULL) != (total_ml > 10000000)") == [("jump", 0)]
    assert pilot.query("SELECT DISTINCT asset FROM records WHERE reason = 'meter_fault'") == [("CSO_R2",)]

    pilot.run_command("report")
    with open(pilot.deployment / "spills.csv") as file:
        volumes = [row["volume_m3"] for row in csv.DictReader(file) if row["outfall"] == "CSO_R2"]
    assert volumes == ["", "", "10.000000"]

    wait_until(lambda: json.loads(fetch_dashboard("/api/state"))["spills"])
    state = json.loads(fetch_dashboard("/api/state"))
    assert [(spill["total_ml"], spill["has_unknown_volume"]) for spill in state["spills"]] == [(10**7, True)]
    assert "meter_fault" in [alarm["alarm"] for alarm in state["alarms"]]


def test_a_period_that_ends_or_begins_in_an_outage_gets_no_share_of_its_volume(pilot):
    plc = start_site(pilot)
    pilot.add_spill("R2", 1000)
    wait_until(lambda: pilot.query("SELECT 1 FROM records WHERE kind = 'overflow' AND reason = 'stop'"))
    pilot.kill_program("R2")
    [(killed_ms,)] = pilot.query("SELECT time_ms FROM heartbeat")
    edge_s = killed_ms // 1000 + 240
    wait_until(lambda: pilot.query("SELECT 1 FROM heartbeat WHERE time_ms > ?", 1000 * edge_s + 60_000))
    plc.total_litres += 3000
    pilot.start_program("R2")
    wait_until(lambda: pilot.sum_spill_ml("R2") == 4_000_000)

    def read_return(*arguments):
        pilot.run_command("report", *arguments)
        with open(pilot.deployment / "return.csv") as file:
            row = next(row for row in csv.DictReader(file) if row["outfall"] == "CSO_R2")
        return float(row["volume_m3"] or 0), float(row["suspect_volume_m3"]), row["complete"]

    start_unix_s = pilot.read_config("historian")["program"]["calendar"]["start_unix_s"]
    edge = f"{datetime.fromtimestamp(start_unix_s + edge_s, timezone.utc):%FT%TZ}"
    assert read_return("--to", edge) == (1, 0, "false")
    assert read_return("--from", edge) == (0, 3, "false")
    assert read_return()[:2] == (4, 0)


def test_what_a_meter_counts_under_its_fault_bit_or_across_a_reset_is_suspect(pilot):
    replace_text(pilot.path / "field.toml", r"^(totalisers\.CSO_R2 = .*) }$",
                 r"\1, fault = { address = 30, bit = 3 }, reset_counter = { address = 31 } }")
    plc = start_site(pilot, 7000)
    pilot.add_spill("R2", 1000)
    plc.setValues(WRITE_REGISTER, 30, [0b1000, 0])
    wait_until(lambda: pilot.query("SELECT 1 FROM records WHERE kind = 'meter' AND reason = 'fault'"))
    plc.total_litres += 500
    plc.setValues(WRITE_REGISTER, 30, [0b0111, 0])
    wait_until(lambda: pilot.query("SELECT 1 FROM records WHERE suspect_volume_ml = 500000"))
    pilot.kill_program("R2")
    plc.total_litres += 20
    plc.setValues(WRITE_REGISTER, 31, [1])
    pilot.start_program("R2")
    wait_until(lambda: pilot.query("SELECT 1 FROM records WHERE suspect_volume_ml = 20000"))
    assert pilot.sum_spill_ml("R2") == 1_000_000
    assert pilot.query("SELECT asset, value, raw_count_ml FROM records WHERE reason = 'good'") == [
        ("CSO_R2", 0, 7_000_000), ("CSO_R2", 0, 8_500_000), ("CSO_R2", 1, 8_520_000)]


@pytest.mark.parametrize("key, keys, message", [
    ("totalisers.CSO_R2", "fault = { bit = 3 }", "fault.address is missing"),
    ("totalisers.CSO_R2", "fault = { address = 30, bit = 16 }", "fault.bit is 16"),
    ("totalisers.CSO_R2", "fault = { address = 1002 }", "fault has address 1002, within the control block"),
    ("totalisers.CSO_R2", "reset_counter = { address = 31, bit = 0 }", "reset_counter is a single bit"),
    ("actuators.G_R2.position", "fault = { address = 30 }", "apply only to a totaliser")])
def test_a_bad_fault_bit_or_reset_counter_is_refused(pilot, key, keys, message):
    path = pilot.path / "field.toml"
    replace_text(path, rf"^({key} = .*) }}$", rf"\1, {keys} }}")
    result = run_program("commission", pilot.scenario, "--field", path, "--out", pilot.deployment)
    assert result.returncode == 2 and "field.toml" in result.stderr and message in result.stderr


def test_a_spill_is_provisional_everywhere_until_the_gateways_have_replicas(pilot, fetch_dashboard):
    def read_marks():
        spills = [spill for spill in json.loads(fetch_dashboard("/api/state"))["spills"] if spill["total_ml"]]
        rows = [row for row in read_spill_rows(pilot, "CSO_R2") if row["volume_m3"]]
        return (pilot.query("SELECT max(is_provisional) FROM records WHERE volume_ml > 0")[0][0],
                [spill["is_provisional"] for spill in spills], [row["provisional"] for row in rows],
                '"is_provisional":true' in (pilot.deployment / "report.html").read_text())

    pilot.commission()
    pilot.start_everything()
    pilot.add_spill("R2", 1000)
    wait_until(lambda: read_marks() == (0, [False], ["false"], False))
    pilot.kill_program("historian")
    with contextlib.closing(sqlite3.connect(pilot.deployment / "historian.sqlite")) as database, database:
        database.execute("UPDATE replicated_keys SET last_sequence = 1")
    wait_until(lambda: read_marks() == (1, [True], ["true"], True))
    pilot.start_program("historian")
    wait_until(lambda: read_marks() == (0, [False], ["false"], False))
    wait_until(lambda: "stormmesh_provisional_spill_totalisers 0" in fetch_dashboard("/metrics"))


def test_a_rise_before_the_first_confirmed_reading_is_suspect_and_a_later_one_is_measured(pilot):
    replace_text(pilot.path / "field.toml", r"^totalisers\.CSO_R2 ", "totalisers.R2 ")
    pilot.commission()
    pilot.start_plc("R2").pending_steps_litres.extend([0] + [10] * 30)
    for name in ("historian", "R2"):
        pilot.start_program(name)
    wait_until(lambda: pilot.list_sites_with("overflow"))
    wait_until(lambda: pilot.query("SELECT 1 FROM records WHERE total_ml = 300000"))
    (suspect_ml,), = pilot.query("SELECT total(suspect_volume_ml) FROM records")
    assert suspect_ml > 0 and pilot.sum_spill_ml("R2") + suspect_ml == 300_000
    pilot.add_spill("R2", 2000)


def test_metrics_have_no_counter_for_an_outfall_without_a_meter(pilot, fetch_dashboard):
    replace_text(pilot.path / "field.toml", r"^totalisers\.CSO_R6 = .*", "")
    pilot.commission()
    pilot.start_everything()
    pilot.add_spill("R2", 2000)
    wait_until(lambda: 'outfall="CSO_R2"' in fetch_dashboard("/metrics"))
    metrics = fetch_dashboard("/metrics")
    assert 'outfall="CSO_R6"' not in metrics and "flood_cubic_meters_total" not in metrics


def read_spill_rows(pilot, outfall):
    pilot.run_command("report")
    with open(pilot.deployment / "spills.csv") as file:
        return [row for row in csv.DictReader(file) if row["outfall"] == outfall]


def test_a_wrong_value_on_a_count_of_zero_is_suspect_everywhere(pilot, fetch_dashboard):
    plc = start_site(pilot, level_m=LEVEL_NEAR_CREST_M)
    plc.total_litres = 65_536
    wait_until(lambda: pilot.sum_spill_ml("R2") == 65_536_000)
    set_meter(plc, 0)
    wait_until(lambda: pilot.sum_spill_ml("R2") == 0)
    assert pilot.query("SELECT total(suspect_volume_ml) FROM records") == [(65_536_000,)]
    assert [(row["volume_m3"], row["suspect_volume_m3"]) for row in read_spill_rows(pilot, "CSO_R2")] == [
        ("", "65.536000")]
    assert '"suspect_ml":65536000' in (pilot.deployment / "report.html").read_text()
    wait_until(lambda: "stormmesh_suspect_spill_cubic_meters 65.536" in fetch_dashboard("/metrics"))
    assert [(spill["total_ml"], spill["suspect_ml"])
            for spill in json.loads(fetch_dashboard("/api/state"))["spills"] if spill["suspect_ml"]] == [
        (0, 65_536_000)]


def test_an_overflow_without_a_meter_has_an_alarm_a_duration_and_a_count(pilot, fetch_dashboard):
    def read_state():
        return json.loads(fetch_dashboard("/api/state"))

    def list_level_spills():
        return [spill for spill in read_state()["spills"] if spill["level_spill_s"] > 0]

    replace_text(pilot.path / "field.toml", r"^totalisers\.CSO_R2 = .*", "")
    pilot.commission()
    pilot.start_everything()
    wait_until(lambda: "R2" in pilot.list_sites_with("overflow"))
    pilot.plcs["R2"].level_m = pilot.read_config("R2")["site"]["overflow_crest"]["depth_m"] + 0.2
    wait_until(lambda: any(spill["is_spilling"] and spill["level_spill_s"] >= 60
                           for spill in list_level_spills()))
    assert "spill" in [alarm["alarm"] for alarm in read_state()["alarms"]]

    pilot.plcs["R2"].level_m = 0.3
    wait_until(lambda: not list_level_spills()[0]["is_spilling"])
    wait_until(lambda: pilot.query("SELECT reason FROM records WHERE site = 'R2' AND kind = 'overflow' "
                                   "ORDER BY epoch DESC, sequence DESC LIMIT 1") == [("below_crest",)])
    # A controller that the machine pauses logs that time as unknown, which splits the spill.
    rows = [row for row in read_spill_rows(pilot, "CSO_R2") if row["duration_s"]]
    assert {row["volume_m3"] for row in rows} == {""}
    assert sum(int(row["count_12_24"]) for row in rows) == 1
    duration_s = sum(int(row["duration_s"]) for row in rows)
    wait_until(lambda: abs(list_level_spills()[0]["level_spill_s"] - duration_s) < len(rows))
    spill, = list_level_spills()
    assert (spill["total_ml"], spill["has_unknown_volume"], spill["level_count_12_24"]) == (0, True, 1)
    assert "meter_fault" not in [alarm["alarm"] for alarm in read_state()["alarms"]]
    assert 'total{outfall="CSO_R2"' not in fetch_dashboard("/metrics")


def test_a_meter_that_is_reset_or_reads_zero_for_a_while_loses_and_doubles_nothing(pilot):
    plc = start_site(pilot, level_m=LEVEL_NEAR_CREST_M)
    pilot.add_spill("R2", 5000)
    set_meter(plc, 0)
    set_meter(plc, 5000)
    pilot.kill_program("R2")
    plc.total_litres = 0
    pilot.start_program("R2")
    plc.wait_for_reads(CONFIRMING_READ_COUNT)
    pilot.add_spill("R2", 300)
    assert pilot.query("SELECT total(volume_ml), min(volume_ml) FROM records WHERE kind = 'overflow'") == [
        (5_300_000, 0)]


def test_a_reset_outlasts_a_replaced_disk_and_a_restart_of_the_historian(pilot):
    plc = start_site(pilot)
    pilot.add_spill("R2", 5000)
    set_meter(plc, 0)
    pilot.add_spill("R2", 300)
    for name in ("R2", "historian"):
        pilot.kill_program(name)
    shutil.rmtree(pilot.path / "R2/state")
    for name in ("R2", "historian"):
        pilot.start_program(name)
    pilot.add_spill("R2", 20)
    assert pilot.sum_spill_ml("R2") == 5_320_000
    assert count_unknown_volumes(pilot) == 1


def test_a_reset_of_a_meter_with_an_offset_loses_nothing_and_a_new_offset_doubles_nothing(pilot):
    plc = start_site(pilot, 100_000)
    pilot.add_spill("R2", 5000)
    set_meter(plc, 0)
    pilot.add_spill("R2", 300)
    pilot.kill_program("R2")
    replace_text(pilot.get_machine_path("R2"), r"(CSO_R2 = .*offset = )[-\d.]+", rf"\g<1>{-100 + 105}")
    pilot.start_program("R2")
    # Water before the first reading cannot be told from the change of offset.
    wait_until(lambda: pilot.query("SELECT 1 FROM records WHERE total_ml = 5300000"))
    assert pilot.sum_spill_ml("R2") == 5_300_000
    pilot.add_spill("R2", 20)
    assert pilot.sum_spill_ml("R2") == 5_320_000


def test_a_report_keeps_its_dates_when_the_historians_clock_is_ahead_of_its_own(pilot):
    def read_spill_start():
        pilot.run_command("report")
        with open(pilot.deployment / "spills.csv") as file:
            row, = (row for row in csv.DictReader(file) if row["volume_m3"])
        return datetime.fromisoformat(row["start_utc"])

    start_site(pilot)
    pilot.add_spill("R2", 5000)
    start = read_spill_start()
    # A later origin puts only the report's clock behind, and adds as much to each date that it prints.
    replace_text(pilot.deployment / "deployment.toml", r"(start_unix_s = )(\d+)",
                 lambda match: f"{match[1]}{int(match[2]) + 3600}")
    assert read_spill_start() == start + timedelta(hours=1)


def rename_outfalls(pilot, new_names):
    def count_readings():
        return pilot.query("SELECT count(DISTINCT site || ' ' || epoch) FROM records "
                           "WHERE kind = 'overflow' AND site IN ('R2', 'R6')")[0][0]

    expected_count = count_readings() + len(new_names)
    for path in (*pilot.path.glob("*.inp"), pilot.deployment / "field.toml"):
        replace_text(path, "|".join(new_names), lambda match: new_names[match[0]])
    pilot.apply_scenario()
    wait_until(lambda: count_readings() >= expected_count)


def read_outfall_totals(pilot):
    return pilot.query("SELECT asset, total(volume_ml), max(is_lower_bound) FROM records "
                       "WHERE kind = 'overflow' AND site IN ('R2', 'R6') GROUP BY asset ORDER BY asset")


def test_a_renamed_outfall_does_not_book_its_past_again(running_pilot):
    pilot = running_pilot
    pilot.add_spill("R2", 5000)
    pilot.add_spill("R6", 1000)
    rename_outfalls(pilot, {"CSO_R2": "CSO_NEW"})
    pilot.add_spill("R2", 20)
    rename_outfalls(pilot, {"CSO_NEW": "CSO_R2"})
    pilot.add_spill("R2", 3)
    assert read_outfall_totals(pilot) == [("CSO_NEW", 20_000, 0), ("CSO_R2", 5_003_000, 0),
                                          ("CSO_R6", 1_000_000, 0)]


def read_return_rows(pilot: Pilot, *arguments: str) -> dict[str, dict[str, str]]:
    pilot.run_command("report", *arguments)
    with open(pilot.deployment / "return.csv") as file:
        return {row["outfall"]: row for row in csv.DictReader(file)}


def test_each_name_of_a_renamed_outfall_has_its_own_time_and_one_12_24_sequence(running_pilot: Pilot) -> None:
    def read_figures(*arguments: str) -> dict[str, tuple[float, int]]:
        return {name: (float(row["volume_m3"]), int(row["count_12_24"]))
                for name, row in read_return_rows(pilot, *arguments).items() if name in ("CSO_R2", "CSO_NEW")}

    pilot = running_pilot
    pilot.add_spill("R2", 5000)
    rename_outfalls(pilot, {"CSO_R2": "CSO_NEW"})
    pilot.add_spill("R2", 20)
    assert read_figures() == {"CSO_R2": (5, 1), "CSO_NEW": (0.02, 0)}
    [(time_ms,)] = pilot.query("SELECT min(time_ms) FROM records WHERE asset = 'CSO_NEW'")
    start_unix_s = pilot.read_config("historian")["program"]["calendar"]["start_unix_s"]
    edge = f"{datetime.fromtimestamp(start_unix_s + time_ms // 1000, timezone.utc):%FT%TZ}"
    assert list(read_figures("--from", edge)) == ["CSO_NEW"]
    rename_outfalls(pilot, {"CSO_NEW": "CSO_R2"})
    pilot.add_spill("R2", 3)
    assert read_figures() == {"CSO_R2": (5.003, 1), "CSO_NEW": (0.02, 0)}


def test_an_outfall_follows_its_meter_from_a_revoked_site(
        running_pilot: Pilot, fetch_dashboard: Callable[[str], str]) -> None:
    pilot = running_pilot
    pilot.wait_for_reading("R6")
    pilot.kill_program("R6")
    pilot.run_command("revoke", "R6")
    pilot.edit_sites(r"^R6,.*\n", "")
    path = pilot.deployment / "field.toml"
    line, = re.findall(r"totalisers\.CSO_R6.*\n", path.read_text())
    replace_text(path, re.escape(line), "")
    replace_text(path, r"^\[sites\.N4\.modbus\]\n", rf"\g<0>{line}")
    pilot.apply_scenario()
    pilot.wait_for_reading("N4")
    pilot.plcs["N4"].pending_steps_litres.extend([1] * 100_000)
    outfalls = wait_until(lambda: re.findall(r'active_alarm{alarm="spill",site="N4",outfall="(\w*)"',
                                             fetch_dashboard("/metrics")))
    assert outfalls == ["CSO_R6"]


def test_a_rename_in_letter_case_alone_changes_no_site(pilot):
    pilot.commission()
    for path in pilot.path.glob("*.inp"):
        replace_text(path, "CSO_R2|G_R2", lambda match: match[0].lower())
    assert "No changes." in pilot.apply_scenario("--offline")


def test_an_offset_that_is_too_high_at_commissioning_books_no_water(pilot):
    pilot.commission()
    pilot.start_plc("R2").total_litres = 5000
    for name in ("historian", "R2"):
        pilot.start_program(name)
    wait_until(lambda: pilot.list_sites_with("overflow"))
    assert pilot.sum_spill_ml("R2") == 0
    assert count_unknown_volumes(pilot) == 1


def test_two_outfalls_that_swap_their_names_book_no_volume_again(running_pilot):
    pilot = running_pilot
    pilot.add_spill("R2", 5000)
    pilot.add_spill("R6", 1000)
    rename_outfalls(pilot, {"CSO_R2": "CSO_R6", "CSO_R6": "CSO_R2"})
    pilot.add_spill("R2", 20)
    pilot.add_spill("R6", 3)
    assert read_outfall_totals(pilot) == [("CSO_R2", 5_003_000, 1), ("CSO_R6", 1_020_000, 1)]


@pytest.mark.parametrize("key, value", [("offset", "-95"), ("scale", "0.00105")])
def test_a_point_edited_at_the_site_books_no_water(pilot, key, value):
    start_site(pilot, 100_000)
    for name in ("R2", "historian"):
        pilot.kill_program(name)
    shutil.rmtree(pilot.path / "R2/state")
    replace_text(pilot.get_machine_path("R2"), rf"(CSO_R2 = .*{key} = )[-\d.]+", rf"\g<1>{value}")
    for name in ("historian", "R2"):
        pilot.start_program(name)
    wait_until(lambda: pilot.query("SELECT 1 FROM records WHERE total_ml = 5000000"))
    assert pilot.sum_spill_ml("R2") == 0
    assert count_unknown_volumes(pilot) == 1


def test_a_plc_address_edited_at_the_site_books_no_water(pilot):
    start_site(pilot)
    pilot.kill_program("R2")
    pilot.start_plc("R6").total_litres = 5000
    # With another site's stamp it would give no reading at all.
    pilot.plcs["R6"].program.test_stamp = pilot.plcs["R2"].program.test_stamp
    replace_text(pilot.get_machine_path("R2"),
                 *(pilot.read_config(site)["modbus"]["tcp"] for site in ("R2", "R6")))
    pilot.start_program("R2")
    wait_until(lambda: pilot.query("SELECT 1 FROM records WHERE total_ml = 5000000"))
    assert pilot.sum_spill_ml("R2") == 0
    assert count_unknown_volumes(pilot) == 1


def test_a_clock_that_is_set_forward_while_its_controller_is_down_does_not_lengthen_a_spill(pilot):
    step_s = 500
    plc = start_site(pilot, 7000, LEVEL_NEAR_CREST_M)

    def spill_until(*queries: str) -> None:
        def add_water() -> bool:
            plc.pending_steps_litres[:] = [10] * 100
            return all(map(pilot.query, queries))

        wait_until(add_water)

    spill_until("SELECT 1 FROM records WHERE volume_ml > 0", "SELECT 1 FROM levels")
    pilot.kill_program("R2")
    start_unix_s = pilot.read_config("R2")["program"]["calendar"]["start_unix_s"]
    replace_text(pilot.get_machine_path("R2"), r"^start_unix_s = .*",
                 f"start_unix_s = {start_unix_s - step_s // SPEED}")
    pilot.start_program("R2")
    spill_until("SELECT 1 FROM clock_steps WHERE epoch > 1",
                "SELECT 1 FROM records WHERE epoch > 1 AND reason = 'continue'")
    plc.level_m = 0.3
    plc.pending_steps_litres.clear()
    wait_until(lambda: pilot.query("SELECT 1 FROM records WHERE epoch > 1 AND reason = 'stop'"))

    pilot.run_command("report")
    with open(pilot.deployment / "spills.csv") as file:
        durations_s = [int(row["duration_s"]) for row in csv.DictReader(file) if row["duration_s"]]
    [(span_ms,)] = pilot.query("SELECT max(time_ms) - min(time_ms) FROM records WHERE volume_ml > 0")
    assert span_ms > 1000 * step_s
    # A reading precedes its record by up to a minute, and the step is measured to 30 s.
    assert durations_s == [pytest.approx(span_ms / 1000 - step_s, abs=60)]
