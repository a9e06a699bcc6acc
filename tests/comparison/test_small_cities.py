"""Small cities in which control has done harm."""
from pathlib import Path

import pytest
from tank_study import compare_mesh


@pytest.mark.parametrize("name", ["station-adds-spill", "storage-left-after-a-storm"])
def test_a_small_city_does_no_harm(tmp_path: Path, monkeypatch: pytest.MonkeyPatch, name: str) -> None:
    monkeypatch.chdir(tmp_path)
    comparison = compare_mesh(Path(__file__).parent / name / "scenario.toml", "--seeds", 4)
    assert comparison["policies"]["mesh"]["harm"]["status"] == "none"
