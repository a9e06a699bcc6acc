"""Grows a set of gates in rounds. The result depends only on the inputs, never on the workers.

journal/siting-search.md has the alternatives and their costs.
"""
import itertools
import math
import random
from typing import NamedTuple

from .. import _core
from ..harm import Verdict, judge_summaries
from .evaluator import Evaluator
from .gains import FIRST_CONFIRMATION_SEED, MAX_SEED_COUNT, RANKING_SEED_COUNT, Gain, GainMeter
from .scoring import (NEGLIGIBLE_M3, Outcomes, compute_spill_m3, describe_idle_gates, find_storm_harm,
                      list_harms, select_own_harms)
from .trials import HOUR_S, Gate, GateSet, Outcome, Storm, find_record_s, split_storms

# Both counts leave few workers idle in the last wave of tasks, for most numbers of workers up to 16.
POOL_SIZE = 30  # The pipes that are tried singly in one round.
COMBINATION_COUNT = 15  # The combinations of the best of them that are tried next.
SCATTER_FACTOR = 3  # One run decides a difference of this many standard deviations.
INSIGNIFICANT = "its gain beside the other gates is not significant"


class Trial(NamedTuple):
    spill_m3: float
    added: tuple[Gate, ...]
    harm: str | None


class Plan(NamedTuple):
    requested_count: int
    gates: tuple[Gate, ...]  # In the order of their choice.
    outcomes: Outcomes  # Of every storm of the run.
    gains: dict[Gate, Gain]  # Of each gate beside the others of the step that confirmed it.


class Confirmation(NamedTuple):
    """What a set of gates does in the whole record, against today's city under `passive`."""
    verdict: Verdict  # Of the unbroken run.
    storm_harm: str | None
    outcome: Outcome  # These two are of the unbroken runs.
    passive: Outcome


class Effect(NamedTuple):
    """What a pipe did when it was last added, by itself, to the gates chosen until then."""
    gain: Gain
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
        self.meter = GainMeter(evaluator, self.search_storms, self.passive)
        self.scatter_m3 = self.meter.scatter_m3

    def find_plans(self, gate_counts: list[int]) -> list[Plan]:
        """Each plan extends the one before. It is smaller than its count if no more gates help."""
        plans = [Plan(0, (), {storm: self.ungated[storm] for storm in self.storms}, {})]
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
        return effect is not None and (
            effect.harm is not None or effect.gain.saved_m3 - effect.gain.standard_error_m3 < NEGLIGIBLE_M3)

    def find_rejection(self, outcomes: Outcomes) -> str | None:
        """Why the gates of `outcomes` are no plan, whatever they save."""
        return describe_idle_gates(outcomes.values()) or find_storm_harm(outcomes, self.passive, self.ungated)

    def run_round(self, plan: Plan, pool: list[Gate]) -> list[Trial]:
        """Returns the single pipes that help, and their best combination, with the least spill first."""
        current, *singles = self.try_additions("single pipes", plan, [(), *((gate,) for gate in pool)])
        gains = {gate: Gain(current.spill_m3 - trial.spill_m3, self.scatter_m3, 1)
                 for gate, trial in zip(pool, singles)}
        unclear = {gate: (tuple(sorted(plan.gates)), tuple(sorted((*plan.gates, gate))))
                   for gate, trial in zip(pool, singles)
                   if trial.harm is None and abs(gains[gate].saved_m3) < SCATTER_FACTOR * self.scatter_m3}
        gains |= self.meter.measure_gains("Ranking pipes", unclear, 0, RANKING_SEED_COUNT)
        self.effects |= {gate: Effect(gains[gate], trial.harm) for gate, trial in zip(pool, singles)}
        useful = sorted(Trial(current.spill_m3 - gains[gate].saved_m3, (gate,), None)
                        for gate in pool if not self.is_rejected(gate))
        ranked = [trial.added[0] for trial in useful]
        size = min(len(useful), plan.requested_count - len(plan.gates))
        combinations = list_combinations(ranked, size) if size > 1 else []
        # One run each would rank these combinations by their scatter.
        if unclear.keys() & ranked[:size]:
            trials = self.try_additions("the best pipes", plan, combinations[:1])
            return [trial for trial in trials if trial.harm is None] + useful
        trials = self.try_additions("combinations", plan, combinations)
        return sorted(useful + sorted(trial for trial in trials if trial.harm is None)[:1])

    def confirm_gains(self, gates: tuple[Gate, ...], kept: tuple[Gate, ...]) -> dict[Gate, Gain]:
        """Leaves out each of `gates` but for `kept`. Those without a significant gain go one by one, since
        two may store the same water."""
        remaining = sorted(gates)
        gains: dict[Gate, Gain] = {}
        unconfirmed = [gate for gate in remaining if gate not in kept]
        while unconfirmed:
            pairs = {gate: (tuple(other for other in remaining if other != gate), tuple(remaining))
                     for gate in unconfirmed}
            gains |= self.meter.measure_gains(f"Leaving out {len(pairs)} of {len(remaining)} gates", pairs,
                                              FIRST_CONFIRMATION_SEED, MAX_SEED_COUNT)
            unconfirmed = sorted((gate for gate in unconfirmed if not gains[gate].is_significant()),
                                 key=gains.__getitem__)
            if unconfirmed:
                remaining.remove(unconfirmed.pop(0))
        return gains

    def check_trials(self, plan: Plan, trials: list[Trial], kept: tuple[Gate, ...]) -> Plan:
        """Extends `plan` by the first trial that helps over all storms, and does no harm in the record.

        Any gate without a significant gain is dropped, unless it is in `kept`.
        """
        for trial in trials:
            if any(map(self.is_rejected, trial.added)):
                continue
            gains = self.confirm_gains(plan.gates + trial.added, kept)
            dropped = {gate: gain for gate, gain in gains.items() if not gain.is_significant()}
            chosen = tuple(gate for gate in plan.gates + trial.added if gate not in dropped)
            reason = INSIGNIFICANT
            if set(chosen) - set(plan.gates):
                gates = tuple(sorted(chosen))
                outcomes, = self.evaluator.evaluate_sets(f"Checking {len(gates)} gates on every storm",
                                                         [gates], self.storms)
                if not (reason := self.find_rejection(outcomes) or self.find_loss(plan.outcomes, outcomes)
                        or self.find_own_record_harm(gates) or ""):
                    self.effects |= {gate: Effect(gain, INSIGNIFICANT) for gate, gain in dropped.items()}
                    return Plan(plan.requested_count, chosen, outcomes, plan.gains | gains)
            if len(trial.added) == 1 or not set(chosen) - set(plan.gates):
                self.effects |= {gate: Effect(gains[gate], reason) for gate in trial.added}
        return plan

    def find_loss(self, before: Outcomes, after: Outcomes) -> str | None:
        """The gain in the search storms is confirmed, so only a loss beyond one run's scatter counts."""
        saved_m3 = compute_spill_m3(before, self.passive) - compute_spill_m3(after, self.passive)
        margin_m3 = SCATTER_FACTOR * self.scatter_m3 * math.sqrt(len(self.storms) / len(self.search_storms))
        return "it saves nothing over all storms" if saved_m3 + margin_m3 < NEGLIGIBLE_M3 else None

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
