"""One site's complete keys speak for that site and do nothing else, among real programs on loopback."""

import contextlib
import subprocess
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))
from deployment.conftest import PROGRAM, Pilot, wait_until  # noqa: E402

FORGED_EPOCH = 4_000_000_000
STOLEN_SITE = "R6"


def test_a_stolen_gateway_gives_no_order_alters_no_other_log_and_stops_no_program(tmp_path):
    with contextlib.closing(Pilot(tmp_path)) as pilot:
        def list_forged_sites():
            return pilot.query("SELECT DISTINCT site FROM records WHERE epoch = ?", FORGED_EPOCH)

        def list_stopped_programs():
            return [name for name, process in pilot.processes.items() if process.poll() is not None]

        pilot.commission()
        pilot.start_everything()
        pilot.kill_program(STOLEN_SITE)
        pilot.processes[STOLEN_SITE] = subprocess.Popen(
            [Path(PROGRAM).parents[1] / "tests/bin/stolen_site", pilot.get_machine_path(STOLEN_SITE), "G_N7"])
        wait_until(lambda: list_forged_sites() or list_stopped_programs())
        assert list_stopped_programs() == []
        assert list_forged_sites() == [(STOLEN_SITE,)]

        # The sites behind the stolen one deliver all that they logged meanwhile.
        pilot.kill_program(STOLEN_SITE)
        pilot.start_program(STOLEN_SITE)
        assert not any(gate.is_locked_out for plc in pilot.plcs.values() for gate in plc.gates)
        assert pilot.query("SELECT count(*) FROM orders") == [(0,)]
        pilot.send_order("lockout", "G_N7")
        assert pilot.query("SELECT site, epoch, kind, reason FROM records WHERE site != ? "
                           "AND (epoch > 1 OR kind = 'gap' OR reason = 'internal_error')", STOLEN_SITE) == []
        assert pilot.query("SELECT count(*) FROM conflicts") == [(0,)]
