"""The dashboard's page against a server whose state each test sets."""

import base64
import http.server
import json
import threading
import zlib

import pytest
from browser import PHONE_SIZE, TABLET_SIZE
from conftest import SITE_NAME, find_site_index, format_m3, read_rows
from dashboard import confirm_dialog, review_order, start_watcher
from selenium.webdriver import ActionChains
from selenium.webdriver.common.keys import Keys

ALARM_NAMES = ["flood", "spill", "down", "internal_error", "hardware_trip", "high_level", "stuck_actuator",
               "log_failure", "suspect_sensor", "clock_jump"]


class StubHandler(http.server.BaseHTTPRequestHandler):
    """Serves `server.state`, passes other GET requests to `server.watcher`, and fails POST requests."""

    def do_GET(self):
        if self.server.is_stopped:
            return
        if self.path == "/api/state":
            self.server.state["time_s"] += 1
            status, body = 200, json.dumps(self.server.state)
        else:
            status, body = self.server.watcher.send_request(self.path)
            if self.path.startswith("/api/events/"):
                body = json.dumps(json.loads(body) | self.server.history_changes)
            elif self.path == "/api/session":
                body = json.dumps(json.loads(body) | self.server.session_changes)
        self.send_response(status)
        self.end_headers()
        self.wfile.write(body.encode())

    def do_POST(self):
        self.close_connection = True
        if self.server.proxy_status:
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_error(self.server.proxy_status)


def make_alarm(name, site):
    return {"alarm": name, "priority": "medium", "state": "unacknowledged", "consequences": [],
            "is_current": True, "start_s": 0, "occurrences": [{"alarm": name, "site": site, "raised_ms": 0}]}


def make_lockout(order_id, site, **fields):
    return {"id": order_id, "site": site, "actuator": 0, "action": "lockout", "author": f"crew {order_id}",
            "submitted_s": 0, "acknowledged_s": 0, "state": "acknowledged"} | fields


@pytest.fixture
def server(mesh_run):
    with start_watcher(mesh_run) as watcher, \
            http.server.ThreadingHTTPServer(("127.0.0.1", 0), StubHandler) as server:
        server.watcher = watcher
        server.history_changes = {}
        server.session_changes = {}
        server.is_stopped = False
        server.proxy_status = None
        server.url = f"http://127.0.0.1:{server.server_port}/"
        alarms = [make_alarm(name, site) for name in ALARM_NAMES for site in range(24)]
        server.state = watcher.read_state() | {"phase": "running", "alarms": alarms}
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        yield server
        server.shutdown()


def wait_for_update(page):
    clock = page.read_text("#clock")
    page.wait_until(lambda: page.read_text("#clock") != clock)


def test_every_alarm_is_listed_and_updates_keep_the_focus_and_clicks(page, server):
    page.open(server.url)
    assert len(page.list_texts("#active-alarms li")) == 240
    link = page.find("#active-alarms li:nth-child(2) .link")
    ActionChains(page.driver, duration=0).click_and_hold(link).perform()
    wait_for_update(page)
    ActionChains(page.driver).release().perform()
    assert page.read_text("#asset-name") == link.text and link.is_displayed()

    page.find("#asset-panel .close").click()
    assert not page.find("#asset-panel").is_displayed()
    server.state["alarms"] = server.state["alarms"][::-1]
    page.wait_for_text("#active-alarms li:first-child", "Clock jump")
    assert page.driver.switch_to.active_element == link
    page.press_keys(Keys.TAB, Keys.ENTER)
    assert page.read_text("dialog[open] h2") == f'Acknowledge "Street flooding" at {link.text}?'


def test_a_suspect_volume_and_a_spill_without_a_meter_stand_apart_from_the_total(page, server):
    first, second = server.state["spills"][:2]
    first.update(total_ml=30_000_000, suspect_ml=66_000_000, has_unknown_volume=True)
    second.update(total_ml=0, has_unknown_volume=True, level_spill_s=1800, level_count_12_24=1)
    page.open(server.url)
    volumes = {row[3] for row in page.read_table("#spills")}
    assert {"at least 30, and a suspect 66", "unknown; 30 min over the crest, 12/24 count 1"} <= volumes


def test_a_total_without_a_replica_is_marked_as_provisional(page, server):
    server.state["spills"][0].update(total_ml=30_000_000, has_unknown_volume=False, is_provisional=True)
    page.open(server.url)
    assert "30; provisional" in {row[3] for row in page.read_table("#spills")}


def test_a_ring_and_a_search_select_the_outfall_and_a_reload_keeps_it(page, server):
    spill = max(server.state["spills"], key=lambda spill: spill["total_ml"])
    spill["is_spilling"] = True
    page.open(server.url)
    [(name, _, _, _, site, _)] = [row for row in page.read_table("#spills") if row[1] == "spilling"]
    page.search_asset(name)
    assert page.read_text("#asset-name") == name
    page.press_keys(Keys.ESCAPE)
    page.click_map(0, 16)
    page.reload()
    assert (page.read_text("#asset-name"), page.read_text("#asset-facts .link")) == (name, site)
    assert f"{format_m3(spill['total_ml'])} m³" in page.read_text("#asset-status")


def test_the_spill_of_an_outfall_whose_logger_is_down_is_a_lower_bound(page, server):
    server.state["sites"][server.state["spills"][0]["site"]]["mode"] = "down"
    page.open(server.url)
    tile = page.list_texts(".tile")[0]
    assert "at least" in tile and "1 outfall unknown" in tile


@pytest.mark.parametrize("proxy_status", [None, 502])
def test_a_lost_connection_is_explained_and_leaves_no_receipt(page, server, proxy_status):
    server.proxy_status = proxy_status
    page.open(server.url)
    page.search_asset(SITE_NAME)
    review_order(page, "lockout")
    error = confirm_dialog(page, "crew", "key")
    assert "cannot be reached" in error and "send it again" in error
    assert page.read_text("#order-result") == ""


@pytest.mark.parametrize("status", [401, 421])
def test_another_servers_refusal_of_a_repeated_order_warns_that_it_may_act(page, server, status):
    server.proxy_status = status
    page.open(server.url)
    page.search_asset(SITE_NAME)
    review_order(page, "lockout")
    assert "may or may not have stored" in confirm_dialog(page, "crew", "key")


def test_a_lockout_can_be_given_while_the_store_cannot_be_read(page, server):
    server.state |= {"phase": "waiting", "sites": [], "spills": [], "rain_gauges": [], "orders": [],
                     "alarms": []}
    page.open(server.url)
    page.search_asset(SITE_NAME)
    page.wait_for_text("#notices", "cannot be read")
    assert page.find("#order-form").is_displayed()
    assert review_order(page, "lockout").startswith("Lock out")


def test_an_order_waits_for_the_servers_timeout_with_three_historians(page, server):
    page.open(server.url)
    page.search_asset(SITE_NAME)
    page.run_script("""const fetchAll = window.fetch, createSignal = AbortSignal.timeout;
        AbortSignal.timeout = (timeoutMs) => createSignal(window.lastTimeoutMs = timeoutMs);
        window.fetch = (path, options) => {
            window.orderTimeoutMs = path === "api/orders" ? window.lastTimeoutMs : window.orderTimeoutMs;
            return fetchAll(path, options);
        };""")
    review_order(page, "lockout")
    confirm_dialog(page, "crew", "key")
    assert page.run_script("return window.orderTimeoutMs") > 3 * 15_000


def test_a_dialog_says_that_nothing_was_sent_before_the_page_reloads(page, server):
    page.open(server.url)
    page.search_asset(SITE_NAME)
    review_order(page, "lockout")
    server.session_changes = {"role": "viewer"}
    page.wait_for_text("dialog[open] .error", "Nothing was sent. Your login has changed.")
    assert not page.find("dialog [type=submit]").is_displayed()
    page.find("dialog .secondary").click()
    page.wait_for_text("#order-form", "need an operator")


def test_a_historian_that_is_catching_up_shows_what_it_knows_and_marks_the_rest(page, server, city_directory):
    state = server.state
    spill = state["spills"][0]
    site = find_site_index(city_directory, SITE_NAME)
    state["sites"][spill["site"]]["catch_up"] = "orders_known"
    state["sites"][site] |= {"catch_up": "unknown", "mode": "unknown"}
    lockout = {"id": 1, "site": site, "actuator": 0, "action": "lockout", "author": "crew", "submitted_s": 0,
               "state": "unknown", "last_known_state": "acknowledged"}
    alarms = [make_alarm("spill", spill["site"]), make_alarm("high_level", site) | {"is_current": False}]
    state |= {"phase": "catching_up", "missing_sites": [site], "orders": [lockout], "alarms": alarms}
    page.open(server.url)
    page.search_asset(SITE_NAME)
    assert "catching up" in page.read_text("#notices") and page.list_texts("#notices .link") == [SITE_NAME]
    assert ["at least" in tile for tile in page.list_texts(".tile")] == [True, True, False, True]
    assert "alarms of 1 site are unknown" in page.read_text(".list-panel")
    assert ["As last reported" in item for item in page.list_texts("#active-alarms li")] == [False, True]
    orders = page.read_text("#active-orders")
    assert f"unknown at {SITE_NAME}" in orders and "unknown; was acknowledged" in orders
    assert page.read_table("#asset-status")[1][1].startswith("unknown; was")
    assert f"at least {format_m3(spill['total_ml'])}" in page.read_text("#spills")


def test_shelving_says_what_it_covers_and_a_returned_alarm_is_in_view(page, server):
    flood = make_alarm("flood", 1) | {"consequences": [{"alarm": "high_level", "sites": [2, 3]}]}
    server.state["alarms"] = [flood, make_alarm("down", 5) | {"state": "returned", "cleared_s": 60}]
    page.open(server.url)
    assert page.find("#returned-alarms li").is_displayed()
    assert "Cleared at" in page.read_text("#returned-alarms") and "1 returned" in page.read_text("#tiles")
    page.find("#active-alarms .shelve").click()
    assert 'does not shelve what is listed as its result: "High level" at 2 sites' in page.read_text("dialog")


def test_an_alarm_of_the_store_names_the_historian(page, server):
    server.state["alarms"] = [make_alarm("backup_needed", None)]
    page.open(server.url)
    page.find("#active-alarms .acknowledge").click()
    assert page.read_text("dialog[open] h2") == 'Acknowledge "Backup needed" at the historian?'


def test_the_spills_sort_by_any_column_and_the_river_tile_counts_no_street(page, server):
    river = max(server.state["spills"], key=lambda spill: spill["total_ml"])
    page.open(server.url)
    nodes = json.loads(page.read_text("#data"))["network"]["nodes"]
    street_node = [node["discharge"] for node in nodes].index("flood")
    street = {"site": 0, "node": street_node, "total_ml": 1_000_000, "is_spilling": True}
    server.state["spills"] = [street, river | {"is_spilling": False}]
    page.wait_for_text("#tiles", "0 spilling now · streets 1 m³, 1 flooding now")
    assert [row[2] for row in page.read_table("#spills")] == ["river", "street"]
    page.find("#spills th:nth-child(2) button").click()
    wait_for_update(page)
    assert [row[2] for row in page.read_table("#spills")] == ["street", "river"]


def test_a_site_that_takes_no_decision_is_not_shown_as_mesh(page, server, city_directory):
    site = find_site_index(city_directory, SITE_NAME)
    server.state["sites"][site] |= {"mode": "mesh", "are_left_to_model": [True]}
    page.open(server.url)
    page.search_asset(SITE_NAME)
    assert page.read_table("#asset-status")[0][1].startswith("left to the model")
    assert "left to model" in page.read_text("#tiles") and "sensing" in page.read_text("#tiles")


def test_a_total_is_named_as_one_and_an_unobserved_outfall_is_not_shown_as_dry(page, server):
    spill = server.state["spills"][0]
    spill["is_spilling"] = False
    server.state |= {"spills": [spill], "unknown_outfalls": []}
    page.open(server.url)
    assert "All its spills, m³" in page.list_texts("th")
    badge_count = page.list_texts("td .badge").count("unknown")
    server.state["unknown_outfalls"] = [spill["node"]]
    page.wait_until(lambda: page.list_texts("td .badge").count("unknown") == badge_count + 1)
    assert "known to be spilling" in page.read_text("#tiles")


def test_a_permit_is_explained_by_the_sites_mode(page, server, city_directory):
    status = server.state["sites"][find_site_index(city_directory, SITE_NAME)]
    status["mode"] = "shadow"
    page.open(server.url)
    page.search_asset(SITE_NAME)
    page.wait_for_text("#asset-status", "stores nothing, whatever the permit")
    status["mode"] = "override"
    page.wait_for_text("#asset-status", "override holds equipment here")
    assert "Capacity to store water" in page.read_text("#permits")


def test_a_handover_is_not_shown_as_a_command_that_the_gate_ignores(page, server, city_directory):
    site = find_site_index(city_directory, SITE_NAME)
    server.state["sites"][site]["position_percents"] = [101]
    types = json.loads(server.watcher.send_request(f"/api/events/{site}")[1])["types"]
    server.history_changes = {"types": [entry | {"detail": "hardware"} if entry["kind"] == "command"
                                        else entry for entry in types]}
    page.open(server.url)
    page.search_asset(SITE_NAME)
    page.wait_for_text("#asset-status", "handed over to its own logic")


def test_a_log_that_is_behind_is_not_taken_for_the_last_word(page, server, city_directory):
    status = server.state["sites"][find_site_index(city_directory, SITE_NAME)]
    status["position_percents"] = [101]
    page.open(server.url)
    page.search_asset(SITE_NAME)
    page.wait_for_text("#asset-status", "newest command received")
    status["catch_up"] = "orders_known"
    page.wait_for_text(".site-log", "log is behind")
    assert "command" not in page.read_text("#asset-status")


def test_a_complete_log_without_events_says_so(page, server, city_directory):
    sensor = next(row["node"] for row in read_rows(city_directory / "sites.csv") if not row["actuators"])
    server.history_changes = json.loads(server.watcher.send_request("/api/events/0")[1])
    empty_column = base64.b64encode(zlib.compress(b"")).decode()
    server.history_changes |= {key: empty_column for key, value in server.history_changes.items()
                               if isinstance(value, str)}
    page.open(server.url)
    page.search_asset(sensor)
    page.wait_for_text(".site-log", "It has logged no command, mode or alarm.")


def test_unconfirmed_lockouts_are_counted_apart(page, server, city_directory):
    site = find_site_index(city_directory, SITE_NAME)
    override = make_lockout(3, site, action="override", setting=0, expires_s=10**6)
    server.state["orders"] = [make_lockout(1, site), make_lockout(2, site), override]
    page.open(server.url)
    assert page.list_texts(".tile:last-child div")[1:] == ["3", "1 locked out · 0 pending"]
    server.state["orders"] = [order | {"obstacle": "unreachable"} for order in server.state["orders"]]
    page.wait_for_text(".tile:last-child", "at least 02 lockouts unconfirmed · 1 override unconfirmed")
    server.state["orders"] = [make_lockout(1, site, restored=True)]
    page.wait_for_text("#active-orders", "restored, unconfirmed")
    assert "at least 01 lockout unconfirmed" in page.read_text(".tile:last-child")
    server.state["orders"] = [make_lockout(1, site, ended_s=1, is_resent=True)]
    page.wait_for_text("#active-orders", "NOT locked: sent again")
    assert "1 lockout LOST and sent again" in page.read_text(".tile:last-child")
    server.state["orders"] = [make_lockout(1, site, obstacle="pump_running")]
    page.wait_for_text(".tile:last-child", "1 latched pump NOT stopped")
    server.is_stopped = True
    page.wait_for_text(".tile:last-child", "at least 01 lockout unconfirmed")


def test_a_disconnected_page_shows_no_reading_as_current_and_its_ages_go_on(page, server, city_directory):
    server.state["clock_speed"] = 3600
    server.state["sites"][find_site_index(city_directory, SITE_NAME)]["sampled_s"] = server.state["time_s"]
    page.open(server.url, PHONE_SIZE)
    page.search_asset(SITE_NAME)
    server.is_stopped = True
    page.wait_for_text("#asset-status", "unknown; was")
    page.wait_for_text("#asset-status", " h ago")
    status_text = page.read_text("#asset-status")
    page.wait_until(lambda: page.read_text("#asset-status") != status_text)
    assert all(text.startswith("unknown; was") for _, text in page.read_table("#asset-status")[:3])
    assert "0 of 24" in page.read_text("#tiles") and "are unknown" in page.read_text("#active-orders")
    assert {row[1] for row in page.read_table("#spills")} == {"unknown"}
    assert page.find("#asset-panel").value_of_css_property("filter") == "grayscale(1)"
    page.run_script("scrollTo(0, 600)")
    [header], [notice] = page.list_boxes("header"), page.list_boxes("#notices")
    assert header["bottom"] <= notice["top"] < header["bottom"] + 20


def test_the_ages_go_on_while_the_historian_has_stopped(page, server):
    server.state |= {"phase": "stalled", "problem": "It has stopped.", "time_s": 0, "stalled_s": 36_000}
    page.open(server.url)
    assert page.read_text("#active-alarms li:first-child time").startswith("10.")


def test_a_spill_keeps_its_outfall_and_is_unknown_while_its_site_is_unreachable(page, server):
    spill = max(server.state["spills"], key=lambda spill: spill["total_ml"])
    server.state["spills"] = [spill | {"is_spilling": True}]
    server.state["sites"][spill["site"]]["mode"] = "down"
    server.state["alarms"] = [make_alarm("spill", spill["site"])]
    page.open(server.url)
    [(outfall, now, _, _, site, _)] = page.read_table("#spills")
    assert now == "unknown" and "1 unreachable" in page.read_text("#tiles")
    assert "down" not in page.read_text("#tiles, .legend")
    server.state["spills"] = [spill | {"is_spilling": False}]
    server.state["alarms"] = [make_alarm("spill", spill["site"]) | {"state": "returned", "cleared_s": 60}]
    page.wait_for_text("#returned-alarms .alarm-assets", f"{outfall}, logged by {site}")


def test_a_duration_or_a_name_that_is_too_long_is_refused_in_the_words_of_the_form(page, server):
    page.open(server.url)
    page.search_asset(SITE_NAME)
    page.wait_until(page.find("#order-form").is_displayed)
    page.fill_field("[name=minutes]", "20000")
    assert review_order(page, "override", 50) == ""
    assert "at most 10,080 minutes" in page.find("[name=minutes]").get_attribute("validationMessage")
    page.fill_field("[name=minutes]", "10080")
    assert review_order(page, "override", 50).startswith("Override")
    for name, expected_count in ("Ж" * 27, 16), ("x" * 40, 32):
        assert f'only "{name[:expected_count]}" fits' in confirm_dialog(page, name, "key")


def test_a_phone_has_large_buttons_and_whole_tables(page, server, city_directory):
    site = find_site_index(city_directory, SITE_NAME)
    server.state["orders"] = [make_lockout(1, site, obstacle="unreachable")]
    server.state["alarms"] = server.state["alarms"][:2]
    page.open(server.url, PHONE_SIZE)
    page.assert_usable_by_touch()


@pytest.mark.parametrize("gap_indices", [[], [2]])
def test_a_chart_draws_no_line_across_an_outage(page, server, gap_indices):
    end_s = server.state["time_s"]
    server.history_changes["statuses"] = {
        "time_s": [end_s - age_s for age_s in (7200, 7120, 80, 0)], "depth_mm": [90_000] * 4,
        "position_percents": [[50] * 4], "gap_indices": gap_indices}
    page.open(server.url)
    page.search_asset(SITE_NAME)
    page.wait_for_text(".site-log", "Commands and events")
    # The area under the level's line is blue, and the grid is grey. The result is 0 until the chart is drawn.
    blue_fraction = page.wait_until(lambda: page.run_script(
        "const canvas = document.querySelector('.site-charts canvas');"
        "if (!canvas.width || !canvas.height) return 0;"
        "const {data} = canvas.getContext('2d').getImageData(0, canvas.height / 2, canvas.width, 1);"
        "const isBlue = (value, index) => index % 4 === 2 && value > data[index - 2] + 100;"
        "return data.filter(isBlue).length / canvas.width"))
    assert blue_fraction < 0.1 if gap_indices else blue_fraction > 0.5


@pytest.mark.parametrize("size", [TABLET_SIZE, TABLET_SIZE[::-1]])
def test_the_order_form_is_in_sight_on_a_tablet(page, server, size):
    page.open(server.url, size)
    page.search_asset(SITE_NAME)
    page.wait_until(page.find("#order-form").is_displayed)
    [button], [panel] = page.list_boxes("#order-form [type=submit]"), page.list_boxes("#asset-panel")
    assert button["bottom"] <= min(panel["bottom"], size[1])


@pytest.mark.parametrize("size", [PHONE_SIZE, TABLET_SIZE])
def test_a_small_screen_shows_the_alarms_and_the_selected_site_without_scrolling(page, server, size):
    page.open(server.url + "?asset=node:INLET", size)
    [alarm], [panel] = page.list_boxes("#active-alarms li:first-child"), page.list_boxes("#asset-panel")
    assert alarm["bottom"] < size[1] and panel["top"] < size[1] - 300
    assert alarm["right"] < panel["left"] or alarm["bottom"] < panel["top"]
    assert not page.has_horizontal_overflow()
