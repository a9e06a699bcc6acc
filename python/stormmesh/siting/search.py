"""Grows a set of gates in rounds. The result depends only on the inputs, never on the workers.

journal/siting-search.md has the alternatives and their costs.
"""
import itertools
import random
from typing import NamedTuple

from .. import _core
from .evaluator import Evaluator
from .scoring import NEGLIGIBLE_M3, Outcomes, compute_spill_m3, find_harm
from .trials import Gate, Storm, split_storms

DAY_S = 86_400
# Both counts leave few workers idle in the last wave of tasks, for most numbers of workers up to 16.
POOL_SIZE = 30  # The pipes that are tried singly in one round.
COMBINATION_COUNT = 15  # The combinations of the best of them that are tried next.


class Trial(NamedTuple):
    spill_m3: float
    added: tuple[Gate, ...]
    harm: str | None


class Plan(NamedTuple):
    requested_count: int
    gates: tuple[Gate, ...]  # In the order of their choice.
    outcomes: Outcomes  # Of every storm.


class Verdict(NamedTuple):
    """What a pipe did when it was last added, by itself, to the gates chosen until then."""
    saved_m3: float
    harm: str | None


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
        self.search_storms = choose_search_storms(self.passive, storm_count)
        self.free_volumes_m3 = {
            Gate(pipe, node): volume_m3 for storm in self.search_storms[:1] for pipe, node, volume_m3
            in city.rank_gate_candidates(self.passive[storm].peak_depths_m, candidate_count)}
        self.verdicts: dict[Gate, Verdict] = {}
        self.dry_inflow_m3 = self.estimate_dry_inflow_m3()

    def estimate_dry_inflow_m3(self) -> float:
        """Extrapolates the inflow between all storms from the last day of the longest dry spell."""
        spells = [(after.start_s - before.start_s - before.duration_s, after.start_s)
                  for before, after in itertools.pairwise(self.storms)]
        duration_s, end_s = max(spells, default=(0, 0))
        if duration_s < DAY_S:
            return 0
        day = Storm(end_s - DAY_S, DAY_S, 0)
        outcomes, = self.evaluator.evaluate_sets("A dry day", [None], [day])
        return outcomes[day].inflow_m3 * sum(duration_s for duration_s, _ in spells) / DAY_S

    def find_plans(self, gate_counts: list[int]) -> list[Plan]:
        """Each plan extends the one before. It is smaller than its count if no more gates help."""
        plans = [Plan(0, (), self.ungated)]
        for count in sorted(set(gate_counts)):
            plan = plans[-1]._replace(requested_count=count)
            while len(plan.gates) < count and (pool := self.list_pool(plan)):
                plan = self.check_trials(plan, self.run_round(plan, pool))
            plans.append(plan)
        return plans

    def list_pool(self, plan: Plan) -> list[Gate]:
        return [gate for gate in self.free_volumes_m3
                if gate not in plan.gates and not self.is_rejected(gate)][:POOL_SIZE]

    def is_rejected(self, gate: Gate) -> bool:
        verdict = self.verdicts.get(gate)
        return verdict is not None and (verdict.harm is not None or verdict.saved_m3 < NEGLIGIBLE_M3)

    def run_round(self, plan: Plan, pool: list[Gate]) -> list[Trial]:
        """Returns the single pipes that help, and their best combination, with the least spill first."""
        current, *singles = self.try_additions("single pipes", plan, [(), *((gate,) for gate in pool)])
        for gate, trial in zip(pool, singles):
            self.verdicts[gate] = Verdict(current.spill_m3 - trial.spill_m3, trial.harm)
        useful = sorted(trial for trial in singles if not self.is_rejected(trial.added[0]))
        size = min(len(useful), plan.requested_count - len(plan.gates))
        combinations = list_combinations([trial.added[0] for trial in useful], size) if size > 1 else []
        trials = self.try_additions("combinations", plan, combinations)
        return sorted(useful + sorted(trial for trial in trials if trial.harm is None)[:1])

    def check_trials(self, plan: Plan, trials: list[Trial]) -> Plan:
        """Extends `plan` by the first trial that also helps, without harm, over all storms."""
        for trial in trials:
            gates = plan.gates + trial.added
            outcomes, = self.evaluator.evaluate_sets(f"Checking {len(gates)} gates on every storm",
                                                     [tuple(sorted(gates))], self.storms)
            verdict = Verdict(
                compute_spill_m3(plan.outcomes, self.passive) - compute_spill_m3(outcomes, self.passive),
                self.find_own_harm(outcomes, self.dry_inflow_m3))
            if verdict.harm is None and verdict.saved_m3 >= NEGLIGIBLE_M3:
                return Plan(plan.requested_count, gates, outcomes)
            if len(trial.added) == 1:
                self.verdicts[trial.added[0]] = verdict
        return plan

    def find_own_harm(self, outcomes: Outcomes, dry_inflow_m3: float = 0) -> str | None:
        """New gates are not charged with harm that control of the existing equipment does without them."""
        return find_harm(outcomes, self.passive, self.ungated, dry_inflow_m3=dry_inflow_m3)

    def try_additions(self, kind: str, plan: Plan, additions: list[tuple[Gate, ...]]) -> list[Trial]:
        results = self.evaluator.evaluate_sets(f"Adding {kind} to {len(plan.gates)} gates",
                                               [tuple(sorted(plan.gates + added)) for added in additions],
                                               self.search_storms)
        return [Trial(compute_spill_m3(outcomes, self.passive), added, self.find_own_harm(outcomes))
                for added, outcomes in zip(additions, results)]
