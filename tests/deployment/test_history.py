"""A deployment's history: backups, restores, damage, levels and exports, as in docs/historian.md."""

import contextlib
import json
import shutil
import re
import sqlite3
import subprocess
import time

from analysis.dashboard import start_watcher
from cluster.conftest import read_csv, wait_until
from conftest import OWN_STORE, PROGRAM, FIRST_CLOCK_EPOCH, replace_text

RECORD_QUERY = "SELECT site, epoch, sequence, time_ms, kind, asset, value, volume_ml, reason FROM records"
LEVEL_QUERY = "SELECT site, time_ms, depth_m, asset, position FROM levels"


def run_sql(pilot, statement):
    with contextlib.closing(sqlite3.connect(pilot.deployment / "historian.sqlite", timeout=60)) as database:
        with database:
            assert database.execute(statement).rowcount > 0


def test_p2_a_restore_after_a_disk_loss_gives_back_every_record_and_level(running_pilot):
    pilot = running_pilot
    backup = pilot.path / "backup.sqlite"
    pilot.add_spill("R6", 100)
    wait_until(lambda: len({row[0] for row in pilot.query(LEVEL_QUERY)}) == len(pilot.list_sites()))
    levels = set(pilot.query(LEVEL_QUERY))
    assert "verified" in pilot.run_command("backup", backup)
    pilot.add_spill("R6", 200)
    records = set(pilot.query(RECORD_QUERY))
    assert "stop that first" in pilot.run_command("restore", backup, *OWN_STORE, expected_status=2)

    pilot.kill_program("historian")
    (pilot.deployment / "historian.sqlite").unlink()
    assert (pilot.deployment / "historian.sqlite-wal").stat().st_size > 0
    pilot.run_command("restore", backup, *OWN_STORE)
    pilot.start_program("historian")
    wait_until(lambda: set(pilot.query(RECORD_QUERY)) >= records)
    assert set(pilot.query(LEVEL_QUERY)) >= levels
    assert not list(pilot.deployment.glob("*malformed*"))


def test_backup_opens_the_store_only_for_reading_and_the_historian_records_it(running_pilot):
    pilot = running_pilot
    backup_path, trace_path = pilot.path / "backup.sqlite", pilot.path / "trace"
    # LeakSanitizer cannot run under ptrace, so the exit status says nothing.
    subprocess.run(["strace", "-f", "-o", trace_path, "-e", "trace=openat", PROGRAM, "backup",
                    pilot.deployment, backup_path], capture_output=True)
    assert set(re.findall(r'/historian\.sqlite", (O_RD\w+)', trace_path.read_text())) == {"O_RDONLY"}
    assert pilot.query("SELECT backup_path FROM store_state") == [(str(backup_path.resolve()),)]
    assert pilot.query("SELECT count(DISTINCT site_id) FROM backup_keys") == [(len(pilot.list_sites()),)]

    pilot.kill_program("historian")
    assert "does not know of this backup" in pilot.run_command("backup", pilot.path / "second.sqlite")
    assert pilot.query("SELECT backup_path FROM store_state") == [(str(backup_path.resolve()),)]


def test_p2_a_running_deployment_moves_to_another_store(running_pilot):
    pilot = running_pilot
    pilot.add_spill("R6", 100)
    pilot.run_command("backup", pilot.path / "backup.sqlite")
    pilot.add_spill("R6", 200)
    pilot.run_command("restore", pilot.path / "backup.sqlite", "--store", "new.sqlite")
    replace_text(pilot.deployment / "field.toml", "historian.sqlite", "new.sqlite")
    pilot.apply_scenario()
    with contextlib.closing(sqlite3.connect(pilot.deployment / "new.sqlite", timeout=60)) as database:
        wait_until(lambda: database.execute("SELECT sum(volume_ml) FROM records").fetchall() == [(300_000,)])


def test_p2_a_restore_under_the_historian_leaves_the_true_lockout_on_the_page(running_pilot):
    pilot = running_pilot
    store, backup = pilot.deployment / "historian.sqlite", pilot.path / "backup.sqlite"
    pilot.send_order("lockout", "G_R2")
    subprocess.run(["sqlite3", "-cmd", ".timeout 60000", store, f".backup '{backup}'"], check=True)
    pilot.send_order("release", "G_R2")
    pilot.send_order("lockout", "G_R6")
    with start_watcher(pilot.deployment) as watcher:
        site_names = [site["catalogue"]["name"] for site in pilot.read_config("historian")["sites"]]

        def list_locked_sites():
            return [site_names[order["site"]] for order in watcher.read_state()["orders"]
                    if order["action"] == "lockout" and "acknowledged_s" in order and "ended_s" not in order]

        wait_until(lambda: list_locked_sites() == ["R6"])
        subprocess.run(["sqlite3", "-cmd", ".timeout 60000", store, f".restore '{backup}'"], check=True)
        pilot.wait_for_log("historian", "content was replaced")
        wait_until(lambda: list_locked_sites() == ["R6"])


def test_p2_a_running_historian_repairs_a_damaged_volume(running_pilot):
    pilot = running_pilot
    pilot.add_spill("R6", 100)
    run_sql(pilot, "UPDATE record_rows SET volume_ml = volume_ml + 65536 WHERE volume_ml > 0")
    pilot.wait_for_log("historian", "is damaged")
    wait_until(lambda: pilot.sum_spill_ml("R6") == 100_000 and not pilot.list_sites_with("gap"))
    wait_until(lambda: not pilot.query("SELECT * FROM store_alarms WHERE cleared_ms IS NULL"))


def test_p2_a_wiped_historian_gives_a_wiped_shadow_site_no_used_epoch(pilot):
    pilot.commission("shadow")
    pilot.start_everything()
    boot_query = "SELECT epoch FROM records WHERE kind = 'boot' AND site = 'N7'"
    [(boot_ms,)] = pilot.query("SELECT time_ms FROM records WHERE kind = 'boot' AND site = 'N7'")
    # Two rounds of replication.
    wait_until(lambda: pilot.query("SELECT time_ms FROM heartbeat")[0][0] > boot_ms + 900_000)
    pilot.kill_program("historian")
    pilot.kill_program("N7")
    shutil.rmtree(pilot.path / "N7")
    for path in pilot.deployment.glob("historian.sqlite*"):
        path.unlink()
    pilot.start_program("N7")
    pilot.start_program("historian")
    wait_until(lambda: pilot.list_sites_with("boot") and len(pilot.query(boot_query)) == 2)
    (first_epoch,), (second_epoch,) = pilot.query(boot_query)
    assert first_epoch == 1 and second_epoch >= FIRST_CLOCK_EPOCH
    assert not pilot.query("SELECT * FROM conflicts")


def test_no_export_loses_the_levels_of_an_earlier_one(running_pilot):
    pilot = running_pilot
    wait_until(lambda: len(pilot.query("SELECT DISTINCT time_ms / 1000 FROM levels")) > 3)
    pilot.kill_program("historian")
    [(middle_s,)] = pilot.query("SELECT (min(time_ms) + max(time_ms)) / 2000 + 1 FROM levels")
    start_unix_s = pilot.read_config("historian")["program"]["calendar"]["start_unix_s"]
    boundary = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(start_unix_s + middle_s))
    export_directory = pilot.deployment / "export"
    export_directory.mkdir()
    expected_texts = {"time,node,depth_m\n2020-01-01T00:00:00Z,R2,1\n"}  # Of an earlier release.
    (export_directory / "node_series.csv").write_text(*expected_texts)

    def export_period(*options):
        pilot.run_command("export", *options)
        expected_texts.add((export_directory / "node_series.csv").read_text())

    for option in ("--to", "--from", "--to"):
        export_period(option, boundary)
    run_sql(pilot, "DELETE FROM level_rows WHERE site_id = 0")  # As the thinning does.
    export_period("--to", boundary)
    pilot.run_command("export")
    assert len(expected_texts) == 4
    assert sorted(path.read_text() for path in export_directory.glob("periods/*/node_series.csv")) == \
        sorted(expected_texts)


def test_levels_outlast_the_status_history_and_are_exported(running_pilot):
    pilot = running_pilot
    wait_until(lambda: len({row[0] for row in pilot.query(LEVEL_QUERY)}) == len(pilot.list_sites()))
    pilot.kill_program("historian")
    run_sql(pilot, "DELETE FROM status_history")
    levels = pilot.query(LEVEL_QUERY)
    assert {asset for site, _, _, asset, _ in levels if site == "R2"} == {"G_R2"}
    assert {(asset, position) for site, _, _, asset, position in levels if site == "N4"} == {(None, None)}

    def format_time(time_ms):
        start_unix_s = pilot.read_config("historian")["program"]["calendar"]["start_unix_s"]
        return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(start_unix_s + time_ms // 1000))

    pilot.run_command("export")
    export_directory = pilot.deployment / "export"
    assert sorted((row["time"], row["node"], float(row["depth_m"]))
                  for row in read_csv(export_directory / "node_series.csv")) == \
        sorted({(format_time(time_ms), site, depth_m) for site, time_ms, depth_m, _, _ in levels})
    assert sorted((row["time"], row["link"], float(row["capacity"]))
                  for row in read_csv(export_directory / "link_series.csv")) == \
        sorted((format_time(time_ms), asset, position) for _, time_ms, _, asset, position in levels if asset)
    assert [(row["site"], int(row["epoch"]), row["state"])
            for row in read_csv(export_directory / "epoch_ends.csv")] == \
        pilot.query("SELECT site, epoch, state FROM epoch_ends ORDER BY 1, 2") != []
    assert read_csv(export_directory / "unverified_rows.csv") == []
    run_sql(pilot, "UPDATE level_rows SET checksum = 0")
    pilot.run_command("export")
    ranges = read_csv(export_directory / "unverified_rows.csv")
    assert sum(int(row["row_count"]) for row in ranges) == len(levels)
    pilot.run_command("export", "--format", "geojson", "--crs", "EPSG:25832")
    features = json.loads((export_directory / "network.geojson").read_text())["features"]
    [properties] = [feature["properties"] for feature in features if feature["properties"]["name"] == "R2"]
    assert properties["peak_depth_m"] == max(depth_m for site, _, depth_m, _, _ in levels if site == "R2") > 0


def test_a_reading_at_the_start_of_the_reported_period_counts_as_one(running_pilot):
    pilot = running_pilot
    wait_until(lambda: pilot.list_sites_with("overflow") == ["I1", "INLET", "R2", "R6"])
    pilot.kill_program("historian")
    run_sql(pilot, "UPDATE record_rows SET time_ms = 0, checksum = NULL")
    record_path = pilot.deployment / "deployment.toml"
    replace_text(record_path, "^start_unix_s = .*", f"start_unix_s = {int(time.time())}")
    replace_text(record_path, "^clock_speed = .*", "clock_speed = 1")
    pilot.run_command("report")
    assert all(row["volume_m3"] for row in read_csv(pilot.deployment / "spills.csv"))
