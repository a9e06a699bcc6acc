"""Expected failures, for the README's known issues. Each `assert` checks the set-up, and holds today."""

import pytest

from conftest import Pilot, replace_text, wait_until

pytestmark = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="README.md, Known issues")


def test_an_old_file_stays_withdrawn_without_a_control_block_or_a_historian(pilot: Pilot) -> None:
    replace_text(pilot.path / "field.toml", r'(5022"\n.*\n)control_block = .*\n', r"\1")
    pilot.commission()
    pilot.start_everything()
    old_text = pilot.get_machine_path("I1").read_text()
    assert "control_block" not in old_text
    pilot.edit_sites("^I1,,2.77", "I1,,2.5")
    pilot.apply_scenario()
    new_version = pilot.read_running_config("I1")["program"]["version"]
    wait_until(lambda: (new_version,) in pilot.query(
        "SELECT version FROM config_versions JOIN sites USING(site_id) WHERE name = 'I1'"))
    for name in ("I1", "historian"):
        pilot.kill_program(name)
    pilot.get_machine_path("I1").write_text(old_text)
    pilot.start_program("I1")
    wait_until(lambda: "booted into epoch" in pilot.read_log("I1")[pilot.log_offsets["I1"]:])
    pilot.plcs["I1"].wait_for_reads(100)
    warning = "is withdrawn; run `stormmesh apply`"
    is_withdrawn = warning in pilot.read_log("I1")

    pilot.start_program("historian")
    pilot.wait_for_log("I1", warning)
    if not is_withdrawn:
        pytest.fail("I1 runs its withdrawn file until a historian answers")
