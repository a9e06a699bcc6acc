"""Headless Chromium and Firefox, which resolve no host name and so reach only loopback addresses."""

import base64
import contextlib
import json
import os
import shutil
import socket
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, TypeVar

import pytest
import websocket  # type: ignore[import]
from cluster.conftest import wait_until
from selenium import webdriver
from selenium.webdriver import ActionChains
from selenium.webdriver.chrome.service import Service as ChromiumService
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from selenium.webdriver.firefox.service import Service as FirefoxService
from selenium.webdriver.remote.webdriver import WebDriver
from selenium.webdriver.remote.webelement import WebElement

Result = TypeVar("Result")

DESKTOP_SIZE = (1400, 900)
TABLET_SIZE = (768, 1024)
PHONE_SIZE = (390, 844)

CHROMIUM_FLAGS = ["--headless", "--disable-gpu", "--disable-quic", "--disable-dev-shm-usage",
                  "--disable-background-networking", "--disable-component-update", "--disable-sync",
                  "--no-first-run", "--no-proxy-server",
                  "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]
FIREFOX_PREFERENCES = {"network.dns.disabled": True, "network.proxy.type": 0, "network.trr.mode": 5,
                       "network.captive-portal-service.enabled": False,
                       "network.connectivity-service.enabled": False}


def find_program(name: str) -> str:
    path = shutil.which(name)
    assert path, f"{name} is not on PATH"
    return path


@contextlib.contextmanager
def reserve_port() -> Iterator[int]:
    """A TCP port that the kernel assigns to no other socket. A server with SO_REUSEADDR may listen on it."""
    with socket.socket() as reservation:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        yield reservation.getsockname()[1]


def start_chromium() -> WebDriver:
    options = webdriver.ChromeOptions()
    options.binary_location = find_program("chromium")
    options.set_capability("webSocketUrl", True)
    for flag in CHROMIUM_FLAGS + (["--no-sandbox"] if os.geteuid() == 0 else []):
        options.add_argument(flag)  # type: ignore[no-untyped-call]
    with reserve_port() as port:
        return webdriver.Chrome(service=ChromiumService(find_program("chromedriver"), port), options=options)


def start_firefox() -> WebDriver:
    geckodriver = os.environ.get("STORMMESH_GECKODRIVER") or shutil.which("geckodriver")
    if not geckodriver:
        pytest.skip("geckodriver is not installed; run `make geckodriver`")
    options = webdriver.FirefoxOptions()
    options.binary_location = find_program("firefox-esr")
    options.set_capability("webSocketUrl", True)
    options.add_argument("--headless")  # type: ignore[no-untyped-call]
    for name, value in FIREFOX_PREFERENCES.items():
        options.set_preference(name, value)
    with reserve_port() as port:
        service = FirefoxService(geckodriver, port, log_path=os.devnull)
        # Selenium picks a port that is free now, which another test may take before Firefox has started.
        service.service_args = ["--websocket-port", "0", "--marionette-port", "0"]
        return webdriver.Firefox(service=service, options=options)


class Page:
    """The document in the browser. Each query is one script, so that it sees one state of a live page."""

    def __init__(self, driver: WebDriver) -> None:
        self.driver = driver

    def open(self, url: str, size: tuple[int, int] = DESKTOP_SIZE) -> None:
        self.set_viewport(*size)
        self.driver.get(url)
        self.wait_until_ready()

    def reload(self) -> None:
        self.driver.refresh()
        self.wait_until_ready()

    def wait_until_ready(self) -> None:
        self.wait_until(lambda: bool(self.run_script("return performance.getEntriesByName('ready').length")))

    def wait_until(self, condition: Callable[[], Result]) -> Result:
        def check_condition() -> Result:
            self.assert_no_errors()
            return condition()

        return wait_until(check_condition)

    def wait_for_text(self, selector: str, text: str) -> None:
        self.wait_until(lambda: text in self.read_text(selector))

    def set_viewport(self, width: int, height: int) -> None:
        """Uses WebDriver BiDi, because a window cannot be as narrow as a phone."""
        parameters = {"context": self.driver.current_window_handle,
                      "viewport": {"width": width, "height": height}}
        url = self.driver.capabilities["webSocketUrl"]
        with contextlib.closing(websocket.create_connection(url, suppress_origin=True)) as channel:
            channel.send(json.dumps({"id": 1, "method": "browsingContext.setViewport", "params": parameters}))
            assert json.loads(channel.recv())["type"] == "success"

    def assert_no_errors(self) -> None:
        texts = self.list_texts("#page-error, main img, main b, main i:not(.legend i)")
        assert texts == [], texts

    def run_script(self, script: str, *arguments: object) -> Any:
        return self.driver.execute_script(script, *arguments)  # type: ignore[no-untyped-call]

    def find(self, selector: str) -> WebElement:
        return self.driver.find_element(By.CSS_SELECTOR, selector)

    def press_button(self, selector: str) -> None:
        """For a button that updates move: a click would go to where it was a moment before."""
        button = self.find(selector)
        assert self.run_script(
            "const [button] = arguments;"
            "button.scrollIntoView({block: 'center'});"
            "const {x, y, width, height} = button.getBoundingClientRect();"
            "return button.contains(document.elementFromPoint(x + width / 2, y + height / 2))",
            button), f"{selector} is hidden or covered"
        button.send_keys(Keys.ENTER)

    def fill_field(self, selector: str, text: str) -> None:
        self.find(selector).clear()
        self.find(selector).send_keys(text)

    def press_keys(self, *keys: str) -> None:
        ActionChains(self.driver).send_keys(*keys).perform()  # type: ignore[no-untyped-call]

    def list_texts(self, selector: str) -> Any:
        """Waits for the end of a reload: a script that one interrupts returns None."""
        script = "return [[...document.querySelectorAll(arguments[0])].map((node) => node.textContent)]"
        results: list[list[str]] = wait_until(lambda: list(self.run_script(script, selector) or []))
        return results[0]

    def read_text(self, selector: str) -> str:
        return "".join(self.list_texts(selector))

    def read_table(self, selector: str) -> Any:
        return self.run_script("return [...document.querySelectorAll(arguments[0] + ' tbody tr')]"
                               ".map((row) => [...row.cells].map((cell) => cell.textContent))", selector)

    def list_boxes(self, selector: str) -> Any:
        """The elements' rectangles, relative to the viewport."""
        return self.run_script("return [...document.querySelectorAll(arguments[0])]"
                               ".map((node) => node.getBoundingClientRect().toJSON())", selector)

    def has_horizontal_overflow(self) -> Any:
        return self.run_script("return document.documentElement.scrollWidth > innerWidth")

    def assert_usable_by_touch(self) -> None:
        """Every button is large enough for a finger, and no table is wider than its card."""
        for selector, min_height_px in ("button:not(.link)", 44), ("button.link", 30):
            assert min(box["height"] for box in self.list_boxes(selector) if box["height"]) >= min_height_px
        assert self.run_script("return [...document.querySelectorAll('.table-scroller')]"
                               ".filter((node) => node.scrollWidth > node.clientWidth + 1)"
                               ".map((node) => node.querySelector('thead').textContent)") == []

    def list_tab_stops(self, count: int) -> list[str]:
        """Presses Tab `count` times, and returns the id of each element that gets the focus."""
        ids = []
        for _ in range(count):
            self.press_keys(Keys.TAB)
            ids.append(self.run_script("return document.activeElement.id"))
        return ids

    def read_map_image(self) -> Any:
        return self.driver.execute_async_script(
            "requestAnimationFrame(() => arguments[0](document.querySelector('#map > canvas').toDataURL()))")

    def read_map_colour(self, x_px: int, y_px: int) -> Any:
        """Red, green, blue and alpha at an offset from the map's centre."""
        self.read_map_image()
        return self.run_script(
            "const canvas = document.querySelector('#map > canvas');"
            "return [...canvas.getContext('2d').getImageData("
            "canvas.width / 2 + arguments[0], canvas.height / 2 + arguments[1], 1, 1).data]", x_px, y_px)

    def click_map(self, x_px: int = 0, y_px: int = 0) -> None:
        """At an offset from the map's centre, where a search puts its asset."""
        self.run_script("arguments[0].scrollIntoView({block: 'center'})", self.find("#map"))
        self.read_map_image()
        actions: Any = ActionChains(self.driver, duration=0)  # type: ignore[no-untyped-call]
        actions.move_to_element_with_offset(self.find("#map"), x_px, y_px).click().perform()

    def search_asset(self, name: str) -> None:
        self.fill_field("#search", name + Keys.ENTER)

    def print_to_pdf(self, path: Path) -> str:
        """Returns the text of the printed pages."""
        path.write_bytes(base64.b64decode(self.driver.print_page()))
        return subprocess.check_output(["pdftotext", "-layout", path, "-"], text=True)
