"""Headless Chromium and Firefox, which resolve no host name and so reach only loopback addresses."""

import base64
import contextlib
import json
import os
import shutil
import subprocess

import pytest
import websocket
from cluster.conftest import wait_until
from selenium import webdriver
from selenium.webdriver import ActionChains
from selenium.webdriver.chrome.service import Service as ChromiumService
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from selenium.webdriver.firefox.service import Service as FirefoxService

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


def start_chromium():
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    options.set_capability("webSocketUrl", True)
    for flag in CHROMIUM_FLAGS + (["--no-sandbox"] if os.geteuid() == 0 else []):
        options.add_argument(flag)
    return webdriver.Chrome(service=ChromiumService(shutil.which("chromedriver")), options=options)


def start_firefox():
    geckodriver = os.environ.get("STORMMESH_GECKODRIVER") or shutil.which("geckodriver")
    if not geckodriver:
        pytest.skip("geckodriver is not installed; run `make geckodriver`")
    options = webdriver.FirefoxOptions()
    options.binary_location = shutil.which("firefox-esr")
    options.set_capability("webSocketUrl", True)
    options.add_argument("--headless")
    for name, value in FIREFOX_PREFERENCES.items():
        options.set_preference(name, value)
    return webdriver.Firefox(service=FirefoxService(geckodriver, log_path=os.devnull), options=options)


class Page:
    """The document in the browser. Each query is one script, so that it sees one state of a live page."""

    def __init__(self, driver):
        self.driver = driver

    def open(self, url, size=DESKTOP_SIZE):
        self.set_viewport(*size)
        self.driver.get(url)
        self.wait_until_ready()

    def reload(self):
        self.driver.refresh()
        self.wait_until_ready()

    def wait_until_ready(self):
        self.wait_until(lambda: self.run_script("return performance.getEntriesByName('ready').length"))

    def wait_until(self, condition):
        return wait_until(lambda: self.assert_no_errors() or condition())

    def wait_for_text(self, selector, text):
        self.wait_until(lambda: text in self.read_text(selector))

    def set_viewport(self, width, height):
        """Uses WebDriver BiDi, because a window cannot be as narrow as a phone."""
        parameters = {"context": self.driver.current_window_handle,
                      "viewport": {"width": width, "height": height}}
        url = self.driver.capabilities["webSocketUrl"]
        with contextlib.closing(websocket.create_connection(url, suppress_origin=True)) as socket:
            socket.send(json.dumps({"id": 1, "method": "browsingContext.setViewport", "params": parameters}))
            assert json.loads(socket.recv())["type"] == "success"

    def assert_no_errors(self):
        assert self.list_texts("#page-error, main img, main b, main i:not(.legend i)") == []

    def run_script(self, script, *arguments):
        return self.driver.execute_script(script, *arguments)

    def find(self, selector):
        return self.driver.find_element(By.CSS_SELECTOR, selector)

    def fill_field(self, selector, text):
        self.find(selector).clear()
        self.find(selector).send_keys(text)

    def press_keys(self, *keys):
        ActionChains(self.driver).send_keys(*keys).perform()

    def list_texts(self, selector):
        return self.run_script(
            "return [...document.querySelectorAll(arguments[0])].map((node) => node.textContent)", selector)

    def read_text(self, selector):
        return "".join(self.list_texts(selector))

    def read_table(self, selector):
        return self.run_script("return [...document.querySelectorAll(arguments[0] + ' tbody tr')]"
                               ".map((row) => [...row.cells].map((cell) => cell.textContent))", selector)

    def list_boxes(self, selector):
        """The elements' rectangles, relative to the viewport."""
        return self.run_script("return [...document.querySelectorAll(arguments[0])]"
                               ".map((node) => node.getBoundingClientRect().toJSON())", selector)

    def has_horizontal_overflow(self):
        return self.run_script("return document.documentElement.scrollWidth > innerWidth")

    def read_map_image(self):
        return self.driver.execute_async_script(
            "requestAnimationFrame(() => arguments[0](document.querySelector('#map > canvas').toDataURL()))")

    def read_map_colour(self, x_px, y_px):
        """Red, green, blue and alpha at an offset from the map's centre."""
        self.read_map_image()
        return self.run_script(
            "const canvas = document.querySelector('#map > canvas');"
            "return [...canvas.getContext('2d').getImageData("
            "canvas.width / 2 + arguments[0], canvas.height / 2 + arguments[1], 1, 1).data]", x_px, y_px)

    def click_map(self, x_px=0, y_px=0):
        """At an offset from the map's centre, where a search puts its asset."""
        self.run_script("arguments[0].scrollIntoView({block: 'center'})", self.find("#map"))
        self.read_map_image()
        actions = ActionChains(self.driver, duration=0)
        actions.move_to_element_with_offset(self.find("#map"), x_px, y_px).click().perform()

    def search_asset(self, name):
        self.fill_field("#search", name + Keys.ENTER)

    def print_to_pdf(self, path):
        """Returns the text of the printed pages."""
        path.write_bytes(base64.b64decode(self.driver.print_page()))
        return subprocess.check_output(["pdftotext", "-layout", path, "-"], text=True)
