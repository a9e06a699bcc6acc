import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest
from cluster.conftest import city_directory, workspace

__all__ = ["city_directory", "workspace"]


@pytest.fixture
def tmp_path(request: pytest.FixtureRequest) -> Iterator[Path]:
    """In memory: at 100 times real time, a sync of 0.1 s on a busy disk outlasts a command's deadline.

    A test whose parameter `tmp_path` is "disk" keeps real syncs.
    """
    is_on_disk = getattr(request, "param", None) == "disk"
    with tempfile.TemporaryDirectory(dir=None if is_on_disk else "/dev/shm") as name:
        yield Path(name)
