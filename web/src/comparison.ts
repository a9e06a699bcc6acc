// The page of `stormmesh compare`. docs/comparison.md defines the figures.
import { createBarChart } from "./charts";
import type { ComparisonData, ComparisonRow } from "./data";
import {
  createCard,
  createDiv,
  createElement,
  createNote,
  createSection,
  createTable,
  createTile,
  mountPage,
} from "./dom";
import { formatNumber, formatPercent, ML_PER_M3 } from "./format";
import { createOutfallCards } from "./outfalls";
import { COLOURS, getStateColour } from "./palette";

type Figure = [label: string, key: string, format?: (value: number | null) => string];

const formatTenths = (value: number | null) => formatNumber(value, 1);
const formatFraction = (value: number | null) => formatPercent(value, 1);

const FIGURE_TABLES: Record<string, Figure[]> = {
  "Water, m³": [
    ["River spill", "river_m3"],
    ["Street flooding", "flood_m3"],
    ["Flooding above passive", "added_flood_m3"],
    ["Stored at the end above passive", "residual_m3"],
    ["Dry-weather overflow", "dry_weather_overflow_m3"],
    ["Spill with the best seeds", "best_seed_spill_m3"],
    ["Spill with the worst seeds", "worst_seed_spill_m3"],
    ["Idle treatment while holding back", "idle_treatment_while_holding_m3"],
    ["Room left unused", "unused_room_m3"],
  ],
  "Equipment, radio and promises": [
    ["Longest drain-down, h", "drain_down_h", formatTenths],
    ["Most pump starts in an hour", "max_pump_starts_per_hour"],
    ["Most gate reversals in an hour", "max_gate_reversals_per_hour"],
    ["Highest gate duty in an hour", "max_gate_duty_fraction", formatFraction],
    ["Hardware trips", "hardware_trip_count"],
    ["Time above limits, site-seconds", "over_limit_site_s"],
    ["News age p99, s", "news_age_p99_s"],
    ["Peak airtime", "peak_airtime_fraction", formatFraction],
    ["Promise violations", "violation_count"],
  ],
};

function createTiles(total: ComparisonRow): HTMLElement {
  const tiles = Object.entries(total.policies).map(([policy, figures]) => {
    const detail =
      figures.avoided_fraction === null
        ? ""
        : `avoids ${formatPercent(figures.avoided_fraction)} of the avoidable spill`;
    return createTile(policy, `${formatNumber(figures.spill_m3)} m³`, detail, getStateColour(policy));
  });
  if (total.bound_m3 !== null) {
    tiles.push(
      createTile(
        "foresight bound",
        `${formatNumber(total.bound_m3)} m³`,
        "the yardstick for avoidable spill",
        COLOURS.ink,
      ),
    );
  }
  return createDiv("tiles", ...tiles);
}

function createStormCards({ storms, total }: ComparisonData, policies: string[]): HTMLElement[] {
  const series = policies.map((policy) => ({
    label: policy,
    colour: getStateColour(policy),
    values: storms.map((storm) => storm.policies[policy].spill_m3 ?? NaN),
  }));
  series.push({ label: "bound", colour: COLOURS.ink, values: storms.map((storm) => storm.bound_m3 ?? NaN) });
  const rows = [...storms, total].map((storm) => {
    const volumesM3 = [
      ...policies.map((policy) => storm.policies[policy].spill_m3),
      storm.bound_m3,
      storm.radio_gain_m3,
    ];
    return [storm.name, ...volumesM3.map((volumeM3) => formatNumber(volumeM3))];
  });
  return [
    createCard(
      "Spill by storm",
      createBarChart(
        storms.map(({ name }) => name),
        series,
        "m³",
      ),
    ),
    createCard(
      "Spill, m³",
      createTable("figures storms", ["Storm", ...policies, "bound", "radios buy"], rows),
    ),
  ];
}

function createFigureCard(title: string, figures: Figure[], total: ComparisonRow): HTMLElement {
  const rows = figures.map(([label, key, format = formatNumber]) => [
    label,
    ...Object.values(total.policies).map((values) => format(values[key])),
  ]);
  return createCard(title, createTable("figures", ["", ...Object.keys(total.policies)], rows));
}

export function mountComparison(data: ComparisonData): void {
  const { total } = data;
  const policies = Object.keys(total.policies);
  const outfalls = Object.keys(total.policies.passive.outfalls_m3).map((name) => ({
    name,
    volumesMl: policies.map((policy) => total.policies[policy].outfalls_m3[name] * ML_PER_M3),
  }));
  const headline =
    total.radio_gain_m3 === null
      ? "Spill by policy"
      : `The radios buy ${formatNumber(total.radio_gain_m3)} m³: local minus mesh`;
  mountPage(
    `comparison · storms: ${data.storms.length} · seeds: ${data.seed_count} · ${data.plant} plant`,
  ).append(
    createElement(
      "section",
      { id: "answer" },
      createElement("h1", {}, headline),
      createNote(
        "Volumes are means over the seeds, summed over the storms. Limits are the worst of any run.",
      ),
      createTiles(total),
      createDiv("grid halves", ...createStormCards(data, policies)),
    ),
    createSection(
      "totals",
      "All storms",
      createOutfallCards(policies, outfalls),
      createDiv(
        "grid halves",
        ...Object.entries(FIGURE_TABLES).map(([title, figures]) => createFigureCard(title, figures, total)),
      ),
    ),
  );
}
