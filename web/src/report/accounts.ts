// The tables at the end of the report: water, equipment, radio, promises, outages and orders.
import type { ReportData, Summary } from "../data";
import { createCard, createDiv, createNote, createSection, createTable } from "../dom";
import { formatDuration, formatM3, formatNumber, formatPercent } from "../format";
import { createOrderTable } from "../orders";
import { createPromiseCard } from "./promises";
import { OUTAGE_LABELS, type Replay } from "./replay";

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
    ["Gate moves", formatNumber(control.gate_move_count)],
    ["Pump starts", formatNumber(control.pump_start_count)],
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

/** Each frame stands for the interval before it. */
function createOutageCard(replay: Replay): HTMLElement {
  const { network, outageModes, selection, timesS } = replay;
  const sites = network.sites.map(({ node }) => ({ node, durationsS: outageModes.map(() => 0), totalS: 0 }));
  outageModes.forEach((mode, column) => {
    for (let frame = 1; frame < timesS.length; ++frame) {
      for (const site of replay.listSites(mode, frame)) {
        sites[site].durationsS[column] += timesS[frame] - timesS[frame - 1];
        sites[site].totalS += timesS[frame] - timesS[frame - 1];
      }
    }
  });
  const rows = sites
    .filter(({ totalS }) => totalS > 0)
    .sort((first, second) => second.totalS - first.totalS)
    .map(({ node, durationsS }) => [
      selection.createLink(selection.assets.getNode(node)),
      ...durationsS.map((durationS) => (durationS > 0 ? formatDuration(durationS) : "–")),
    ]);
  const interval = formatDuration(timesS[timesS.length - 1] / Math.max(1, timesS.length - 1));
  return createCard(
    "Sites that were down or in fallback",
    createNote(
      `${formatNumber(rows.length)} of ${formatNumber(sites.length)} sites, sampled every ${interval}.` +
        (outageModes.includes("down") ? "" : " A run of real processes does not record which were down."),
    ),
    rows.length > 0
      ? createTable(
          "figures site-outages",
          ["Site", ...outageModes.map((mode) => OUTAGE_LABELS.get(mode)!)],
          rows,
        )
      : "",
  );
}

export function createAccounts({ summary, orders }: ReportData, replay: Replay | undefined): HTMLElement {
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
  );
  if (replay?.outageModes.length) {
    section.append(createOutageCard(replay));
  }
  if (replay && orders.length > 0) {
    section.append(createCard("Operators' orders", createOrderTable(orders, replay.selection)));
  }
  return section;
}
