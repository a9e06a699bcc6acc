// The rain that a deployment's gauges recorded in the report's period.
import type { RainSummary, RecordedRain } from "../data";
import { createCard, createDiv, createNote, createSection, createTable } from "../dom";
import { formatNumber, formatPercent } from "../format";
import { formatTime } from "../time";

function formatDepth(depthMm: number | null, { coverage_fraction }: RainSummary): string {
  return depthMm === null
    ? "unknown"
    : `${coverage_fraction < 1 ? "at least " : ""}${formatNumber(depthMm, 1)}`;
}

function formatCoverage({ coverage_fraction }: RainSummary): string {
  return formatPercent(Math.floor(1000 * coverage_fraction) / 1000, 1);
}

export function createRainSection({ gauges, days }: RecordedRain): HTMLElement {
  if (gauges.length === 0) {
    return createSection(
      "rain",
      "Rain",
      createNote("No gauge recorded rain in this period, so the weather of each spill is unknown."),
    );
  }
  const gaugeRows = gauges.map((gauge) => [
    gauge.site,
    formatDepth(gauge.depth_mm, gauge),
    formatCoverage(gauge),
  ]);
  const dayRows = days.map((day) => [
    formatTime(day.start_s).slice(0, 10),
    formatDepth(day.depth_mm, day),
    formatDepth(day.max_depth_mm, day),
    formatCoverage(day),
  ]);
  return createSection(
    "rain",
    "Rain",
    createDiv(
      "grid halves",
      createCard("By gauge", createTable("figures gauge-rain", ["Site", "Rain, mm", "Coverage"], gaugeRows)),
      createCard(
        "By day, UTC",
        createTable("figures daily-rain", ["Day", "Mean, mm", "Wettest gauge, mm", "Coverage"], dayRows),
      ),
    ),
  );
}
