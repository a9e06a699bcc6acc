// The regulator's tables: spill by outfall, each single spill, and the years.
import type { SpillData } from "../data";
import { type Child, createCard, createDiv, createNote, createSection, createTable } from "../dom";
import { formatDuration, formatM3, formatNumber, formatPercent } from "../format";
import { formatTime } from "../time";

type NameFactory = (name: string) => Child;

function createLoggedSpillCard({ logged_spills }: SpillData, createName: NameFactory): HTMLElement {
  const rows = logged_spills.map((outfall) => {
    const values = [
      formatM3(outfall.volume_ml),
      formatDuration(outfall.duration_s),
      formatNumber(outfall.count_12_24),
    ];
    // Without the final reading, the logged values are only lower bounds.
    const qualifyValue = (value: string) =>
      outfall.is_complete ? value : outfall.volume_ml > 0 ? `at least ${value}` : "unknown";
    return [
      createName(outfall.name),
      ...values.map(qualifyValue),
      outfall.dry_weather_count === null ? "unknown" : qualifyValue(formatNumber(outfall.dry_weather_count)),
      formatPercent(Math.floor(1000 * outfall.coverage_fraction) / 1000, 1),
    ];
  });
  return createCard(
    "By outfall, as logged",
    createTable(
      "figures logged-spills",
      ["Outfall", "Volume, m³", "Duration", "12/24 count", "Dry-weather spills", "Coverage"],
      rows,
    ),
  );
}

function createSingleSpillCard(
  { logged_spills, spills, spill_count }: SpillData,
  createName: NameFactory,
): HTMLElement {
  const rows = spills.map((spill) => [
    createName(logged_spills[spill.outfall].name),
    formatTime(spill.start_s),
    formatDuration(spill.end_s - spill.start_s),
    formatM3(spill.volume_ml),
    spill.is_dry_weather === null ? "unknown" : spill.is_dry_weather ? "dry" : "wet",
  ]);
  const notes = [
    spills.length < spill_count
      ? `The ${formatNumber(spills.length)} largest of ${formatNumber(spill_count)}. spills.csv lists them all.`
      : `${formatNumber(spill_count)} logged, as in spills.csv.`,
    logged_spills.every(({ is_complete }) => is_complete)
      ? ""
      : "Some outfalls have no complete log, so there may be more.",
  ];
  return createCard(
    "Each spill",
    createNote(notes.join(" ")),
    rows.length > 0
      ? createTable(
          "figures single-spills",
          ["Outfall", "Start, UTC", "Duration", "Volume, m³", "Weather"],
          rows,
        )
      : "",
  );
}

export function createSpillSection(data: SpillData, createName: NameFactory, ...cards: Child[]): HTMLElement {
  return createSection(
    "spills",
    "Spills",
    createDiv(
      "grid halves",
      createLoggedSpillCard(data, createName),
      createSingleSpillCard(data, createName),
    ),
    ...cards,
  );
}
