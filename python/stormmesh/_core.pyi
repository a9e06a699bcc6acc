from collections.abc import Sequence
from os import PathLike
from pathlib import Path

VERSION: str
EXTRA_DRAIN_H: int

class InputError(ValueError): ...

def exit_with_parent() -> None:
    """Has the kernel kill this process when its parent ends."""

def judge_harm(summaries_json: str) -> str:
    """From the JSON array [run, passive, longer run or null, longer passive or null] to the verdict as JSON."""

def require_matching_run(name: str, summaries_json: str, policy: str, extra_s: float) -> None:
    """Raises InputError unless the JSON array [summary, reference] holds runs of one scenario."""

def describe_study_inputs(city: City) -> str:
    """JSON that identifies the contents of the city's files."""

def get_source_checksum() -> str:
    """Identifies the source that this module was built from."""

def resolve_record_weather(city: City) -> None:
    """Finds the storms of the whole record, which `run_segment` then gives to each segment."""

def run_segment(city: City, segment_json: str, hydrology_state: bytes, water_state: bytes) -> tuple[str, bytes]:
    """Runs one segment of `stormmesh study`. Returns its result as JSON, and its final water."""

class City:
    def __init__(self, path: str | PathLike[str], seed: int | None, duration_h: float | None,
                 treatment: Sequence[str], sites_csv: str | None = None) -> None: ...
    @property
    def sites(self) -> list[str]: ...
    @property
    def actuators(self) -> list[str]: ...
    @property
    def nodes(self) -> list[str]: ...
    @property
    def links(self) -> list[str]: ...
    @property
    def start_unix_s(self) -> int: ...
    @property
    def duration_s(self) -> float: ...
    def list_input_paths(self) -> list[Path]: ...
    def compute_input_checksum(self) -> int: ...
    def format_sites_csv(self) -> str: ...
    def require_treatment(self) -> None: ...
    def list_rain(self) -> list[tuple[float, float, float]]:
        """(start_s, end_s, mm/h at the wettest gauge), ascending."""
    def list_storms(self) -> list[tuple[float, float, float]]:
        """(start_s, end_s, mm) of the rain of each storm, as the verdict on harm splits them."""
    def find_rain_end_s(self) -> float:
        """The end of the last rain at any gauge, which may be after the end of the run."""
    def rank_gate_candidates(self, depths_m: Sequence[float], max_count: int) -> list[tuple[str, str, float]]:
        """(conduit, its upstream node, m3 that a gate could hold above depths_m), best first."""
    def lay_out_network(self) -> tuple[list[tuple[float, float]], list[tuple[int, int]]]:
        """The position of each node, and the indices of each link's two nodes."""
    def commission(self, thread_count: int = 1) -> None:
        """Commissions the controllers once for all later runs under `mesh`, those of time windows included."""
    def extend_without_rain(self, extra_s: float) -> City: ...
    def cut_time_window(self, start_s: int, duration_s: int, warmup_h: float) -> City: ...

class Simulation:
    def __init__(self, city: City, policy: str, plant: str = "native", step_s: int = 10,
                 output_directory: str | PathLike[str] | None = None, series_step_s: int = 0,
                 force: bool = False, thread_count: int = 1) -> None: ...
    @property
    def warnings(self) -> list[str]: ...
    @property
    def time_s(self) -> float: ...
    def read_depths_m(self) -> list[float]: ...
    def get_true_depths_m(self) -> dict[str, float]: ...
    def get_true_flows_m3s(self) -> dict[str, float]: ...
    def list_node_results(self) -> list[tuple[str, float, float]]:
        """(node, peak_depth_m, flood_m3)."""
    def list_moved_actuators(self) -> list[str]:
        """The gates that have moved and the pumps that have started, so far."""
    def step(self, actions: object) -> bool: ...
    def finish(self) -> str:
        """Runs to the end, and returns the text of summary.json."""
