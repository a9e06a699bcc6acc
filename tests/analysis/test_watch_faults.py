"""What the dashboard's page shows when controllers, the historian or the launcher stop."""

import json
import re
import signal

import pytest
from conftest import SITE_NAME, append_table, find_site_index, run_storm
from dashboard import SECRET, confirm_dialog, start_control_room, start_watcher


def test_a_crashed_site_is_named_and_its_alarm_is_acknowledged_and_shelved_in_the_historian(page, city_copy):
    append_table(city_copy / "scenario.toml", "fault", kind="crash", start_s=600, duration_s=80_000,
                 sites=[SITE_NAME])
    alarm = f"[data-key='down {find_site_index(city_copy, SITE_NAME)}']"
    with start_control_room(city_copy, "--speed", 100) as (launcher, watcher):
        page.open(watcher.url)
        page.search_asset(SITE_NAME)
        page.wait_for_text(f"#active-alarms {alarm}", "Unreachable")
        mode, level, position = page.read_table("#asset-status")[:3]
        assert mode[1] == "unreachable" and "Reported by" in page.read_text("#asset-status .notice")
        assert re.fullmatch(r"unknown; was [\d.]+ m, .* ago", level[1])
        assert re.fullmatch(r"unknown; was \d+%, .* ago", position[1])
        assert "24 of 24" not in page.read_text("#tiles")
        page.wait_until(page.find(".site-charts").is_displayed)

        page.press_button(f"{alarm} .acknowledge")
        assert confirm_dialog(page, "day shift", watcher.key) == ""
        page.wait_for_text(f"#active-alarms {alarm}", "Acknowledged by day shift")
        page.press_button(f"{alarm} .shelve")
        assert confirm_dialog(page, "<b>planner</b>", watcher.key) == ""
        assert launcher.query("SELECT alarm, action, author FROM alarm_actions ORDER BY action_id") == [
            ("down", "acknowledge", "day shift"), ("down", "shelve", "<b>planner</b>")]

        with start_watcher(launcher.directory, SECRET) as second_watcher:
            page.open(second_watcher.url)
            assert "Shelved by <b>planner</b>" in page.read_text(f"#shelved-alarms {alarm}")
            page.press_button(".list-panel > details:last-child > summary")
            page.press_button(f"{alarm} .unshelve")
            assert confirm_dialog(page, "planner", second_watcher.key) == ""
            page.wait_for_text(f"#active-alarms {alarm}", "Acknowledged by day shift")


def test_an_outage_that_ends_unacknowledged_stays_listed_and_leaves_a_gap_in_the_history(page, city_copy):
    append_table(city_copy / "heavy.toml", "fault", kind="crash", start_s=7200, duration_s=900,
                 sites=[SITE_NAME])
    site = find_site_index(city_copy, SITE_NAME)
    with start_watcher(run_storm(city_copy, city_copy.parent / "run")) as watcher:
        page.open(watcher.url)
        assert "Cleared at" in page.read_text(f"#returned-alarms [data-key='down {site}']")
        statuses = json.loads(watcher.send_request(f"/api/events/{site}")[1])["statuses"]
        [index] = statuses["gap_indices"]
        assert statuses["time_s"][index - 1] <= 7200 and statuses["time_s"][index] >= 8100


@pytest.mark.parametrize("role", ["historian", "launcher"])
def test_a_stopped_process_raises_a_warning_until_it_resumes(page, city_copy, role):
    with start_control_room(city_copy, "--speed", 60) as (launcher, watcher):
        def send_signal(number):
            if role == "launcher":
                launcher.process.send_signal(number)
            else:
                launcher.signal_children(number, role)
        page.open(watcher.url)
        send_signal(signal.SIGSTOP)
        page.wait_for_text("#notices", f"The {role} has stopped")
        assert page.read_text("#clock .badge") == "stalled"
        assert "alarms are unknown" in page.read_text(".list-panel")
        assert not any("spill" in name for name in watcher.read_metrics())
        send_signal(signal.SIGCONT)
        page.wait_for_text("#clock .badge", "running")


def test_a_restarted_historian_names_the_site_that_it_lacks(page, city_copy):
    append_table(city_copy / "scenario.toml", "fault", kind="crash", start_s=60, duration_s=80_000,
                 sites=[SITE_NAME])
    with start_control_room(city_copy, "--speed", 30) as (launcher, watcher):
        page.open(watcher.url)
        page.wait_until(lambda: watcher.read_state()["time_s"] > 70)
        launcher.signal_children(signal.SIGKILL, "historian")
        page.wait_until(lambda: SITE_NAME in page.list_texts("#notices .link"))
        assert SITE_NAME in watcher.read_state()["missing_site_names"]
