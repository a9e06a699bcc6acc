"""Grows a set of gates in rounds. The result depends only on the inputs, never on the workers.

journal/siting-search.md has the alternatives and their costs.
"""
import itertools
import random
from typing import NamedTuple

from .. import _core
from ..harm import Verdict, judge_summaries
from .evaluator import Evaluator
from .scoring import (NEGLIGIBLE_M3, Outcomes, compute_spill_m3, describe_idle_gates, find_storm_harm,
                      list_harms, select_own_harms)
from .trials import HOUR_S, Gate, GateSet, Outcome, Storm, find_record_s, split_storms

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
    outcomes: Outcomes  # Of every storm of the run.


class Confirmation(NamedTuple):
    """What a set of gates does in the whole record, against today's city under `passive`."""
    verdict: Verdict  # Of the unbroken run.
    storm_harm: str | None
    outcome: Outcome  # These two are of the unbroken runs.
    passive: Outcome


class Effect(NamedTuple):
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

    def __init__(self, city: _core.City, evaluator: Evaluator, candidate_count: int, storm_count: int,
                 record_h: float | None = None) -> None:
        self.evaluator = evaluator
        self.storms = split_storms(city)
        self.record = Storm(0, find_record_s(city, record_h), 0)
        self.record_storms = split_storms(city.cut_time_window(0, self.record.duration_s, 0))
        self.passive, self.ungated = evaluator.evaluate_sets(
            "Today's city", [None, ()], list(dict.fromkeys(self.storms + self.record_storms)))
        self.search_storms = choose_search_storms(
            {storm: self.passive[storm] for storm in self.storms}, storm_count)
        self.free_volumes_m3 = {
            Gate(pipe, node): volume_m3 for storm in self.search_storms[:1] for pipe, node, volume_m3
            in city.rank_gate_candidates(self.passive[storm].peak_depths_m, candidate_count)}
        self.effects: dict[Gate, Effect] = {}

    def find_plans(self, gate_counts: list[int]) -> list[Plan]:
        """Each plan extends the one before. It is smaller than its count if no more gates help."""
        plans = [Plan(0, (), {storm: self.ungated[storm] for storm in self.storms})]
        for count in sorted(set(gate_counts)):
            plan = plans[-1]._replace(requested_count=count)
            while len(plan.gates) < count and (pool := self.list_pool(plan)):
                plan = self.check_trials(plan, self.run_round(plan, pool), plans[-1].gates)
            plans.append(plan)
        return plans

    def list_pool(self, plan: Plan) -> list[Gate]:
        return [gate for gate in self.free_volumes_m3
                if gate not in plan.gates and not self.is_rejected(gate)][:POOL_SIZE]

    def is_rejected(self, gate: Gate) -> bool:
        effect = self.effects.get(gate)
        return effect is not None and (effect.harm is not None or effect.saved_m3 < NEGLIGIBLE_M3)

    def find_rejection(self, outcomes: Outcomes) -> str | None:
        """Why the gates of `outcomes` are no plan, whatever they save."""
        return describe_idle_gates(outcomes.values()) or find_storm_harm(outcomes, self.passive, self.ungated)

    def run_round(self, plan: Plan, pool: list[Gate]) -> list[Trial]:
        """Returns the single pipes that help, and their best combination, with the least spill first."""
        current, *singles = self.try_additions("single pipes", plan, [(), *((gate,) for gate in pool)])
        for gate, trial in zip(pool, singles):
            self.effects[gate] = Effect(current.spill_m3 - trial.spill_m3, trial.harm)
        useful = sorted(trial for trial in singles if not self.is_rejected(trial.added[0]))
        size = min(len(useful), plan.requested_count - len(plan.gates))
        combinations = list_combinations([trial.added[0] for trial in useful], size) if size > 1 else []
        trials = self.try_additions("combinations", plan, combinations)
        return sorted(useful + sorted(trial for trial in trials if trial.harm is None)[:1])

    def drop_redundant_gates(self, gates: tuple[Gate, ...], kept: tuple[Gate, ...]) -> dict[Gate, float]:
        """Returns those of `gates`, but for `kept`, that can go one by one, with the m3 that each saved."""
        dropped: dict[Gate, float] = {}
        while len(remaining := sorted(set(gates) - dropped.keys())) > 1:
            candidates = [gate for gate in remaining if gate not in kept]
            gate_sets = [tuple(gate for gate in remaining if gate != left) for left in [None, *candidates]]
            whole, *reduced = self.evaluator.evaluate_sets(f"Leaving out each of {len(remaining)} gates",
                                                           gate_sets, self.search_storms)
            spill_m3 = compute_spill_m3(whole, self.passive)
            saved_m3, gate = min(((compute_spill_m3(outcomes, self.passive) - spill_m3, gate)
                                  for gate, outcomes in zip(candidates, reduced)),
                                 default=(NEGLIGIBLE_M3, remaining[0]))
            if saved_m3 >= NEGLIGIBLE_M3:
                break
            dropped[gate] = saved_m3
        return dropped

    def check_trials(self, plan: Plan, trials: list[Trial], kept: tuple[Gate, ...]) -> Plan:
        """Extends `plan` by the first trial that helps over all storms, and does no harm in the record.

        Any gate that then adds nothing is dropped, unless it is in `kept`.
        """
        for trial in trials:
            dropped = self.drop_redundant_gates(plan.gates + trial.added, kept)
            chosen = tuple(gate for gate in plan.gates + trial.added if gate not in dropped)
            gates = tuple(sorted(chosen))
            outcomes, = self.evaluator.evaluate_sets(f"Checking {len(gates)} gates on every storm", [gates],
                                                     self.storms)
            saved_m3 = (compute_spill_m3(plan.outcomes, self.passive)
                        - compute_spill_m3(outcomes, self.passive))
            harm = self.find_rejection(outcomes)
            if harm is None and saved_m3 >= NEGLIGIBLE_M3:
                harm = self.find_own_record_harm(gates)
                if harm is None:
                    self.effects |= {gate: Effect(gain_m3, None) for gate, gain_m3 in dropped.items()}
                    return Plan(plan.requested_count, chosen, outcomes)
            if len(trial.added) == 1:
                self.effects[trial.added[0]] = Effect(saved_m3, harm)
        return plan

    def run_record_storms(self, gates: GateSet) -> Outcomes:
        return self.evaluator.evaluate_sets("Checking the later storms of the record", [gates],
                                            self.record_storms)[0]

    def run_record(self, gate_sets: list[GateSet], extra_h: int = 0) -> list[Outcome]:
        record = self.record._replace(duration_s=self.record.duration_s + extra_h * HOUR_S,
                                      extra_drain_s=extra_h * HOUR_S)
        return [outcomes[record] for outcomes in self.evaluator.evaluate_sets(
            f"Confirming on {record.duration_s / HOUR_S:,.0f} h without a break", gate_sets, [record])]

    def confirm_gates(self, gates: tuple[Gate, ...]) -> Confirmation:
        # The existing equipment runs now too, while workers are idle.
        outcome, passive, _ = self.run_record([gates, None, ()])
        verdict = judge_summaries(outcome.summary, passive.summary)
        if verdict["extra_drain_h"]:
            longer, longer_passive = self.run_record([gates, None], verdict["extra_drain_h"])
            verdict = judge_summaries(outcome.summary, passive.summary, longer.summary,
                                      longer_passive.summary)
        return Confirmation(verdict, find_storm_harm(self.run_record_storms(gates), self.passive), outcome,
                            passive)

    def find_own_record_harm(self, gates: tuple[Gate, ...]) -> str | None:
        """The storms come first, because they run in parallel and skip the dry weather."""
        if harm := find_storm_harm(self.run_record_storms(gates), self.passive, self.ungated):
            return harm
        gated, ungated = self.confirm_gates(gates), self.confirm_gates(())
        harms = select_own_harms(list_harms(gated.verdict), list_harms(ungated.verdict), gated.outcome,
                                 ungated.outcome)
        reason = describe_idle_gates([gated.outcome]) or "; ".join(harms.values())
        return f"{reason} in the whole record" if reason else None

    def try_additions(self, kind: str, plan: Plan, additions: list[tuple[Gate, ...]]) -> list[Trial]:
        results = self.evaluator.evaluate_sets(f"Adding {kind} to {len(plan.gates)} gates",
                                               [tuple(sorted(plan.gates + added)) for added in additions],
                                               self.search_storms)
        return [Trial(compute_spill_m3(outcomes, self.passive), added, self.find_rejection(outcomes))
                for added, outcomes in zip(additions, results)]
