"""Headless browsers, and a small city whose names are markup, formulas and Windows-1252 letters."""

import contextlib
import csv
import json
import re
import shutil
import sqlite3
from decimal import Decimal

import pytest
from all_storage import disable_storage_trial
from browser import Page, start_chromium, start_firefox
from cluster.conftest import run_program

OUTFALL_NAME = "=1+2,\"x\"\\<b>\xe6</b>"
SITE_NAME = "</script><img/src=x/onerror=document.title='injected'>"
GATE_NAME = "G'\"<i>\xf8</i>"

DURATION_H = 6


def run_successfully(*arguments):
    result = run_program(*arguments)
    assert result.returncode == 0, result.stdout + result.stderr
    return result


def run_storm(city_directory, output_directory, policy="mesh"):
    run_successfully("run", city_directory / "heavy.toml", "--out", output_directory, "--policy", policy,
                     "--duration-h", DURATION_H, "--threads", 1, "--trace")
    return output_directory


def read_water(run_directory):
    return json.loads((run_directory / "summary.json").read_text())["water"]


def read_rows(path):
    with open(path, newline="", encoding="utf-8") as file:
        return list(csv.DictReader(file))


def sum_spills_ml(run_directory):
    return sum(Decimal(row["volume_m3"]) for row in read_rows(run_directory / "spills.csv")) * 10**6


def format_m3(volume_ml):
    return f"{volume_ml / 1e6:,.0f}"


def query_historian(run_directory, statement, *parameters):
    with contextlib.closing(sqlite3.connect(run_directory / "historian.sqlite")) as database:
        return database.execute(statement, parameters).fetchall()


def find_site_index(city_directory, name):
    return [row["node"] for row in read_rows(city_directory / "sites.csv")].index(name)


def find_pump_station(city_directory):
    """The name of a site with two pumps, and theirs."""
    sites = [(row["node"], *row["actuators"].split()) for row in read_rows(city_directory / "sites.csv")]
    return next(site for site in sites if len(site) == 3 and site[1].startswith("P_"))


def append_table(scenario_path, name, **keys):
    with open(scenario_path, "a") as file:
        file.write(f"\n[[{name}]]\n" + "".join(f"{key} = {json.dumps(keys[key])}\n" for key in keys))


def open_report(page, run_directory, *arguments):
    run_successfully("report", run_directory, *arguments)
    page.open((run_directory / "report.html").as_uri())


def open_edited_page(page, page_path, data):
    """Opens a copy of the page with `data` in place of its own."""
    text = json.dumps(data).replace("<", "\\u003c")
    path = page_path.with_name("edited.html")
    path.write_text(re.sub(r'(?<=type="application/json">)[^<]*', lambda _: text, page_path.read_text(), 1))
    page.open(path.as_uri())


def edit_model(city_directory, pattern, replacement):
    path = city_directory / "city.inp"
    text, count = re.subn(pattern, replacement, path.read_bytes())
    assert count > 0
    path.write_bytes(text)


def edit_json(path, edit):
    document = json.loads(path.read_text())
    edit(document)
    path.write_text(json.dumps(document))


def write_rows(path, rows):
    with open(path, "w", newline="", encoding="utf-8") as file:
        writer = csv.DictWriter(file, rows[0].keys())
        writer.writeheader()
        writer.writerows(rows)


@pytest.fixture(scope="session", params=[start_chromium, start_firefox], ids=["chromium", "firefox"])
def driver(request):
    with request.param() as driver:
        yield driver


@pytest.fixture
def page(driver):
    page = Page(driver)
    yield page
    page.assert_no_errors()
    driver.get("about:blank")


@pytest.fixture(scope="session")
def city_directory(tmp_path_factory):
    """Renames an overflow, and a gate that is not at a gateway together with its site."""
    path = tmp_path_factory.mktemp("generated") / "city"
    run_successfully("generate", "--sites", 24, "--seed", 1, "--out", path)
    disable_storage_trial(path)
    model = (path / "city.inp").read_text()
    sites = read_rows(path / "sites.csv")
    orifices = re.findall(r"^(\w+) ", model.split("[ORIFICES]")[1].split("[")[0], re.MULTILINE)
    site = next(site for site in sites if site["actuators"] in orifices and site["gateway"] == "false")
    overflow = re.search(r"^(CSO\S*) ", model, re.MULTILINE)[1]
    names = {overflow: OUTFALL_NAME, site["node"]: SITE_NAME,
             site["actuators"]: GATE_NAME}
    model = re.sub(r"\S+", lambda token: names.get(token[0], token[0]), model)
    (path / "city.inp").write_text(model, encoding="cp1252")
    site.update(node=SITE_NAME, actuators=GATE_NAME)
    write_rows(path / "sites.csv", sites)
    return path


@pytest.fixture(scope="session")
def mesh_run(city_directory, tmp_path_factory):
    directory = run_storm(city_directory, tmp_path_factory.mktemp("mesh"))
    assert run_successfully("report", directory, "--quiet").stderr == ""
    return directory


@pytest.fixture
def city_copy(city_directory, tmp_path):
    return shutil.copytree(city_directory, tmp_path / "city")
