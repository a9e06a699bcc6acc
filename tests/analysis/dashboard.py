"""`stormmesh watch` and its cluster as processes, and an operator's steps on its page."""

import contextlib
import functools
import http.client
import json
import re
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Any

from cluster.conftest import PROGRAM, SECRET, TIMEOUT_S, Launcher, make_environment, wait_until
from selenium.webdriver.support.select import Select

if TYPE_CHECKING:
    from browser import Page


class Watcher:
    """One `stormmesh watch` process on a free loopback port."""

    def __init__(self, process: subprocess.Popen[str]) -> None:
        assert process.stdout
        self.process = process
        self.url = process.stdout.readline().split()[-1]
        url_match = re.fullmatch(r"http://127\.0\.0\.1:(\d+)/", self.url)
        assert url_match, self.url
        self.port = int(url_match[1])

    @functools.cached_property
    def key(self) -> str:
        """Read at first use, since a deployment's `watch` prints none."""
        assert self.process.stdout
        return self.process.stdout.readline().split()[-1]

    def send_request(self, path: str, method: str = "GET", body: str | None = None,
                     **headers: str) -> tuple[int, str]:
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.port, TIMEOUT_S)) as connection:
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            return response.status, response.read().decode(errors="replace")

    def send_order(self, body: str, **headers: str) -> tuple[int, str]:
        headers.setdefault("Authorization", f"Bearer {self.key}")
        return self.send_request("/api/orders", "POST", body, **headers)

    def read_state(self) -> Any:
        return json.loads(self.send_request("/api/state")[1])

    def wait_for_phase(self, phase: str) -> None:
        wait_until(lambda: str(self.read_state()["phase"]) == phase)

    def read_metrics(self) -> dict[str, float]:
        lines = self.send_request("/metrics")[1].splitlines()
        return {line.rsplit(" ", 1)[0]: float(line.rsplit(" ", 1)[1]) for line in lines if line[0] != "#"}


@contextlib.contextmanager
def start_watcher(directory: Path, secret: str | None = None, port: int = 0) -> Iterator[Watcher]:
    with subprocess.Popen([PROGRAM, "watch", directory, "--port", str(port)], env=make_environment(secret),
                          stdout=subprocess.PIPE, text=True) as process:
        try:
            watcher = Watcher(process)
            wait_until(lambda: "cannot tell whether logins" not in watcher.send_request("/api/session")[1])
            yield watcher
        finally:
            process.terminate()
    assert process.returncode == 0


@contextlib.contextmanager
def start_cluster(city_directory: Path, *arguments: object) -> Iterator[Launcher]:
    launcher = Launcher(city_directory.parent / "out", [city_directory / "scenario.toml", *arguments], SECRET)
    try:
        wait_until((launcher.directory / "run.json").exists)
        yield launcher
    finally:
        launcher.process.kill()
        launcher.process.wait()


@contextlib.contextmanager
def start_control_room(city_directory: Path, *arguments: object) -> Iterator[tuple[Launcher, Watcher]]:
    with start_cluster(city_directory, *arguments) as launcher, \
            start_watcher(launcher.directory, SECRET) as watcher:
        watcher.wait_for_phase("running")
        yield launcher, watcher


def review_order(page: "Page", action: str, setting_percent: float | None = None) -> str:
    """Fills in the selected site's form, and returns the question of the dialog that opens."""
    page.wait_until(page.find("#order-form").is_displayed)
    Select(page.find("[name=action]")).select_by_visible_text(action)  # type: ignore[no-untyped-call]
    if setting_percent is not None:
        page.fill_field("[name=setting]", str(setting_percent))
    page.press_button("#order-form button")
    return page.read_text("dialog[open] h2")


def confirm_dialog(page: "Page", author: str, key: str) -> str:
    """Returns the dialog's error, or an empty string once it has closed."""
    page.fill_field("[name=author]", author)
    page.fill_field("[name=key]", key)
    page.find("dialog [type=submit]").click()
    page.wait_until(page.find("dialog [type=submit]").is_enabled)
    return page.read_text("dialog[open] .error")
