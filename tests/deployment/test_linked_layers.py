"""The programs that a utility installs contain nothing of the test rig."""

import re
from pathlib import Path

import pytest

from conftest import PROGRAM, ROOT

COMMON_LAYERS = {"protocol", "controller", "support", "keys", "node", "drivers", "configuration"}
LAYERS = {"controller": COMMON_LAYERS | {"site_service"},
          "historian": COMMON_LAYERS | {"historian", "historian_service"}}


@pytest.mark.parametrize("role", LAYERS)
def test_a_field_program_links_and_includes_only_the_field_layers(role):
    linker_inputs = (Path(PROGRAM).parents[1] / f"src/apps/stormmesh-{role}.inputs").read_text()
    assert set(re.findall(r"libstormmesh_(\w+)\.a", linker_inputs)) == LAYERS[role]
    for layer in LAYERS[role]:
        for path in (ROOT / "src" / layer).rglob("*.[ch]*"):
            assert set(re.findall(r'#include "(\w+)/', path.read_text())) <= LAYERS[role], path
