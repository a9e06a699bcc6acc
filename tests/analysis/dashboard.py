"""`stormmesh watch` and its cluster as processes, and an operator's steps on its page."""

import contextlib
import http.client
import json
import re
import subprocess

from cluster.conftest import PROGRAM, SECRET, TIMEOUT_S, Launcher, make_environment, wait_until
from selenium.webdriver.support.select import Select


class Watcher:
    """One `stormmesh watch` process on a free loopback port."""

    def __init__(self, process):
        self.process = process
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

    def wait_for_phase(self, phase):
        wait_until(lambda: self.read_state()["phase"] == phase)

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


@contextlib.contextmanager
def start_control_room(city_directory, *arguments):
    with start_cluster(city_directory, *arguments) as launcher, \
            start_watcher(launcher.directory, SECRET) as watcher:
        watcher.wait_for_phase("running")
        yield launcher, watcher


def review_order(page, action, setting_percent=None):
    """Fills in the selected site's form, and returns the question of the dialog that opens."""
    page.wait_until(page.find("#order-form").is_displayed)
    Select(page.find("[name=action]")).select_by_visible_text(action)
    if setting_percent is not None:
        page.fill_field("[name=setting]", str(setting_percent))
    page.find("#order-form button").click()
    return page.read_text("dialog[open] h2")


def confirm_dialog(page, author, key):
    """Returns the dialog's error, or an empty string once it has closed."""
    page.fill_field("[name=author]", author)
    page.fill_field("[name=key]", key)
    page.find("dialog [type=submit]").click()
    page.wait_until(page.find("dialog [type=submit]").is_enabled)
    return page.read_text("dialog[open] .error")
