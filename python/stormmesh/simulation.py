"""One run, stepped from Python."""
import json
import warnings
from collections.abc import Collection, Sequence
from os import PathLike
from typing import Any, Literal

from . import _core

# Settings from 0 to 1, by actuator name or in the order of Simulation.actuators. None changes nothing.
Actions = dict[str, float] | dict[str, float | None] | Collection[float | None] | None
Summary = dict[str, Any]
Policy = Literal["external", "mesh", "local", "passive", "equal-filling"]


class Simulation:
    """The simulator of `stormmesh run`, with the caller's rule or a built-in policy.

    `scenario` is a TOML file or a bare SWMM model. Each step lasts `step_s`, a multiple of 5 s. The other
    arguments are the options of `stormmesh run`; without `output_directory`, no files are kept.
    """

    def __init__(self, scenario: str | PathLike[str], *, policy: Policy = "external", step_s: int = 10,
                 plant: Literal["native", "swmm"] = "native", seed: int | None = None,
                 duration_h: float | None = None, treatment: str | Sequence[str] = (),
                 output_directory: str | PathLike[str] | None = None, series_step_s: int = 0,
                 force: bool = False) -> None:
        city = _core.City(scenario, seed, duration_h,
                          [treatment] if isinstance(treatment, str) else treatment)
        self.sites = city.sites
        self.actuators = city.actuators
        self._core = _core.Simulation(city, policy, plant, step_s, output_directory, series_step_s, force)
        for message in self._core.warnings:
            warnings.warn(message, stacklevel=2)

    def __enter__(self) -> "Simulation":
        return self

    def __exit__(self, *exception: object) -> None:
        """Releases the plant, of which EPA SWMM allows one in a process."""
        del self._core

    @property
    def time_s(self) -> float:
        return self._core.time_s

    def state(self) -> list[float]:
        """Returns the depth in metres that each of `sites` reads, with the scenario's noise and faults."""
        return self._core.read_depths_m()

    def step(self, actions: Actions = None) -> bool:
        """Requests `actions` of the safety guard and runs one step. Returns True at the end of the run."""
        return self._core.step(actions)

    def summary(self) -> Summary:
        """Runs any remaining time with the last actions, and returns the contents of summary.json."""
        return dict(json.loads(self._core.finish()))

    def get_true_depths_m(self) -> dict[str, float]:
        """Returns the depth at every node, which no real controller could know."""
        return self._core.get_true_depths_m()

    def get_true_flows_m3s(self) -> dict[str, float]:
        """Returns the flow in every link, positive in the direction drawn."""
        return self._core.get_true_flows_m3s()
