"""The tables of a run that lasts months."""
import pytest
from conftest import read_rows, read_summary, run_program


def sum_column(rows, name):
    return sum(float(row[name]) for row in rows)


def test_compare_has_each_policys_years_and_nodes(scenario, tmp_path):
    text = run_program("compare", scenario, "--out", tmp_path, "--duration-h", 40 * 24, "--jobs", 2).stdout
    assert "wet-weather inflow captured" in text
    for policy in ("passive", "local", "equal-filling", "mesh"):
        summary = read_summary(tmp_path / "runs" / f"storm.{policy}.1")
        years = [row for row in read_rows(tmp_path / "annual.csv") if row["policy"] == policy]
        assert [(row["year"], row["outfall"], row["count_12_24"]) for row in years] == [
            ("2026", "RIVER", "11"), ("2027", "RIVER", "3")]
        assert sum_column(years, "volume_m3") == pytest.approx(summary["water"]["river_spill_ml"] / 1e6, abs=1e-5)
        assert summary["control"]["spill_event_count"] == 14
        tank, = (row for row in read_rows(tmp_path / "nodes.csv") if (row["policy"], row["node"]) == (policy, "TANK"))
        assert float(tank["peak_depth_m"]) > 3 and tank["limit_depth_m"] == "2.900"
        assert int(tank["over_limit_s"]) == summary["control"]["over_limit_site_s"] > 0
