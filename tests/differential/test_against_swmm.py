"""Compares the native plant's verdict and volumes with EPA SWMM's, on seeded models and their mutations.

STORMMESH_DIFFERENTIAL_SCALE multiplies the number of seeds.
"""
import os
import re
from concurrent.futures import ThreadPoolExecutor

import pytest
from engines import compute_volume_error, run_native, run_swmm
from mutations import mutate_model
from random_models import GENERATORS

pytestmark = pytest.mark.skipif("STORMMESH_SWMM_LIBRARY" not in os.environ,
                                reason="STORMMESH_SWMM_LIBRARY is not set")

SCALE = int(os.environ.get("STORMMESH_DIFFERENTIAL_SCALE", 1))
MAX_CONTINUITY_ERROR = 0.02
# What SWMM reads in part or without sense, and docs/input.md lists as refused.
STRICTER_REFUSALS = re.compile(r"expected H:MM|is '-[0-9.]+'; expected|is '0X|option '(CMS|LPS)'")


def run_models(models, directory):
    """Returns SWMM's outcome and the native plant's for each model."""
    def run_model(index):
        model_path = directory / f"{index}.inp"
        model_path.write_text(models[index])
        return run_swmm(model_path), run_native(model_path)

    with ThreadPoolExecutor(min(os.cpu_count(), 4)) as executor:
        return list(executor.map(run_model, range(len(models))))


def check_errors(error_by_seed, min_count):
    assert len(error_by_seed) >= min_count
    large_errors = {seed: error for seed, error in error_by_seed.items() if error > 0.03}
    worst_error = max(error_by_seed.values())
    print(f"{len(large_errors)} of {len(error_by_seed)} differ by over 3%; the worst by {worst_error:.1%}")
    assert len(large_errors) <= 0.1 * len(error_by_seed), large_errors
    assert worst_error < 0.1, large_errors


@pytest.mark.parametrize("generate_model", GENERATORS)
def test_volumes_of_valid_models_agree(generate_model, tmp_path):
    outcomes = run_models([generate_model(seed) for seed in range(24 * SCALE)], tmp_path)
    assert not [outcome.message for pair in outcomes for outcome in pair if outcome.is_refused]
    check_errors({seed: compute_volume_error(expected, actual)
                  for seed, (expected, actual) in enumerate(outcomes)
                  if expected.continuity_error < MAX_CONTINUITY_ERROR}, len(outcomes) / 2)


def test_verdicts_and_volumes_of_mutated_models_agree(tmp_path):
    mutants = [mutate_model(GENERATORS[seed % len(GENERATORS)](seed), seed) for seed in range(300 * SCALE)]
    outcomes = run_models([model for model, _, _ in mutants], tmp_path)
    wrong_verdicts = []
    error_by_seed = {}
    for seed, (expected, actual) in enumerate(outcomes):
        if expected.is_refused:
            is_right = actual.is_refused or re.search("SWMM refuses|skipped the unknown", actual.message)
        else:
            is_right = not actual.is_refused or STRICTER_REFUSALS.search(actual.message)
        if not is_right:
            wrong_verdicts.append((seed, *mutants[seed][1:], expected.message, actual.message))
        is_comparable = not (expected.is_refused or actual.is_refused or "[SUBAREAS]" in actual.message)
        if is_comparable and expected.continuity_error < MAX_CONTINUITY_ERROR:
            error_by_seed[seed] = compute_volume_error(expected, actual)
    assert not wrong_verdicts, "\n".join(map(str, wrong_verdicts))
    assert sum(expected.is_refused for expected, _ in outcomes) > len(outcomes) / 4
    check_errors(error_by_seed, len(outcomes) / 4)
