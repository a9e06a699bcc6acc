"""A storm without a fault raises no alarm of a sensor."""
import sqlite3
from contextlib import closing
from pathlib import Path

from tank_study import run_program


def test_a_healthy_gauge_at_an_off_line_tank_is_not_suspect(tmp_path: Path) -> None:
    run_program("generate", "--family", "offline-tanks", "--sites", 60, "--seed", 830013,
                "--storm-kinds", "cells", "--out", tmp_path / "city")
    run_program("run", tmp_path / "city" / "cells.toml", "--out", tmp_path / "run")
    with closing(sqlite3.connect(tmp_path / "run" / "historian.sqlite")) as database:
        assert database.execute("SELECT site FROM records WHERE reason = 'suspect_sensor'").fetchall() == []
