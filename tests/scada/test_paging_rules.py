"""The shipped rules in `promtool test rules`, on series that the test writes. A step is `step_s` long."""

import json
import re
import subprocess
from pathlib import Path

import pytest
from deployment.conftest import ROOT

DIRECTORY = ROOT / "packaging/prometheus"


def make_series(name: str, values: str, instance: str = "a", **labels: str) -> dict[str, str]:
    """`values` has a digit for each step, or `-` while the series is absent."""
    labels |= {"job": "stormmesh", "instance": instance}
    text = ",".join(f'{key}="{value}"' for key, value in labels.items())
    return {"series": f"{name}{{{text}}}", "values": " ".join(values).replace("-", "stale")}


def make_target(reporting: str, instance: str = "a") -> list[dict[str, str]]:
    """A running historian. `reporting` says at which steps it hears the site R2."""
    return [make_series("up", "1" * len(reporting), instance),
            make_series("stormmesh_phase", "1" * len(reporting), instance, phase="running"),
            make_series("stormmesh_site_reporting", reporting, instance, site="R2")]


def make_alarm(raised: str, instance: str = "a", **active_by_priority: str) -> list[dict[str, str]]:
    return [make_series("stormmesh_raised_alarm", raised, instance, alarm="x", site="R2"),
            *(make_series("stormmesh_active_alarm", values, instance, alarm="x", site="R2", priority=priority)
              for priority, values in active_by_priority.items())]


def assert_alerts(directory: Path, series: list[dict[str, str]], alert_name: str = "StormmeshAlarm",
                  step_s: int = 60, **expected_by_priority: str) -> None:
    checks = [{"expr": f'count(ALERTS{{alertname="{alert_name}",priority="{priority}"}})',
               "eval_time": f"{step * step_s}s",
               "exp_samples": [{"labels": "{}", "value": int(value)}] if value != "-" else []}
              for priority, values in expected_by_priority.items() for step, value in enumerate(values)]
    (directory / "test.yml").write_text(json.dumps({
        "rule_files": [str(DIRECTORY / "stormmesh-rules.yml")], "evaluation_interval": f"{step_s}s",
        "tests": [{"interval": f"{step_s}s", "input_series": series, "promql_expr_test": checks}]}))
    result = subprocess.run(["promtool", "test", "rules", directory / "test.yml"], capture_output=True,
                            text=True)
    assert result.returncode == 0, result.stdout + result.stderr


def test_an_alert_outlasts_its_change_into_a_consequence(tmp_path: Path) -> None:
    assert_alerts(tmp_path, make_target("111111") + make_alarm("-1111-", medium="-11---"), medium="-1111-")


@pytest.mark.parametrize("raised, expected", [("-1-------", "-1111----"), ("-11------", "-1111----"),
                                              ("-111111--", "-111111--"),
                                              ("-111111--1-----", "-111111--1-----")])
def test_a_high_alert_outlasts_the_group_wait(tmp_path: Path, raised: str, expected: str) -> None:
    series = make_target("1" * len(raised)) + make_alarm(raised, high=raised)
    assert_alerts(tmp_path, series, step_s=10, high=expected)


def test_a_consequence_starts_no_alert(tmp_path: Path) -> None:
    assert_alerts(tmp_path, make_target("111") + make_alarm("111"), medium="---", high="---")


def test_a_pending_alert_ends_with_its_change_into_a_consequence(tmp_path: Path) -> None:
    assert_alerts(tmp_path, make_target("11111") + make_alarm("-1111", medium="-1---"), medium="-1---")


def make_spill(raised: str, starts: str, suspect_sensor: str, instance: str = "a") -> list[dict[str, str]]:
    labels = {"alarm": "spill", "site": "R2", "outfall": "CSO"}
    return [*make_target("1" * len(raised), instance),
            make_series("stormmesh_raised_alarm", raised, instance, **labels),
            make_series("stormmesh_active_alarm", raised, instance, priority="high", **labels),
            make_series("stormmesh_spill_start_seconds", starts, instance, site="R2"),
            make_series("stormmesh_raised_alarm", suspect_sensor, instance, alarm="suspect_sensor",
                        site="R2")]


def test_a_new_spill_adds_an_alert_while_a_failed_level_holds_the_first(tmp_path: Path) -> None:
    series = make_spill("111111-11", "111444-77", "-111--111")
    assert_alerts(tmp_path, series, high="111222-11")
    assert_alerts(tmp_path, series + make_spill("111111-11", "222244-88", "-111--111", "b"), high="111222-11")


def test_a_later_start_adds_no_alert_while_the_level_works(tmp_path: Path) -> None:
    assert_alerts(tmp_path, make_spill("1111", "1133", "----"), high="1111")


def make_returned_spill(raised: str, start_step: int, end_step: int,
                        instance: str = "a") -> list[dict[str, str]]:
    """The spill is listed as returned from `end_step` on."""
    labels = {"alarm": "spill", "site": "R2", "outfall": "CSO"}
    ages_s = [str(60 * (step - start_step)) if step >= end_step else "_" for step in range(len(raised))]
    return [make_series("stormmesh_raised_alarm", raised, instance, **labels),
            make_series("stormmesh_returned_alarm_age_seconds", "", instance, **labels)
            | {"values": " ".join(ages_s)}]


@pytest.mark.parametrize("raised, expected", [("----------", "-----11---"), ("1---------", "-----11---"),
                                              ("--1-------", "----------")])
def test_a_spill_that_no_scrape_has_shown_pages_once(tmp_path: Path, raised: str, expected: str) -> None:
    assert_alerts(tmp_path, make_returned_spill(raised, 2, 5), "StormmeshMissedAlarm", high=expected)


def test_a_spill_that_another_watch_has_shown_does_not_page_again(tmp_path: Path) -> None:
    series = make_returned_spill("--------", 2, 5) + make_returned_spill("--11----", 2, 4, "b")
    assert_alerts(tmp_path, series, "StormmeshMissedAlarm", high="--------")


def test_an_isolated_historians_old_spill_masks_no_missed_spill(tmp_path: Path) -> None:
    series = (make_target("11111111") + make_returned_spill("1-------", 2, 5)
              + make_target("10000000", "b") + make_returned_spill("11111111", 0, 8, "b"))
    assert_alerts(tmp_path, series, "StormmeshMissedAlarm", high="-----11-")


def make_misdated_spill(returned_start: str) -> list[dict[str, str]]:
    """It pages at step 1, with the start 1. From step 5 it is returned, and its age dates it at step 4."""
    return [*make_returned_spill("-1--------", 4, 5),
            make_series("stormmesh_spill_start_seconds", "-1--------", site="R2"),
            make_series("stormmesh_returned_alarm_start_seconds", "-----" + 5 * returned_start, alarm="spill",
                        site="R2", outfall="CSO")]


@pytest.mark.parametrize("start, expected", [("1", "----------"), ("4", "-----11---")])
def test_a_clock_step_before_a_spill_is_scraped_as_returned_pages_only_another_spill(
        tmp_path: Path, start: str, expected: str) -> None:
    assert_alerts(tmp_path, make_misdated_spill(start), "StormmeshMissedAlarm", high=expected)


@pytest.mark.parametrize("starts, expected", [("---2222222", "----------"), ("---2226666", "------11--")])
def test_a_falling_age_pages_only_for_another_spill(tmp_path: Path, starts: str, expected: str) -> None:
    """With the same start, the historian's clock has been set back."""
    raised, age = make_returned_spill("--1-------", 2, 3)
    start = make_series("stormmesh_returned_alarm_start_seconds", starts, alarm="spill", site="R2",
                        outfall="CSO")
    assert_alerts(tmp_path, [raised, age | {"values": "_ _ _ 60 120 180 60 120 180 240"}, start],
                  "StormmeshMissedAlarm", high=expected)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="README.md, Known issues")
def test_a_clock_step_before_a_flood_is_scraped_as_returned_pages_once(tmp_path: Path) -> None:
    raised, age, _, start = make_misdated_spill("1")
    series = [entry | {"series": entry["series"].replace('"spill"', '"flood"')}
              for entry in (raised, age, start)]
    assert_alerts(tmp_path, series, "StormmeshMissedAlarm", high="----------")


def test_a_rising_priority_adds_an_alert_and_resolves_none(tmp_path: Path) -> None:
    assert_alerts(tmp_path, make_target("111111") + make_alarm("11111-", medium="11--1-", high="--11--"),
                  medium="11111-", high="--111-")


def test_a_falling_priority_adds_no_alert(tmp_path: Path) -> None:
    assert_alerts(tmp_path, make_target("11111") + make_alarm("1111-", high="11---", medium="--11-"),
                  high="1111-", medium="-----")


def test_an_isolated_historian_neither_holds_nor_starts_an_alert(tmp_path: Path) -> None:
    assert_alerts(tmp_path, make_target("111111") + make_alarm("11--1-", high="11--1-")
                  + make_target("100000", "b") + make_alarm("111111", "b", high="111111"), high="11--1-")


def test_an_alert_lasts_while_no_historian_hears_its_site(tmp_path: Path) -> None:
    assert_alerts(tmp_path, make_target("11001") + make_alarm("11---", high="11---"), high="1111-")


def test_an_alert_ends_while_a_historian_that_hears_its_site_is_catching_up(tmp_path: Path) -> None:
    target = [make_series("up", "111111"), make_series("stormmesh_phase", "000000", phase="running"),
              make_series("stormmesh_site_reporting", "101111", site="R2")]
    assert_alerts(tmp_path, target + make_alarm("1---1-", high="1---1-"), high="11--1-")


def test_shelving_ends_the_alert_of_a_site_that_does_not_report(tmp_path: Path) -> None:
    shelving = make_series("stormmesh_shelved_alarm", "--11", alarm="x", site="R2")
    assert_alerts(tmp_path, [*make_target("0000"), *make_alarm("11--", medium="11--"), shelving],
                  medium="11--")


def test_a_later_alert_of_a_group_waits_no_longer_than_the_first() -> None:
    text = (DIRECTORY / "alertmanager.yml").read_text()
    assert re.findall(r"group_interval: (\w+)", text) == re.findall(r"group_wait: (\w+)", text) != []
