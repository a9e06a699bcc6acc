// The tables at the end of the report: water, equipment, radio, promises and logged spills.
import type { LoggedSpills, PromiseResult, ReportData, Summary } from "../data";
import { createBadge, createCard, createDiv, createNote, createSection, createTable } from "../dom";
import { formatDuration, formatM3, formatNumber, formatPercent } from "../format";
import { createOrderTable } from "../site_events";

const PROMISE_NAMES: Record<string, string> = {
  P1: "Safety",
  P2: "Log",
  P3: "Conservation",
  P4: "Exclusive grants",
};

function createBalanceCard({ water }: Summary): HTMLElement {
  const volumes: [string, number][] = [
    ["Inflow", water.inflow_ml],
    ["Treated", water.treated_ml],
    ["River spill", water.river_spill_ml],
    ["Street flooding", water.flood_ml],
    ["Other outfalls", water.other_outflow_ml],
    ["Added to storage", water.final_storage_ml - water.initial_storage_ml],
  ];
  const rows = volumes.map(([label, volumeMl]) => [
    label,
    formatM3(volumeMl),
    formatPercent(water.inflow_ml > 0 ? volumeMl / water.inflow_ml : null, 1),
  ]);
  rows.push(
    water.continuity_error_percent === undefined
      ? ["Imbalance", `${formatNumber(water.imbalance_ml)} ml`, ""]
      : ["Continuity error", "", formatPercent(water.continuity_error_percent / 100, 3)],
  );
  return createCard("Water balance", createTable("figures balance", ["", "m³", "of inflow"], rows));
}

function createControlCard({ control, run }: Summary): HTMLElement {
  const rows = [
    ["Decisions", formatNumber(control.decision_count)],
    ["Fallbacks to the local rule", formatNumber(control.fallback_decision_count)],
    ["Missed deadlines", formatNumber(run.missed_deadline_count)],
    ["Hardware trips", formatNumber(control.hardware_trip_count)],
    ["Time above limits, summed over sites", formatDuration(control.over_limit_site_s)],
    ["Most pump starts in an hour", formatNumber(control.max_pump_starts_per_hour)],
    ["Most gate reversals in an hour", formatNumber(control.max_gate_reversals_per_hour)],
  ];
  return createCard("Control and equipment", createTable("figures", ["", "Whole run"], rows));
}

function createRadioCard({ radio }: Summary): HTMLElement {
  const rows = [
    ["Frames", formatNumber(radio.frame_count)],
    ["Collisions", formatNumber(radio.collision_count)],
    ["Peak airtime", formatPercent(radio.peak_airtime_fraction, 1)],
    ["News age in wet weather, median", formatDuration(radio.news_age_p50_s)],
    ["News age, 99th percentile", formatDuration(radio.news_age_p99_s)],
    ["News age, worst", formatDuration(radio.news_age_max_s)],
  ];
  return createCard(
    "Radio health",
    radio.frame_count > 0
      ? createTable("figures", ["", "Whole run"], rows)
      : createNote("This run has no radio."),
  );
}

function createPromiseCard({ promises }: Summary): HTMLElement {
  const getVerdict = (promise: PromiseResult) =>
    promise.violation_count > 0 ? "broken" : promise.checked_count > 0 ? "held" : "not_checked";
  const rows = Object.entries(promises).map(([id, promise]) => [
    `${id} ${PROMISE_NAMES[id]}`,
    createBadge(getVerdict(promise)),
    `${formatNumber(promise.checked_count)} checks, ${formatNumber(promise.violation_count)} violations`,
    createDiv("", ...[...promise.examples, ...promise.notes].map(createNote)),
  ]);
  return createCard(
    "The four promises",
    createTable("promises", ["Promise", "Result", "Evidence", "Notes"], rows),
  );
}

function createLoggedSpillCard(outfalls: LoggedSpills[]): HTMLElement {
  const rows = outfalls.map((outfall) => {
    const figures = [
      formatM3(outfall.volume_ml),
      formatDuration(outfall.duration_s),
      formatNumber(outfall.count_12_24),
      formatNumber(outfall.dry_weather_count),
    ];
    // Without the final reading, the logged figures are only lower bounds.
    const qualify = (figure: string) =>
      outfall.is_complete ? figure : outfall.volume_ml > 0 ? `at least ${figure}` : "unknown";
    return [
      outfall.name,
      ...figures.map(qualify),
      formatPercent(Math.floor(1000 * outfall.coverage_fraction) / 1000, 1),
    ];
  });
  return createCard(
    "Spills as logged",
    createNote("From the historian's records. spills.csv lists each spill."),
    createTable(
      "figures logged-spills",
      ["Outfall", "Volume, m³", "Duration", "12/24 count", "Dry-weather spills", "Coverage"],
      rows,
    ),
  );
}

export function createAccounts({ summary, logged_spills, orders, city }: ReportData): HTMLElement {
  const section = createSection(
    "accounts",
    "Accounts",
    createDiv(
      "grid thirds",
      createBalanceCard(summary),
      createControlCard(summary),
      createRadioCard(summary),
    ),
    createPromiseCard(summary),
    createLoggedSpillCard(logged_spills),
  );
  if (city && orders.length > 0) {
    section.append(createCard("Operators' orders", createOrderTable(orders, city.network)));
  }
  return section;
}
