from pathlib import Path


def disable_storage_trial(city_directory: Path) -> None:
    """Edits each scenario, so that the control law runs at every site that can run it."""
    for path in Path(city_directory).glob("*.toml"):
        path.write_text("control.design_storm_mm_per_h = 0\n" + path.read_text())
