"""The HTTP interface of `stormmesh watch`, and its page for a finished run."""

import json
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster.conftest import TIMEOUT_S, run_program, wait_until
from conftest import (GATE_NAME, OUTFALL_NAME, SITE_NAME, find_site_index, read_rows, read_water,
                      run_storm, run_successfully, write_rows)
from dashboard import start_control_room, start_watcher


def test_orders_need_both_keys_and_a_valid_body_while_50_viewers_poll(city_copy):
    site = find_site_index(city_copy, SITE_NAME)
    order = {"asset": GATE_NAME, "action": "override", "author": "a", "setting": 0.5,
             "duration_s": 3600}
    with start_control_room(city_copy, "--speed", 30) as (launcher, watcher):
        with start_watcher(launcher.directory) as viewer:
            status, message = viewer.send_order(json.dumps(order))
            assert status == 400 and "STORMMESH_KEY" in message
        for headers in ({"Authorization": ""}, {"Origin": "http://other.example"}, {"Host": "other.example"},
                        {"Host": "[::1].other.example"}):
            assert watcher.send_order(json.dumps(order), **headers)[0] == 403
        for change in ({"asset": "no such gate"}, {"asset": None}, {"asset": site},
                       {"action": "open"}, {"author": ""}, {"author": "  "}, {"setting": 2},
                       {"setting": None}, {"duration_s": 0}):
            assert watcher.send_order(json.dumps(order | change))[0] == 400, change
        by_index = {"site": site, "actuator": 0, "action": "lockout", "author": "a"}
        assert "by its name" in watcher.send_order(json.dumps(by_index))[1]
        by_name = {"asset": GATE_NAME, "action": "release", "author": "a"}
        assert "must name the order" in watcher.send_order(json.dumps(by_name))[1]
        assert watcher.send_order("[")[0] == 400
        assert watcher.read_state()["orders"] == []

        with ThreadPoolExecutor(50) as pool:
            statuses = pool.map(watcher.send_request, ["/api/state", "/metrics", f"/api/events/{site}"] * 100)
            assert watcher.send_order(json.dumps(order))[0] == 200
        assert {status for status, _ in statuses} == {200}
        wait_until(lambda: watcher.read_state()["sites"][site]["mode"] == "override")
        wait_until(lambda: watcher.read_metrics()['stormmesh_orders{state="acknowledged"}'] == 1)


def test_modes_and_spills_come_from_the_historian_alone(page, city_copy, tmp_path):
    sites = read_rows(city_copy / "sites.csv")
    local_site = next(site for site in sites if site["actuators"] and site["node"] != SITE_NAME)
    modes = {SITE_NAME: "shadow", local_site["node"]: "local"}
    write_rows(city_copy / "sites.csv", [site | {"mode": modes.get(site["node"], "mesh")} for site in sites])
    directory = run_storm(city_copy, tmp_path / "run")
    spill_ml = read_water(directory)["outfalls_ml"][OUTFALL_NAME]
    for name in ("summary.json", "time_series.bin"):
        (directory / name).unlink()

    with start_watcher(directory) as watcher:
        metrics = watcher.read_metrics()
        assert metrics['stormmesh_sites{mode="shadow"}'] == metrics['stormmesh_sites{mode="local"}'] == 1
        label = json.dumps(OUTFALL_NAME, ensure_ascii=False)
        assert [value for name, value in metrics.items() if f"outfall={label}," in name] == [spill_ml / 1e6]
        page.open(watcher.url)
        assert OUTFALL_NAME in page.read_text("#spills")
        page.search_asset(SITE_NAME)
        assert page.read_table("#asset-status")[0][1].startswith("shadow ")
        wait_until(lambda: "(shadow, not sent)" in page.read_text(".events"))
        assert not page.find("#order-form").is_displayed()
        assert watcher.send_order("{}") == (400, "refused: the run has ended\n")

        (directory / "historian.sqlite").unlink()
        wait_until(lambda: page.read_text("#clock .badge") == "waiting")
        assert page.read_text("#tiles") == ""
        assert watcher.read_metrics() == {"stormmesh_historian_readable": 0}


@pytest.fixture
def watcher(city_directory, tmp_path):
    run_successfully("run", city_directory / "scenario.toml", "--out", tmp_path, "--duration-h", 0.1)
    with start_watcher(tmp_path) as watcher:
        yield watcher


def test_bad_requests_get_errors_and_the_server_goes_on(watcher):
    for path in ("/historian.sqlite", "/../run.json", "/api/events/", "/api/events/24", "/api/events/1x"):
        assert watcher.send_request(path)[0] == 404, path
    assert watcher.send_order(None, **{"Content-Length": "1000000"})[0] == 413
    with socket.create_connection(("127.0.0.1", watcher.port), TIMEOUT_S) as connection:
        connection.sendall(b"\xff not HTTP\r\n\r\n")
        assert connection.recv(12) == b"HTTP/1.1 400"
    assert watcher.read_state()["phase"] == "ended"


def test_bad_arguments_exit_with_status_2(watcher, tmp_path):
    assert "holds no run" in run_program("watch", tmp_path / "absent").stderr
    result = run_program("watch", tmp_path, "--bind", "no address")
    assert result.returncode == 2 and "cannot listen" in result.stderr


def test_a_port_in_use_exits_with_status_1_so_that_systemd_tries_again(watcher, tmp_path):
    result = run_program("watch", tmp_path, "--port", watcher.port)
    assert result.returncode == 1 and "cannot listen" in result.stderr
