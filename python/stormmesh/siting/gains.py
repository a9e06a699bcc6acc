"""Tells what a gate saves from the scatter of the controllers, by repeating runs on other seeds."""
import math
import statistics
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from .evaluator import Evaluator
from .scoring import NEGLIGIBLE_M3, Outcomes, compute_spill_m3
from .trials import Gate, Storm

Gates = tuple[Gate, ...]

# By the number of seeds, in the order in which they are tried: Student's t for a one-sided level of 0.2%.
# It is that low because a search tests several gates, each up to four times.
CRITICAL_VALUES = {4: 8.05, 8: 4.21, 16: 3.39, 32: 3.11}
MAX_SEED_COUNT = max(CRITICAL_VALUES)
RANKING_SEED_COUNT = 8
# Gates are ranked on the seeds from index 0, and confirmed on those from here, which had no part in that.
FIRST_CONFIRMATION_SEED = RANKING_SEED_COUNT


class Gain(NamedTuple):
    saved_m3: float  # The mean over the seeds.
    standard_error_m3: float
    seed_count: int

    def is_significant(self) -> bool:
        return self.saved_m3 - CRITICAL_VALUES[self.seed_count] * self.standard_error_m3 >= NEGLIGIBLE_M3

    def is_decided(self) -> bool:
        """Whether it is significant, or one standard error more would not be so on the most seeds."""
        final_error_m3 = self.standard_error_m3 * math.sqrt(self.seed_count / MAX_SEED_COUNT)
        best_case = Gain(self.saved_m3 + self.standard_error_m3, final_error_m3, MAX_SEED_COUNT)
        return self.is_significant() or not best_case.is_significant()


class GainMeter:
    """Measures on `storms`, and scores against their `passive` outcomes."""

    def __init__(self, evaluator: Evaluator, storms: Sequence[Storm], passive: Outcomes) -> None:
        self.evaluator = evaluator
        self.storms = storms
        self.passive = passive
        spills_m3 = self.measure_spills_m3("Today's scatter", [()], range(RANKING_SEED_COUNT))[()]
        # The standard deviation of the difference of two runs of the existing equipment.
        self.scatter_m3 = math.sqrt(2) * statistics.stdev(spills_m3)

    def measure_spills_m3(self, purpose: str, gate_sets: Sequence[Gates],
                          seed_indices: range) -> dict[Gates, list[float]]:
        runs = [(gates, index) for gates in dict.fromkeys(gate_sets) for index in seed_indices]
        spills_m3: dict[Gates, list[float]] = {gates: [] for gates in gate_sets}
        for (gates, _), outcomes in zip(runs, self.evaluator.evaluate_runs(purpose, runs, self.storms)):
            spills_m3[gates].append(compute_spill_m3(outcomes, self.passive))
        return spills_m3

    def measure_gains(self, purpose: str, pairs: Mapping[Gate, tuple[Gates, Gates]], first_seed_index: int,
                      max_seed_count: int) -> dict[Gate, Gain]:
        """`pairs` has the set without and with each gate. A gain gets more seeds while it is undecided."""
        gains: dict[Gate, Gain] = {}
        for seed_count in (count for count in CRITICAL_VALUES if count <= max_seed_count):
            undecided = {gate: pair for gate, pair in pairs.items()
                         if gate not in gains or not gains[gate].is_decided()}
            spills_m3 = self.measure_spills_m3(
                f"{purpose} on {seed_count} seeds", [gates for pair in undecided.values() for gates in pair],
                range(first_seed_index, first_seed_index + seed_count))
            for gate, (before, after) in undecided.items():
                saved_m3 = [first - second for first, second in zip(spills_m3[before], spills_m3[after])]
                # A few seeds may agree by chance.
                deviation_m3 = max(statistics.stdev(saved_m3), self.scatter_m3)
                gains[gate] = Gain(statistics.fmean(saved_m3), deviation_m3 / math.sqrt(seed_count),
                                   seed_count)
        return gains
