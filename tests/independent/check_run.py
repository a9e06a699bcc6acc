#!/usr/bin/python3
"""Checks P1 to P4 on a run made with --trace, from its public outputs and input files alone.

It shares no code with the product or its audit. Exit status: 0 no violation, 1 a violation, 2 unusable input.

It needs a sites.csv with every max_depth_m, and pipes drawn downstream. It derives P4's exemptions from the
true depths and its own pools, but takes each full depth from trace/limits.csv. It checks the fallback, the
PLC's takeover, the end of loans and the alarm for a stuck sensor only under faults that name their sites.
Rules that need timely samples fail on a machine that cannot keep up. The traces show no syncs or readings, so
only the audit checks durability before the action, and the 60 s to open fully without a high_level alarm.
"""

import argparse
import sqlite3
import sys
from pathlib import Path

from fault_checks import check_fault_responses
from findings import Findings
from format_checks import check_formats
from grant_checks import check_grants
from log_checks import check_conservation, check_log
from order_checks import check_orders
from permit_checks import check_permits
from run_files import Run
from safety_checks import check_safety
from scenario import Scenario
from shared_pipe_checks import check_shared_pipes


def check_run(scenario_path: Path, directories: list[Path], lost_disk_count: int = 0,
              orders_path: Path | None = None) -> Findings:
    findings = Findings()
    scenario = Scenario(scenario_path)
    scenario.disk_replacement.site_count = lost_disk_count
    run = Run(directories, findings)
    for check in (check_formats, check_safety, check_log, check_conservation, check_grants,
                  check_fault_responses, check_permits):
        check(scenario, run, findings)
    check_shared_pipes(scenario.model, scenario.treatment_outfalls, run, findings)
    check_orders(scenario, run, orders_path, findings)
    return findings


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path, help="the run's TOML file, which must name a sites.csv")
    parser.add_argument("directories", type=Path, nargs="+", help="the run directory of each machine")
    parser.add_argument("--lost-disk-count", type=int, default=0,
                        help="the number of sites that lost a disk other than by a fault in the scenario")
    parser.add_argument("--orders", type=Path,
                        help="a CSV file of the orders that operators sent, each with an author of its own: "
                             "author,action,asset,setting,duration_s,answer")
    arguments = parser.parse_args()
    try:
        findings = check_run(arguments.scenario, arguments.directories, arguments.lost_disk_count,
                             arguments.orders)
    except (OSError, KeyError, ValueError, sqlite3.Error) as error:
        print(f"cannot check the run: {type(error).__name__}: {error}", file=sys.stderr)
        return 2
    print(findings.format_report())
    return 1 if findings.violation_counts else 0


if __name__ == "__main__":
    sys.exit(main())
