"""benchmarks/cluster_scale.py, and the timelines that it reads."""

import json
import subprocess
import sys
from pathlib import Path

from conftest import PROGRAM, SECRET, SITE_COUNT, TIMEOUT_S, make_environment

BENCHMARKS = Path(__file__).resolve().parents[2] / "benchmarks"


def run_benchmark(name, *arguments):
    result = subprocess.run([sys.executable, BENCHMARKS / name, *map(str, arguments)], text=True,
                            env=make_environment(SECRET), capture_output=True, timeout=TIMEOUT_S)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def test_benchmark_collects_and_audits_every_machine_and_reports_each_phase(workspace):
    workspace.write_hosts(4)
    collected_directory = workspace.path / "out/collected"
    tables = run_benchmark("cluster_scale.py", workspace.scenario, "--program", PROGRAM, "--hosts",
                           workspace.path / "hosts", "--host-indices", "0-3", "--out", workspace.path / "out",
                           "--collect-timeout-s", TIMEOUT_S, "--", "--speed", 300, "--duration-h", 0.5,
                           "--wait-s", TIMEOUT_S)
    assert "| machines with results | 4 of 4 |" in tables
    assert "P4 exclusive grants  held" in tables
    for phase in ("start-up", "joining", "storm", "draining the logs", "collecting evidence", "audit"):
        assert f"\n| {phase} | " in tables

    timeline_path = collected_directory / "host2/timeline.jsonl"
    lines = [json.loads(line) for line in timeline_path.read_text().split()]
    assert [line["event"] for line in lines if line["event"] != "counters"] == [
        "planned", "joined", "ready", "stopping", "exported"]
    assert len(lines[0]["sites"]) == SITE_COUNT // 2
    sites = [line["sites"] for line in lines if line["event"] == "counters"][-1]
    assert sites["sync_count"] > 0 and sum(sites["completions"]["counts"]) > 0

    # A power loss can leave zeros, and a part of a line.
    timeline_path.write_bytes(b'\0\0\0\n{"event":"coun' + timeline_path.read_bytes())
    assert run_benchmark("cluster_table.py", collected_directory) == tables
