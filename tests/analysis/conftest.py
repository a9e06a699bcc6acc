"""A headless browser, and a small city whose names are markup, formulas and bytes that are not UTF-8."""

import csv
import json
import os
import re
import shutil
from decimal import Decimal

import pytest
from cluster.conftest import run_program, wait_until
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys

# Each character stands for one byte of the input files, so "\xe6" is not UTF-8.
ENCODING = "latin-1"
OUTFALL_NAME = "=1+2,\"x\"\\<b>\xe6</b>"
SITE_NAME = "</script><img/src=x/onerror=document.title='injected'>"
GATE_NAME = "G'\"<i>\xf8</i>"

DURATION_H = 6
CHROMIUM_FLAGS = ["--headless", "--disable-gpu", "--disable-quic", "--disable-dev-shm-usage",
                  "--disable-background-networking", "--disable-component-update", "--disable-sync",
                  "--no-first-run", "--window-size=1400,1000"]


def convert_to_page_text(name):
    return name.encode(ENCODING).decode(errors="replace")


def run_successfully(*arguments):
    result = run_program(*arguments)
    assert result.returncode == 0, result.stdout + result.stderr
    return result


def run_storm(city_directory, output_directory, policy="mesh"):
    run_successfully("run", city_directory / "heavy.toml", "--out", output_directory, "--policy", policy,
                     "--duration-h", DURATION_H, "--threads", 1)
    return output_directory


def read_water(run_directory):
    return json.loads((run_directory / "summary.json").read_text())["water"]


def read_rows(path):
    with open(path, newline="", encoding=ENCODING) as file:
        return list(csv.DictReader(file))


def sum_spills_ml(run_directory):
    return sum(Decimal(row["volume_m3"]) for row in read_rows(run_directory / "spills.csv")) * 10**6


def write_rows(path, rows):
    with open(path, "w", newline="", encoding=ENCODING) as file:
        writer = csv.DictWriter(file, rows[0].keys())
        writer.writeheader()
        writer.writerows(rows)


class Page:
    """The document in the browser. Each query is one script, since a live page replaces its elements."""

    def __init__(self, driver):
        self.driver = driver

    def open(self, url):
        self.driver.get(url)
        wait_until(lambda: self.assert_no_errors() or self.driver.execute_script(
            "return performance.getEntriesByName('ready').length"))

    def assert_no_errors(self):
        """A request that the server refuses is no error of the page."""
        assert [entry for entry in self.driver.get_log("browser") if entry["source"] != "network"] == []
        assert self.driver.title != "injected" and self.list_texts("main img, main b, td i") == []

    def find(self, selector):
        return self.driver.find_element(By.CSS_SELECTOR, selector)

    def list_texts(self, selector):
        return self.driver.execute_script(
            "return [...document.querySelectorAll(arguments[0])].map((node) => node.textContent)", selector)

    def read_text(self, selector):
        return "".join(self.list_texts(selector))

    def read_table(self, selector):
        return self.driver.execute_script(
            "return [...document.querySelectorAll(arguments[0] + ' tbody tr')]"
            ".map((row) => [...row.cells].map((cell) => cell.textContent))", selector)

    def read_map_image(self):
        return self.driver.execute_async_script(
            "requestAnimationFrame(() => arguments[0](document.querySelector('#map > canvas').toDataURL()))")

    def search_site(self, name):
        self.find("#search").clear()
        self.find("#search").send_keys(name + Keys.ENTER)


@pytest.fixture(scope="session")
def driver():
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for flag in CHROMIUM_FLAGS + (["--no-sandbox"] if os.geteuid() == 0 else []):
        options.add_argument(flag)
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as driver:
        yield driver


@pytest.fixture
def page(driver):
    page = Page(driver)
    yield page
    page.assert_no_errors()
    driver.get("about:blank")
    driver.get_log("browser")


@pytest.fixture(scope="session")
def city_directory(tmp_path_factory):
    """Renames an overflow, and a gate that is not at a gateway together with its site."""
    path = tmp_path_factory.mktemp("generated") / "city"
    run_successfully("generate", "--sites", 24, "--seed", 1, "--out", path)
    model = (path / "city.inp").read_text()
    sites = read_rows(path / "sites.csv")
    orifices = re.findall(r"^(\w+) ", model.split("[ORIFICES]")[1].split("[")[0], re.MULTILINE)
    site = next(site for site in sites if site["actuators"] in orifices and site["gateway"] == "false")
    overflow = re.search(r"^(CSO\S*) ", model, re.MULTILINE)[1]
    names = {overflow: OUTFALL_NAME, site["node"]: SITE_NAME,
             site["actuators"]: GATE_NAME}
    model = re.sub(r"\S+", lambda token: names.get(token[0], token[0]), model)
    (path / "city.inp").write_text(model, encoding=ENCODING)
    site.update(node=SITE_NAME, actuators=GATE_NAME)
    write_rows(path / "sites.csv", sites)
    return path


@pytest.fixture
def city_copy(city_directory, tmp_path):
    return shutil.copytree(city_directory, tmp_path / "city")
