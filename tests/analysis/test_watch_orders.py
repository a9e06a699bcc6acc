"""Orders from the dashboard's page to a running cluster."""

from cluster.conftest import assert_promises_kept
from conftest import GATE_NAME, SITE_NAME, append_table, find_pump_station
from dashboard import confirm_dialog, review_order, start_control_room


def test_orders_go_to_the_pump_that_was_searched_and_show_until_they_end(page, city_copy):
    site, first_pump, second_pump = find_pump_station(city_copy)
    with start_control_room(city_copy, "--speed", 60) as (launcher, watcher):
        page.open(watcher.url)
        page.search_asset(site)
        assert review_order(page, "lockout") == ""

        page.search_asset(second_pump)
        assert review_order(page, "lockout") == f"Lock out pump {second_pump} at site {site}?"
        assert "Enter your name" in confirm_dialog(page, "  ", watcher.key)
        assert "operator key is missing or wrong" in confirm_dialog(page, "crew", "ø€")
        assert watcher.read_state()["orders"] == []
        assert confirm_dialog(page, "crew", watcher.key) == ""
        assert page.read_text("#order-result").startswith(f"Lockout of pump {second_pump} by crew")
        page.wait_for_text("#active-orders", f"{second_pump}: lockout by crew in force")
        statement = "SELECT DISTINCT asset FROM records WHERE kind = 'order'"
        assert page.wait_until(lambda: launcher.query(statement)) == [(second_pump,)]

        review_order(page, "override", 100)
        assert "locked out" in confirm_dialog(page, "night shift", watcher.key)
        assert page.read_text("#order-result") == ""
        page.find("dialog .secondary").click()

        review_order(page, "release")
        assert "ends the lockout by crew" in page.read_text("dialog")
        assert 'choose the order "remove"' in confirm_dialog(page, "foreman", watcher.key)
        page.find("dialog .secondary").click()
        review_order(page, "remove")
        assert confirm_dialog(page, "foreman", watcher.key) == ""
        page.search_asset(SITE_NAME)
        assert page.read_text("#order-result") == ""
        page.wait_for_text("#orders", "removed by foreman")
        page.wait_for_text("#active-orders", "No lockout or override is in force.")

        # The pump empties its well, and the guard then stops it.
        page.search_asset(first_pump)
        review_order(page, "override", 100)
        assert confirm_dialog(page, "night shift", watcher.key) == ""
        page.wait_for_text("#asset-status .obstacle", "Pump protection")


def test_a_lockout_is_pending_in_a_partition_and_holds_across_a_power_loss(page, city_copy):
    for kind, start_s, duration_s in (("partition", 0, 7200), ("power_loss", 8400, 120)):
        append_table(city_copy / "scenario.toml", "fault", kind=kind, start_s=start_s, duration_s=duration_s,
                     sites=[SITE_NAME])
    with start_control_room(city_copy, "--speed", 300, "--duration-h", 3.2) as (launcher, watcher):
        page.open(watcher.url)
        page.search_asset(SITE_NAME)
        review_order(page, "lockout")
        assert confirm_dialog(page, "<b>=crew</b>", watcher.key) == ""

        [order] = page.wait_until(lambda: page.read_table("table.orders"))
        assert order[1:] == [GATE_NAME, "lockout", "<b>=crew</b>",
                             "pending: NOT locked yet"]
        page.wait_for_text("#active-alarms", SITE_NAME)
        page.wait_until(lambda: page.read_table("table.orders")[0][-1] == "in force")
        assert watcher.read_state()["time_s"] >= 7200

        launcher.wait_for_exit()
        assert_promises_kept(launcher.read_summary())
        page.wait_for_text("#clock .badge", "ended")
        assert page.read_table("#asset-status")[0][1].startswith("lockout ")
        assert not page.find("#order-form").is_displayed()
        page.wait_until(lambda: page.list_texts(".events .event").count("Controller started") == 2)
    page.wait_for_text("#clock .badge", "disconnected")
