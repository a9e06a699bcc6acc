"""`apply` removes a running historian whose clock is ahead, although only its store has an outage's levels.

The second historian's clock is 2 h ahead, and the first is down for 1,200 s.
--control leaves the clock right.
"""

import re

import clients_harness as harness

SPEED = 25
OFFSET_S = 7200
OUTAGE_S = 1200


def run_scenario(is_control: bool) -> list[str]:
    offset_s = 0 if is_control else OFFSET_S
    with harness.run_deployment(SPEED, {"historian-2": float(offset_s)}) as deployment:
        deployment.sleep_seconds(60)
        deployment.historians[0].stop_process()
        start_s = deployment.read_clock_s()
        deployment.sleep_seconds(OUTAGE_S)
        deployment.historians[0].start_process()
        deployment.sleep_seconds(100)
        field_path = deployment.path / "field.toml"
        field_path.write_text(re.sub(r"(?m)^\[historian_2\]\n(?:\w+ = .*\n)+", "", field_path.read_text()))
        result = deployment.run_command("apply", deployment.path, deployment.scenario)

        def count_levels(index: int, shift_s: int) -> int:
            return int(deployment.query_store(
                index, "SELECT count(*) FROM levels WHERE time_ms / 1000 BETWEEN ? AND ?",
                start_s + shift_s + 30, start_s + shift_s + OUTAGE_S - 60)[0][0])

        # A level counts as kept under either date.
        kept_count = max(count_levels(0, 0), count_levels(0, offset_s))
        removed_count = count_levels(1, offset_s)
        summary = (f"apply exits {result.returncode}; of the outage's levels, the kept store has "
                   f"{kept_count} and the removed one {removed_count}")
        deployment.log_line(summary)
        return [summary] if result.returncode == 0 and kept_count < 0.8 * removed_count else []


if __name__ == "__main__":
    harness.run_reproducer(run_scenario, __doc__)
