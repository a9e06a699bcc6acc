"""Two operators at one pump, each on a page of their own, and a page that stays open across changes."""

import contextlib
import json
import shutil
import signal

from browser import Page
from cluster.conftest import SECRET, TIMEOUT_S, wait_until
from conftest import GATE_NAME, SITE_NAME, append_table, find_pump_station, read_rows, write_rows
from dashboard import confirm_dialog, review_order, start_cluster, start_control_room, start_watcher
from selenium.webdriver.support.select import Select


@contextlib.contextmanager
def open_second_page(page, url, asset):
    first_handle = page.driver.current_window_handle
    page.driver.switch_to.new_window("window")
    try:
        second_page = Page(page.driver)
        second_page.open(url)
        second_page.search_asset(asset)
        yield second_page
    finally:
        page.driver.close()
        page.driver.switch_to.window(first_handle)


def lock_out(page, watcher, author):
    review_order(page, "lockout")
    assert confirm_dialog(page, author, watcher.key) == ""
    page.wait_for_text("#active-orders", f"lockout by {author} in force")


def review_release(page, action, author):
    Select(page.find("[name=action]")).select_by_visible_text(action)
    [text] = [text for text in page.list_texts("[name=target] option") if f"by {author} " in text]
    Select(page.find("[name=target]")).select_by_visible_text(text)
    page.press_button("#order-form button")
    return page.read_text("dialog[open] h2")


def list_latch_commands(launcher):
    return [row[0] for row in launcher.query("SELECT reason FROM records WHERE kind = 'latch'")]


def list_applied_latch_commands(launcher):
    """A command that misses its deadline is logged as not applied, and is then repeated."""
    return [row[0] for row in launcher.query(
        "SELECT latch.reason FROM records AS latch JOIN records AS outcome USING (site, epoch) "
        "WHERE latch.kind = 'latch' AND outcome.kind = 'outcome' AND outcome.reason = 'applied' "
        "AND outcome.command_sequence = latch.sequence ORDER BY epoch, latch.sequence")]


def test_each_crew_releases_only_its_own_lockout(page, city_copy):
    _, pump, _ = find_pump_station(city_copy)
    with start_control_room(city_copy, "--speed", 60) as (launcher, watcher):
        page.open(watcher.url)
        page.search_asset(pump)
        lock_out(page, watcher, "fitters")
        with open_second_page(page, watcher.url, pump) as second_page:
            lock_out(second_page, watcher, "divers")
            assert review_order(second_page, "release") == ""  # Neither lockout is preselected.
            assert review_release(second_page, "release", "fitters").startswith("Release fitters's lockout")
            assert 'choose the order "remove"' in confirm_dialog(second_page, "divers", watcher.key)
            second_page.find("dialog .secondary").click()
            review_release(second_page, "release", "divers")
            assert confirm_dialog(second_page, "divers", watcher.key) == ""
        page.wait_until(lambda: "divers" not in page.read_text("#active-orders"))
        assert "lockout by fitters in force" in page.read_text("#active-orders")
        assert wait_until(lambda: list_applied_latch_commands(launcher)[2:]) == ["lockout"]
        assert set(list_latch_commands(launcher)) == {"lockout"}

        review_release(page, "remove", "fitters")
        assert "everyone of fitters is clear" in page.read_text("dialog")
        assert confirm_dialog(page, "foreman", watcher.key) == ""
        page.wait_for_text("#orders", "removal of fitters's lockout")
        statement = "SELECT author FROM records WHERE kind = 'order' AND reason = 'remove'"
        assert wait_until(lambda: launcher.query(statement)) == [("foreman",)]


def test_the_page_says_locked_out_only_of_assets_that_are(page, city_copy):
    with start_control_room(city_copy, "--speed", 60) as (_, watcher):
        page.open(watcher.url)
        page.search_asset(GATE_NAME)
        lock_out(page, watcher, "fitters")
        lock_out(page, watcher, "divers")
        page.wait_for_text("#tiles", "1 locked out")
        review_release(page, "release", "divers")
        assert confirm_dialog(page, "divers", watcher.key) == ""
        page.wait_for_text("#order-result", "stays locked out")
        [order_id] = [order["id"] for order in watcher.read_state()["orders"] if order["author"] == "fitters"]
        release = {"asset": GATE_NAME, "action": "release", "author": "fitters", "order": order_id}
        assert watcher.send_order(json.dumps(release))[0] == 200
        page.wait_until(lambda: "stays locked out" not in page.read_text("#order-result"))


def test_a_release_dialog_ends_no_lockout_that_was_placed_while_it_was_open(page, city_copy):
    _, pump, _ = find_pump_station(city_copy)
    with start_control_room(city_copy, "--speed", 60) as (launcher, watcher):
        page.open(watcher.url)
        page.search_asset(pump)
        review_order(page, "override", 0)
        assert confirm_dialog(page, "shift", watcher.key) == ""
        page.wait_for_text("#active-orders", "by shift in force")
        assert review_order(page, "release").startswith("Release shift's override")
        # Even under the same name.
        with open_second_page(page, watcher.url, pump) as second_page:
            lock_out(second_page, watcher, "shift")
        assert confirm_dialog(page, "shift", watcher.key) == ""
        page.wait_for_text("#order-result", "done")
        assert f"{pump} stays locked out" in page.read_text("#order-result")
        assert "lockout by shift in force" in page.read_text("#active-orders")
        assert "release" not in list_latch_commands(launcher)


def test_a_lockout_is_not_in_force_once_its_release_is_sent_or_the_page_is_out_of_date(page, city_copy):
    append_table(city_copy / "scenario.toml", "operator", action="lockout", time_s=0, asset=GATE_NAME,
                 by="crew")
    # The site then still receives, so its latch opens, and the historian cannot learn of it.
    append_table(city_copy / "scenario.toml", "fault", kind="partition_one_way", start_s=1500,
                 duration_s=36_000, sites=[SITE_NAME])
    with start_control_room(city_copy, "--speed", 60) as (launcher, watcher):
        page.open(watcher.url)
        page.wait_for_text("#active-orders", "lockout by crew")
        launcher.wait_for_time(1500)
        page.search_asset(SITE_NAME)
        review_order(page, "release")
        assert confirm_dialog(page, "crew", watcher.key) == ""
        page.wait_for_text("#active-orders", "ending: do not rely on it")
        assert "in force" not in page.read_text("#active-orders") + page.read_text("#orders")
        assert [order["action"] for order in watcher.read_state()["orders"]
                if "acknowledged_s" in order and "ended_s" not in order] == []

        _, pump, _ = find_pump_station(city_copy)
        page.search_asset(pump)
        lock_out(page, watcher, "divers")
        watcher.process.send_signal(signal.SIGTERM)
        assert watcher.process.wait(TIMEOUT_S) == 0
        page.wait_for_text("#active-orders", "lockout by divers unconfirmed")
        assert "in force" not in page.read_text("#active-orders") + page.read_text("#orders")


def test_a_page_that_stays_open_locks_the_named_asset_after_the_sites_have_changed(page, city_copy, tmp_path):
    reordered_city = shutil.copytree(city_copy, tmp_path / "reordered/city")
    write_rows(reordered_city / "sites.csv", read_rows(city_copy / "sites.csv")[::-1])
    _, pump, _ = find_pump_station(city_copy)
    with start_cluster(reordered_city, "--speed", 60) as launcher:
        with start_control_room(city_copy, "--speed", 60) as (_, old_watcher):
            page.open(old_watcher.url)
            page.search_asset(pump)
            review_order(page, "lockout")
            # The order leaves before the page has seen the new list.
            page.run_script("""const fetchAll = window.fetch;
                window.resumePolling = () => { window.fetch = fetchAll; };
                window.fetch = (path, options) =>
                    path === "api/state" ? Promise.reject(new Error()) : fetchAll(path, options);""")
        with start_watcher(launcher.directory, SECRET, old_watcher.port) as watcher:
            watcher.wait_for_phase("running")
            assert confirm_dialog(page, "crew", watcher.key) == ""
            statement = "SELECT DISTINCT asset FROM records WHERE kind = 'latch'"
            assert wait_until(lambda: launcher.query(statement)) == [(pump,)]
            page.run_script("window.resumePolling()")
            # The page reloads on a new network_id. In Firefox, a script interrupted by that returns None.
            wait_until(lambda: page.run_script("return window.resumePolling === undefined"))
            page.wait_for_text("#active-orders", f"{pump}: lockout by crew in force")
