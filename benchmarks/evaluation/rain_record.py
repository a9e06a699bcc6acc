"""Months and extreme storms from a rain record by the minute, as rain for any model's gauges."""
import itertools
import lzma
import math
import random
from dataclasses import dataclass
from datetime import datetime, timedelta
from pathlib import Path

from .model_text import ModelText
from .scenarios import Scenario
from .variants import store_csv

MINUTE = timedelta(minutes=1)
PEAK_MINUTES = 20
MINUTES_BEFORE_PEAK = 720
MINUTES_AFTER_PEAK = 120
PATTERNS = ("uniform", "moving", "growing")
SPEEDS_M_PER_MINUTE = (333, 1000)
CELL_RADII_M = (1000, 2500)
BACKGROUND_MM_PER_H = 6  # Rain up to this intensity is uniform around a cell that grows in place.


@dataclass(frozen=True)
class RainRecord:
    start: datetime
    intensities_mm_per_h: list[float]  # By minute.

    def cut_month(self, year: int, month: int) -> list[float]:
        first, last = datetime(year, month, 1), datetime(year + month // 12, month % 12 + 1, 1)
        return self.intensities_mm_per_h[(first - self.start) // MINUTE:(last - self.start) // MINUTE]

    def list_intense_storms(self, count: int) -> list[tuple[float, list[float]]]:
        """Returns the peak of PEAK_MINUTES and the rain around it, for the `count` highest peaks."""
        sums = [0.0, *itertools.accumulate(self.intensities_mm_per_h)]
        peaks = sorted((((sums[minute + PEAK_MINUTES] - sums[minute]) / PEAK_MINUTES, minute)
                        for minute, intensity in enumerate(self.intensities_mm_per_h[:-PEAK_MINUTES])
                        if intensity > 0), reverse=True)
        chosen: list[tuple[float, int]] = []
        for peak_mm_per_h, minute in peaks:
            if len(chosen) < count and all(abs(minute - other) > MINUTES_BEFORE_PEAK for _, other in chosen):
                chosen.append((peak_mm_per_h, minute))
        return [(peak_mm_per_h,
                 self.intensities_mm_per_h[max(0, minute - MINUTES_BEFORE_PEAK):minute + MINUTES_AFTER_PEAK])
                for peak_mm_per_h, minute in chosen]


def read_rain_record(path: Path) -> RainRecord:
    """Reads a SWMM rain file of one gauge in mm for each minute, compressed with xz."""
    with lzma.open(path, "rt") as file:
        depths_mm = {datetime(int(year), int(month), int(day), int(hour), int(minute)): float(depth)
                     for _, year, month, day, hour, minute, depth in map(str.split, file)}
    start = datetime(min(depths_mm).year, 1, 1)
    intensities_mm_per_h = [0.0] * ((max(depths_mm) - start) // MINUTE + 1)
    for time, depth_mm in depths_mm.items():
        intensities_mm_per_h[(time - start) // MINUTE] = 60 * depth_mm
    return RainRecord(start, intensities_mm_per_h)


def spread_rain(rain: list[float], pattern: str, positions: list[complex], seed: str) -> list[list[float]]:
    """Returns the rain at each of the gauges' `positions`, which are in metres."""
    generator = random.Random(seed)
    if pattern == "moving":
        angle = generator.uniform(0, 2 * math.pi)
        velocity = generator.uniform(*SPEEDS_M_PER_MINUTE) * complex(math.cos(angle), math.sin(angle))
        delays = [round((position / velocity).real) for position in positions]
        return [[0.0] * (delay - min(delays)) + rain for delay in delays]
    if pattern == "growing":
        centre, radius_m = generator.choice(positions), generator.uniform(*CELL_RADII_M)
        weights = [math.exp(-(abs(position - centre) / radius_m)**2 / 2) for position in positions]
        return [[value - (1 - weight) * max(0, value - BACKGROUND_MM_PER_H) for value in rain]
                for weight in weights]
    return [rain] * len(positions)


def replace_rain(scenario: Scenario, rain: list[float], pattern: str = "uniform", seed: str = "") -> Scenario:
    """The run lasts as long as `rain`. Any other `pattern` than uniform needs the model's [SYMBOLS]."""
    model = ModelText(scenario.get_model_path())
    gauges = model.list_names("RAINGAGES")
    symbols = {row[0]: complex(float(row[1]), float(row[2])) for row in model.sections["SYMBOLS"]}
    columns = spread_rain(rain, pattern, [symbols.get(gauge, 0) for gauge in gauges], seed)
    rows: list[list[object]] = [["minute", *gauges]]
    for minute, values in enumerate(itertools.zip_longest(*columns, [0] * (len(rain) + 1), fillvalue=0)):
        texts = [f"{value:.4g}" for value in values[:-1]]
        if texts != rows[-1][1:] or minute == len(rain):
            rows.append([minute, *texts])
    return scenario.derive_variant(
        storm={"rain": store_csv(scenario, rows), "duration_h": len(rain) / 60, "rain_hold_s": 1e6})
