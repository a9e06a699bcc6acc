"""Commissioning runs a copy of the model without its hydrology, which must work with every feature."""
import os
import re
import subprocess

import pytest
from random_models import GENERATORS, generate_adjusted_model, generate_groundwater_model


def check_model(model, directory):
    """Returns the warnings of `stormmesh check`, with the model's first outfall as treatment."""
    path = directory / "model.inp"
    path.write_text(model)
    outfall = re.search(r"\[OUTFALLS\]\s+(\S+)", model)[1]
    result = subprocess.run([os.environ["STORMMESH_PROGRAM"], "check", path, "--treatment", outfall],
                            capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    return result.stderr


@pytest.mark.parametrize("generate_model", GENERATORS)
def test_every_feature_can_be_commissioned(generate_model, tmp_path):
    for seed in range(12):
        check_model(generate_model(seed), tmp_path)


def test_the_departures_that_the_generators_avoid_give_warnings(tmp_path):
    constant_flow_model = re.sub(r"(S A J \S+ 0.01) \d", r"\1 0", generate_groundwater_model(1))
    assert "B1 = 0" in check_model(constant_flow_model, tmp_path)
    assert "first rain reading of a month" in check_model(generate_adjusted_model(1), tmp_path)
