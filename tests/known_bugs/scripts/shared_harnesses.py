"""Loads the harnesses in ../shared/reproducers, on which the scripts of this directory build."""

import importlib.util
import sys
from pathlib import Path
from typing import Any

REPRODUCERS_DIRECTORY = Path(__file__).resolve().parents[4] / "shared/reproducers"


def load_harness(directory_name: str) -> Any:
    """Returns the module `directory_name`/harness.py."""
    sys.dont_write_bytecode = True
    module_name, path = f"{directory_name}_harness", REPRODUCERS_DIRECTORY / directory_name / "harness.py"
    specification: Any = importlib.util.spec_from_file_location(module_name, path)
    module = sys.modules[module_name] = importlib.util.module_from_spec(specification)
    specification.loader.exec_module(module)
    return module
