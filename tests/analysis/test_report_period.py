"""The return of a running deployment for a period, as files and as a page."""

import contextlib
import tomllib
from collections.abc import Iterator
from datetime import datetime, timezone
from pathlib import Path

import pytest
from browser import Page
from cluster.conftest import run_program, wait_until
from conftest import read_rows
from deployment.conftest import Pilot

RAIN_COUNTER_ADDRESS = 30
SITE = "N3"


@pytest.fixture(scope="module")
def pilot(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Pilot]:
    """Its site logs 2 mm of rain, and then a spill of 1 m3. Both programs have stopped."""
    with contextlib.closing(Pilot(tmp_path_factory.mktemp("pilot"))) as pilot:
        pilot.commission()
        pilot.start_everything()
        wait_until(lambda: SITE in pilot.list_sites_with("rain"))
        pilot.plcs[SITE].store["i"].setValues(RAIN_COUNTER_ADDRESS, [10])
        wait_until(lambda: pilot.query("SELECT max(rain_mm) FROM rain") == [(2,)])
        pilot.add_spill("R2", 1000)
        [(spill_ms,)] = pilot.query("SELECT max(time_ms) FROM records WHERE volume_ml > 0")
        wait_until(lambda: pilot.query("SELECT max(time_ms) FROM levels")[0][0] > spill_ms + 5000)
    yield pilot


def format_time(pilot: Pilot, time_ms: int) -> str:
    with open(pilot.deployment / "deployment.toml", "rb") as file:
        start_unix_s = tomllib.load(file)["calendar"]["start_unix_s"]
    return f"{datetime.fromtimestamp(start_unix_s + time_ms // 1000, timezone.utc):%FT%TZ}"


def find_spill_end(pilot: Pilot) -> str:
    [(last_ms,)] = pilot.query("SELECT max(time_ms) FROM records WHERE volume_ml > 0")
    return format_time(pilot, last_ms + 5000)


def test_the_return_has_the_spill_and_the_rain_of_its_period_only(pilot: Pilot, page: Page,
                                                                  tmp_path: Path) -> None:
    def read_return(name: str, *arguments: str) -> dict[str, str]:
        pilot.run_command("report", "--out", tmp_path / name, *arguments)
        return next(row for row in read_rows(tmp_path / name / "return.csv") if row["outfall"] == "CSO_R2")

    edge = find_spill_end(pilot)
    earlier, later = read_return("earlier", "--to", edge), read_return("later", "--from", edge)
    assert (earlier["to_utc"], earlier["volume_m3"], earlier["count_12_24"]) == (edge, "1.000000", "1")
    assert later["from_utc"] == edge and later["volume_m3"] in ("", "0.000000")
    [spill] = [row for row in read_rows(tmp_path / "earlier/spills.csv") if row["volume_m3"]]
    assert (spill["dry_weather"], spill["rain_mm"]) == ("false", "2.00")
    days = [row for row in read_rows(tmp_path / "earlier/daily_rain.csv") if row["site"] == SITE]
    assert sum(float(row["rain_mm"] or 0) for row in days) == pytest.approx(2, abs=0.011)

    page.open((tmp_path / "earlier/report.html").as_uri())
    assert next(row[1] for row in page.read_table(".gauge-rain") if row[0] == SITE).endswith("2.0")
    assert [(row[0], row[-1]) for row in page.read_table(".single-spills")] == [("CSO_R2", "wet")]
    page.open((tmp_path / "later/report.html").as_uri())
    assert "0 logged" in page.read_text("#spills")


def test_the_page_says_what_is_complete_and_what_is_of_the_present(pilot: Pilot, page: Page,
                                                                   tmp_path: Path) -> None:
    def has_unknown_end() -> bool:
        pilot.run_command("report", "--out", tmp_path)
        return all(row["complete"] == "false" for row in read_rows(tmp_path / "return.csv"))

    wait_until(has_unknown_end)
    page.open((tmp_path / "report.html").as_uri())
    assert page.read_text("h1") == "Spill return of deployment: incomplete at 4 of 4 outfalls"
    assert "Issued " in page.read_text("#completeness")
    assert [(row[1], " to " in row[3]) for row in page.read_table(".completeness")] == [("no", True)] * 4
    headings = page.list_texts(".deployed-sites th")
    assert headings[1:4] == ["Present mode", "Present alarms", "Modes in the period"]
    assert "mesh" in next(row[3] for row in page.read_table(".deployed-sites") if row[0] == SITE)


def test_each_printed_page_of_a_long_table_has_its_heading(pilot: Pilot, page: Page, tmp_path: Path) -> None:
    pilot.run_command("report", "--out", tmp_path)
    page.open((tmp_path / "report.html").as_uri())
    page.run_script("const body = document.querySelector('.single-spills tbody');"
                    "for (let index = 0; index < 150; ++index) {"
                    "  body.appendChild(body.rows[0].cloneNode(true)).cells[0].textContent = 'copied row';"
                    "}")
    sheets = [text for text in page.print_to_pdf(tmp_path / "report.pdf").split("\f") if "copied row" in text]
    assert len(sheets) > 2 and all("Weather" in text for text in sheets)


def test_the_exports_of_two_periods_add_up_to_the_whole(pilot: Pilot) -> None:
    def export_levels(*arguments: str) -> list[dict[str, str]]:
        pilot.run_command("export", *arguments)
        return list(read_rows(pilot.deployment / "export/node_series.csv"))

    edge = find_spill_end(pilot)
    earlier, later = export_levels("--to", edge), export_levels("--from", edge)
    assert earlier and later and earlier + later == export_levels()
    assert earlier[-1]["time"] < edge <= later[0]["time"]


@pytest.mark.parametrize("command", ["report", "export"])
def test_a_bad_period_and_a_period_of_a_run_are_refused(pilot: Pilot, command: str, tmp_path: Path) -> None:
    assert "--month is 'January'" in pilot.run_command(command, "--month", "January", expected_status=2)
    assert run_program("run", pilot.scenario, "--out", tmp_path, "--duration-h", 0.1).returncode == 0
    result = run_program(command, tmp_path, "--month", "2027-01")
    assert result.returncode == 2 and "apply to a deployment" in result.stderr
