"""The pilot example's programs, with a broker, a Sparkplug host and the bridge on this process's loopback."""

import contextlib
import subprocess
import sys
from pathlib import Path

import pytest
from sparkplug_host import Broker, Host

sys.path.append(str(Path(__file__).resolve().parents[1]))
from cluster.conftest import city_directory, workspace  # noqa: E402, F401
from deployment.conftest import HOST, PROGRAM, pilot, running_pilot  # noqa: E402, F401


@pytest.fixture
def broker(tmp_path):
    with contextlib.closing(Broker(tmp_path, HOST)) as broker:
        yield broker


@pytest.fixture
def host(broker):
    with contextlib.closing(Host(broker)) as host:
        yield host


@pytest.fixture
def start_bridge(pilot, broker):  # noqa: F811
    """The process is named "bridge" in `pilot`. The keywords replace keys of its configuration."""
    def start_process(directory=pilot.deployment, **keys):
        with open(pilot.path / "bridge.log", "w") as log:
            pilot.processes["bridge"] = subprocess.Popen(
                [PROGRAM, "scada", directory, "--config", broker.write_bridge_config(**keys)], stderr=log)
        return pilot.processes["bridge"]
    return start_process
