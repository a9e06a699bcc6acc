"""`stormmesh watch` on a running cluster, through headless Chromium and its HTTP interface."""

import contextlib
import http.client
import json
import re
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster.conftest import (PROGRAM, SECRET, TIMEOUT_S, Launcher, assert_promises_kept, make_environment,
                              run_program, wait_until)
from conftest import (GATE_NAME, OUTFALL_NAME, SITE_NAME, convert_to_page_text, read_rows, read_water,
                      run_storm, run_successfully, write_rows)
from selenium.webdriver.support.select import Select


class Watcher:
    """One `stormmesh watch` process on a free loopback port."""

    def __init__(self, process):
        self.url = process.stdout.readline().split()[-1]
        self.key = process.stdout.readline().split()[-1]
        self.port = int(re.fullmatch(r"http://127\.0\.0\.1:(\d+)/", self.url)[1])

    def send_request(self, path, method="GET", body=None, **headers):
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.port, TIMEOUT_S)) as connection:
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            return response.status, response.read().decode(errors="replace")

    def send_order(self, body, **headers):
        headers.setdefault("Authorization", f"Bearer {self.key}")
        return self.send_request("/api/orders", "POST", body, **headers)

    def read_state(self):
        return json.loads(self.send_request("/api/state")[1])

    def read_metrics(self):
        lines = self.send_request("/metrics")[1].splitlines()
        return {line.rsplit(" ", 1)[0]: float(line.rsplit(" ", 1)[1]) for line in lines if line[0] != "#"}


@contextlib.contextmanager
def start_watcher(directory, secret=None):
    with subprocess.Popen([PROGRAM, "watch", directory, "--port", "0"], env=make_environment(secret),
                          stdout=subprocess.PIPE, text=True) as process:
        try:
            yield Watcher(process)
        finally:
            process.terminate()
    assert process.returncode == 0


@contextlib.contextmanager
def start_cluster(city_directory, *arguments):
    launcher = Launcher(city_directory.parent / "out", [city_directory / "scenario.toml", *arguments], SECRET)
    try:
        wait_until((launcher.directory / "run.json").exists)
        yield launcher
    finally:
        launcher.process.kill()
        launcher.process.wait()


def add_fault(city_directory, kind, start_s, duration_s):
    with open(city_directory / "scenario.toml", "a") as file:
        file.write(f'[[fault]]\nkind = "{kind}"\nstart_s = {start_s}\nduration_s = {duration_s}\n'
                   f"sites = [{json.dumps(SITE_NAME)}]\n")


def submit_order(page, key):
    page.find("[name=key]").clear()
    page.find("[name=key]").send_keys(key)
    page.find("#order-form button").click()
    return wait_until(lambda: page.read_text("#order-result").removeprefix("Sending…"))


def test_a_lockout_from_the_page_is_pending_in_a_partition_and_holds_across_a_power_loss(page, city_copy):
    add_fault(city_copy, "partition", 0, 7200)
    add_fault(city_copy, "power_loss", 8400, 120)
    with start_cluster(city_copy, "--speed", 300, "--duration-h", 2.6) as launcher, \
            start_watcher(launcher.directory, SECRET) as watcher:
        page.open(watcher.url)
        page.search_site(SITE_NAME)
        Select(page.find("[name=action]")).select_by_visible_text("lockout")
        page.find("[name=author]").send_keys("<b>=crew</b>")
        assert "operator key is missing or wrong" in submit_order(page, "0" * len(watcher.key))
        wait_until(lambda: watcher.read_state()["phase"] == "running")
        assert "stored order" in submit_order(page, watcher.key)

        [order] = wait_until(lambda: page.read_table("table.orders"))
        assert order[1:] == [convert_to_page_text(GATE_NAME), "lockout", "<b>=crew</b>", "pending"]
        wait_until(lambda: [SITE_NAME, "silent", "never"] in page.read_table("table.alarms"))
        wait_until(lambda: page.read_table("table.orders")[0][-1] == "acknowledged")
        assert watcher.read_state()["time_s"] >= 7200

        launcher.wait_for_exit()
        assert_promises_kept(launcher.read_summary())
        wait_until(lambda: page.read_text("#clock .badge") == "ended")
        assert page.read_table("#site-status")[0] == ["Mode", "lockout"]
        wait_until(lambda: [row[1] for row in page.read_table(".events")].count("Controller started") == 2)
    wait_until(lambda: page.read_text("#clock .badge") == "disconnected")


def test_orders_need_both_keys_and_a_valid_body_while_50_viewers_poll(city_copy):
    site = [row["node"] for row in read_rows(city_copy / "sites.csv")].index(SITE_NAME)
    order = {"site": site, "actuator": 0, "action": "override", "author": "a", "setting": 0.5,
             "duration_s": 3600}
    with start_cluster(city_copy, "--speed", 30) as launcher, \
            start_watcher(launcher.directory, SECRET) as watcher:
        wait_until(lambda: watcher.read_state()["phase"] == "running")
        with start_watcher(launcher.directory) as viewer:
            status, message = viewer.send_order(json.dumps(order))
            assert status == 400 and "STORMMESH_KEY" in message
        for headers in ({"Authorization": ""}, {"Origin": "http://other.example"}, {"Host": "other.example"}):
            assert watcher.send_order(json.dumps(order), **headers)[0] == 403
        for change in ({"site": -1}, {"site": 24}, {"actuator": 1}, {"action": "open"}, {"author": ""},
                       {"setting": 2}, {"setting": None}, {"duration_s": 0}):
            assert watcher.send_order(json.dumps(order | change))[0] == 400, change
        assert watcher.send_order("[")[0] == 400
        assert watcher.read_state()["orders"] == []

        with ThreadPoolExecutor(50) as pool:
            statuses = pool.map(watcher.send_request, ["/api/state", "/metrics", f"/api/events/{site}"] * 100)
            assert watcher.send_order(json.dumps(order))[0] == 200
        assert {status for status, _ in statuses} == {200}
        wait_until(lambda: watcher.read_state()["sites"][site]["mode"] == "override")
        assert watcher.read_metrics()['stormmesh_orders{state="acknowledged"}'] == 1


def test_modes_and_spills_come_from_the_historian_alone(page, city_copy, tmp_path):
    sites = read_rows(city_copy / "sites.csv")
    local_site = next(site for site in sites if site["actuators"] and site["node"] != SITE_NAME)
    modes = {SITE_NAME: "shadow", local_site["node"]: "local"}
    write_rows(city_copy / "sites.csv", [site | {"mode": modes.get(site["node"], "mesh")} for site in sites])
    directory = run_storm(city_copy, tmp_path / "run")
    spill_ml = read_water(directory)["outfalls_ml"][convert_to_page_text(OUTFALL_NAME)]
    for name in ("summary.json", "time_series.bin"):
        (directory / name).unlink()

    with start_watcher(directory) as watcher:
        metrics = watcher.read_metrics()
        assert metrics['stormmesh_sites{mode="shadow"}'] == metrics['stormmesh_sites{mode="local"}'] == 1
        label = json.dumps(convert_to_page_text(OUTFALL_NAME), ensure_ascii=False)
        assert [value for name, value in metrics.items() if f"outfall={label}," in name] == [spill_ml / 1e6]
        page.open(watcher.url)
        assert convert_to_page_text(OUTFALL_NAME) in page.read_text("#spills")
        page.search_site(SITE_NAME)
        assert page.read_table("#site-status")[0] == ["Mode", "shadow"]
        wait_until(lambda: "(shadow, not sent)" in page.read_text(".events"))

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
    for arguments in (["--port", watcher.port], ["--bind", "no address"]):
        result = run_program("watch", tmp_path, *arguments)
        assert result.returncode == 2 and "cannot listen" in result.stderr
