"""Grows a set of gates in rounds. The result depends only on the inputs, never on the workers.

journal/siting-search.md has the alternatives and their costs.
"""
import itertools
import random
from typing import NamedTuple

from .. import _core
from .evaluator import Evaluator
from .scoring import NEGLIGIBLE_M3, Harm, Outcomes, combine_worst, compute_spill_m3, find_worst_harm
from .trials import Gate, Storm, split_storms

# Both counts leave few workers idle in the last wave of tasks, for most numbers of workers up to 16.
POOL_SIZE = 30  # The pipes that are tried singly in one round.
COMBINATION_COUNT = 15  # The combinations of the best of them that are tried next.
MAX_RETRY_COUNT = 3  # Of the search for one number of gates, after harm in a storm outside the search.


class Trial(NamedTuple):
    spill_m3: float
    added: tuple[Gate, ...]
    harm: Harm | None


class Plan(NamedTuple):
    requested_count: int
    gates: tuple[Gate, ...]  # In the order of their choice.
    outcomes: Outcomes  # Of every storm.
    search_storms: tuple[Storm, ...]


class Verdict(NamedTuple):
    """What a pipe did when it was last added, by itself, to the gates chosen until then."""
    saved_m3: float
    harm: Harm | None


def choose_search_storms(passive: Outcomes, count: int) -> list[Storm]:
    """Returns up to half of the storms that spill, spread evenly over their sizes, smallest first."""
    spills_m3 = {storm: compute_spill_m3({storm: outcome}, passive) for storm, outcome in passive.items()}
    storms = sorted((storm for storm in passive if spills_m3[storm] > NEGLIGIBLE_M3),
                    key=spills_m3.__getitem__)
    count = min(count, (len(storms) + 1) // 2)
    return [storms[(2 * index + 1) * len(storms) // (2 * count)] for index in range(count)]


def list_combinations(ranked: list[Gate], size: int) -> list[tuple[Gate, ...]]:
    """The best few gates, and random choices among twice as many, since neighbours may share a gain."""
    draws = random.Random(0)
    indices = range(min(2 * size, len(ranked)))
    size = min(size, len(ranked))
    choices = itertools.chain((range(length) for length in range(size, 1, -1)),
                              (sorted(draws.sample(indices, size)) for _ in range(4 * COMBINATION_COUNT)))
    return list(dict.fromkeys(tuple(ranked[index] for index in choice)
                              for choice in choices))[:COMBINATION_COUNT]


class Search:

    def __init__(self, city: _core.City, evaluator: Evaluator, candidate_count: int,
                 storm_count: int) -> None:
        self.evaluator = evaluator
        self.storms = split_storms(city)
        self.passive, self.ungated = evaluator.evaluate_sets("Today's city", [None, ()], self.storms)
        # A gate is not charged with harm that control of the existing equipment does without it.
        self.harm_baseline = {storm: combine_worst(self.passive[storm], self.ungated[storm])
                              for storm in self.storms}
        self.search_storms = choose_search_storms(self.passive, storm_count)
        self.free_volumes_m3 = {
            Gate(pipe, node): volume_m3 for storm in self.search_storms[:1] for pipe, node, volume_m3
            in city.rank_gate_candidates(self.passive[storm].peak_depths_m, candidate_count)}
        self.verdicts: dict[Gate, Verdict] = {}

    def find_plans(self, gate_counts: list[int]) -> list[Plan]:
        """Each plan extends the one before. It is smaller than its count if no more gates help."""
        plans = [Plan(0, (), self.ungated, ())]
        for count in sorted(set(gate_counts)):
            plans.append(self.extend_plan(plans[-1], count))
        return plans

    def extend_plan(self, previous: Plan, count: int) -> Plan:
        for _ in range(1 + MAX_RETRY_COUNT):
            gates = self.grow_set(previous.gates, count)
            outcomes, = self.evaluator.evaluate_sets(f"Checking {len(gates)} gates on every storm",
                                                     [tuple(sorted(gates))], self.storms)
            harm = find_worst_harm(outcomes, self.harm_baseline)
            if harm is None or gates == previous.gates:
                return Plan(count, gates, outcomes, tuple(self.search_storms))
            self.search_storms.append(harm.storm)
        return previous._replace(requested_count=count, search_storms=tuple(self.search_storms))

    def grow_set(self, chosen: tuple[Gate, ...], count: int) -> tuple[Gate, ...]:
        while len(chosen) < count:
            pool = [gate for gate in self.free_volumes_m3
                    if gate not in chosen and not self.is_rejected(gate)][:POOL_SIZE]
            if not pool:
                break
            current, *singles = self.try_additions("single pipes", chosen, [(), *((gate,) for gate in pool)])
            for gate, trial in zip(pool, singles):
                self.verdicts[gate] = Verdict(current.spill_m3 - trial.spill_m3, trial.harm)
            useful = sorted(trial for trial in singles if not self.is_rejected(trial.added[0]))
            if useful:
                combinations = list_combinations([trial.added[0] for trial in useful], count - len(chosen))
                trials = useful + self.try_additions("combinations", chosen, combinations)
                chosen += min((trial for trial in trials if trial.harm is None),
                              key=lambda trial: trial.spill_m3 + NEGLIGIBLE_M3 * len(trial.added)).added
        return chosen

    def is_rejected(self, gate: Gate) -> bool:
        verdict = self.verdicts.get(gate)
        return verdict is not None and (verdict.harm is not None or verdict.saved_m3 < NEGLIGIBLE_M3)

    def try_additions(self, kind: str, chosen: tuple[Gate, ...], additions: list[tuple[Gate,
                                                                                       ...]]) -> list[Trial]:
        results = self.evaluator.evaluate_sets(f"Adding {kind} to {len(chosen)} gates",
                                               [tuple(sorted(chosen + added)) for added in additions],
                                               self.search_storms)
        return [
            Trial(compute_spill_m3(outcomes, self.passive), added,
                  find_worst_harm(outcomes, self.harm_baseline))
            for added, outcomes in zip(additions, results)
        ]
