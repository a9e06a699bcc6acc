"""Runs one storm under each policy, and applies every check to the results."""
import math
from dataclasses import dataclass, field

from .harm import Check, find_harms, select_failures
from .model_text import ModelText, normalise_name
from .program import CityDescription, Program, ProgramError
from .results import RunResult
from .scenarios import Scenario
from .variants import reverse_conduits, use_perfect_radio, use_shadow_mode

MAX_LOSS_TO_LOCAL_FRACTION = 0.005  # Of the inflow.
MAX_DRAIN_DELAY_S = 3600
PERFECT_RADIO = "perfect-radio"
REVERSED = "reversed"
REFERENCE_PREFIX = "ref-"


@dataclass(frozen=True)
class Case:
    group: str  # A family, a scenario file, or a kind of variant.
    name: str
    scenario: Scenario
    city: CityDescription
    columns: list[str]  # A policy, PERFECT_RADIO, REVERSED, or REFERENCE_PREFIX and a policy.
    is_variant: bool = False  # Derived from a storm by adding a fault or removing the rain.
    is_dry: bool = False
    checks_shadow: bool = False
    drifting_site: str | None = None
    fault_free_scenario: Scenario | None = None  # Differs from `scenario` only by the added faults.


@dataclass(frozen=True)
class Outcome:
    run: RunResult
    passive: RunResult
    command: str
    harms: list[Check] = field(default_factory=list)
    other_failures: list[Check] = field(default_factory=list)
    fault_free_spill_m3: float = math.nan

    def compute_spill_m3(self) -> float:
        return self.run.compute_spill_m3(self.passive)


@dataclass(frozen=True)
class CaseResult:
    case: Case
    outcomes: dict[str, Outcome]  # By column.
    errors: list[str]


def check_operation(case: Case, run: RunResult, passive: RunResult) -> list[Check]:
    checks = [Check(name, count, 0) for name, count in run.get_violation_counts().items()]
    checks.append(Check("undrained-logs", len(run.summary["log"]["undrained_sites"]), 0))
    if "fault" not in case.scenario.tables:
        checks.append(Check("float-trips", run.get_control_metric("hardware_trip_count"), 0))
    if run.drain_delay_s is not None:
        checks.append(Check("drain-delay", run.drain_delay_s, MAX_DRAIN_DELAY_S))
    if case.is_dry:
        metrics = {"dry-gate-moves": "gate_move_count", "dry-pump-starts": "pump_start_count"}
        checks += [Check(name, run.get_control_metric(metric), passive.get_control_metric(metric))
                   for name, metric in metrics.items()]
    if run.summary["run"]["policy"] == "mesh" and case.drifting_site:
        checks.append(Check("missing-drift-alarm", case.drifting_site not in run.sensor_alarm_names, 0))
    if "fault" not in case.scenario.tables:
        checks.append(Check("false-sensor-alarms", len(run.sensor_alarm_names), 0,
                            " ".join(run.sensor_alarm_names[:3])))
    return checks


def check_shadow(case: Case, run: RunResult, shadow: RunResult) -> Check:
    """Counts the gates that close in only one of `run` and `shadow`."""
    pumps = ModelText(case.scenario.get_model_path()).index_section("PUMPS")
    gates = sorted(name for name in {*run.closed_assets} ^ {*shadow.closed_assets}
                   if normalise_name(name) not in pumps)
    return Check("shadow-mismatch", len(gates), 0, " ".join(gates[:3]))


@dataclass(frozen=True)
class CaseEvaluator:
    program: Program
    reference: Program | None
    judge: Program  # Gives the verdict on harm.
    measures_drainage: bool
    control: dict[str, float]  # Added to [control] for the controlled runs of `program`.

    def find_lasting_harms(self, case: Case, run: RunResult, passive: RunResult) -> list[Check]:
        def run_longer(policy: str, extra_h: float) -> RunResult:
            storm = {"duration_h": run.summary["run"]["simulated_s"] / 3600 + extra_h}
            scenario = self.apply_control(case.scenario.derive_variant(storm=storm), policy)
            return self.program.run_policy(scenario, policy)

        return find_harms(self.judge.copy_path, run, passive, run_longer)

    def apply_control(self, scenario: Scenario, policy: str) -> Scenario:
        is_controlled = self.control and policy != "passive"
        return scenario.derive_variant(control=self.control) if is_controlled else scenario

    def run_column(self, case: Case, column: str) -> Outcome:
        program, policy = self.program, column
        scenario = passive_scenario = case.scenario
        if column == PERFECT_RADIO:
            policy, scenario = "mesh", use_perfect_radio(scenario)
        elif column == REVERSED:
            policy = "mesh"
            scenario = passive_scenario = reverse_conduits(scenario, case.city)
        elif self.reference and column.startswith(REFERENCE_PREFIX):
            program, policy = self.reference, column.removeprefix(REFERENCE_PREFIX)
            # Stated explicitly, because the default differs between releases.
            network = {"orifice_storage": False} | scenario.tables["network"]
            scenario = passive_scenario = scenario.derive_variant(network=network)
        if program is self.program:
            scenario = self.apply_control(scenario, policy)
        passive = program.run_policy(passive_scenario, "passive")
        measures_drainage = self.measures_drainage and column == "mesh" and not case.is_variant
        run = program.run_policy(scenario, policy, measures_drainage)
        command = program.format_run_command(scenario, policy)
        if column not in ("mesh", "local", "equal-filling"):
            return Outcome(run, passive, command)
        checks = check_operation(case, run, passive)
        if case.checks_shadow and column == "mesh":
            shadow = program.run_policy(use_shadow_mode(scenario, case.city), policy)
            checks.append(check_shadow(case, run, shadow))
        return Outcome(run, passive, command, self.find_lasting_harms(case, run, passive),
                       select_failures(checks), self.compute_fault_free_spill_m3(case, policy))

    def compute_fault_free_spill_m3(self, case: Case, policy: str) -> float:
        if case.fault_free_scenario is None:
            return math.nan
        run = self.program.run_policy(self.apply_control(case.fault_free_scenario, policy), policy)
        return run.compute_spill_m3(self.program.run_policy(case.fault_free_scenario, "passive"))

    def evaluate_case(self, case: Case) -> CaseResult:
        result = CaseResult(case, {}, [])
        for column in ("passive", *case.columns):
            try:
                result.outcomes[column] = self.run_column(case, column)
            except ProgramError as error:
                result.errors.append(f"{column}: {error}")
                if column == "passive":
                    break
        mesh, local = result.outcomes.get("mesh"), result.outcomes.get("local")
        if mesh and local and "fault" not in case.scenario.tables:
            mesh.other_failures.extend(select_failures([
                Check("loss-to-local", mesh.compute_spill_m3() - local.compute_spill_m3(),
                      MAX_LOSS_TO_LOCAL_FRACTION * mesh.passive.get_volume_m3("inflow"))]))
        return result
