"""Measures how much longer a city takes to drain than its bottlenecks require."""
import math
from collections import defaultdict
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path

from .results import read_csv_rows

CAPACITY_WINDOW_S = 3600
RELEASE_PERIOD_S = 60
TREATMENT = ""  # No site has this name.
DRAINED_FRACTION = 0.05  # Of the way from the final storage to the peak.


@dataclass(frozen=True)
class DrainageSeries:
    """Each list has a value for each step."""
    step_s: float
    final_inflow_m3s: float
    rain_mm_per_h: list[float]
    storage_m3: list[float]
    bottleneck_flows_m3s: dict[str, list[float]]


def read_drainage_series(run_directory: Path) -> DrainageSeries:
    """The candidate bottlenecks are TREATMENT and each actuator site."""
    rows = read_csv_rows(run_directory / "export/system_series.csv")
    step_s = (datetime.fromisoformat(rows[1]["time"]) -
              datetime.fromisoformat(rows[0]["time"])).total_seconds()
    final_inflow_m3s = (float(rows[-1]["inflow_m3"]) - float(rows[-2]["inflow_m3"])) / step_s
    treated_m3 = [0, *(float(row["treated_m3"]) for row in rows)]
    flows_m3s: dict[str, list[float]] = defaultdict(lambda: [0.0] * len(rows))
    flows_m3s[TREATMENT] = [(later - earlier) / step_s for earlier, later in zip(treated_m3, treated_m3[1:])]
    for row in read_csv_rows(run_directory / "trace/releases.csv"):
        step = min(math.ceil(int(row["time_ms"]) / 1000 / step_s), len(rows) - 1)
        flows_m3s[row["site"]][step] += float(row["flow_lps"]) / 1000 * RELEASE_PERIOD_S / step_s
    return DrainageSeries(step_s, final_inflow_m3s, [float(row["rain_mm_per_h"] or 0) for row in rows],
                          [float(row["storage_m3"]) for row in rows], flows_m3s)


def compute_drain_delay_s(series: DrainageSeries) -> float:
    """Returns the time from the end of the rain until the city has drained, less the time in which the
    busiest bottleneck could have passed the same volume. Its capacity is its highest hourly flow."""
    storage_m3, window = series.storage_m3, math.ceil(CAPACITY_WINDOW_S / series.step_s)
    drained_m3 = storage_m3[-1] + DRAINED_FRACTION * (max(storage_m3) - storage_m3[-1])
    start = max((step for step, rain in enumerate(series.rain_mm_per_h) if rain > 0),
                default=storage_m3.index(max(storage_m3)))
    end = max(start, *(step for step, volume_m3 in enumerate(storage_m3) if volume_m3 >= drained_m3))
    capacities_m3s = {name: max(sum(flows_m3s[step:step + window]) for step in range(len(flows_m3s))) / window
                      for name, flows_m3s in series.bottleneck_flows_m3s.items()}
    required_step_count = max((sum(series.bottleneck_flows_m3s[name][start:end]) / capacity_m3s
                               for name, capacity_m3s in capacities_m3s.items() if capacity_m3s > 0),
                              default=0)
    idle_s = max(0, end - start - required_step_count) * series.step_s
    # A city that had drained sooner would also have received less dry-weather flow in that time.
    spare_m3s = capacities_m3s[TREATMENT] - series.final_inflow_m3s
    return idle_s * capacities_m3s[TREATMENT] / spare_m3s if spare_m3s > 0 else idle_s
