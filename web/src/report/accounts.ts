// The tables at the end of the report: water, equipment, radio, promises, faults, outages and orders.
import type { InjectedFault, ReportData, Summary } from "../data";
import { createCard, createDiv, createNote, createSection, createTable } from "../dom";
import { formatDuration, formatIdentifier, formatM3, formatNumber, formatPercent } from "../format";
import type { NodeLinker } from "../links";
import { createVerificationCard } from "../log_verification";
import { createOrderTable } from "../orders";
import type { Selection } from "../selection";
import { formatTime } from "../time";
import type { Outcome } from "./outcomes";
import { createPromiseCard } from "./promises";
import { OUTAGE_LABELS, type Replay } from "./replay";

function createBalanceCard({ water }: Summary): HTMLElement {
  const hasPonds = Object.keys(water.peak_ponds_ml ?? {}).length > 0;
  const volumes: [string, number][] = [
    ["Inflow", water.inflow_ml],
    ["Treated", water.treated_ml],
    ["River spill", water.river_spill_ml],
    [hasPonds ? "Street flooding, without ponds" : "Street flooding", water.flood_ml],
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

const EQUIPMENT_METRICS: [label: string, key: string, format?: (value: number) => string][] = [
  ["Drain-down after the last rain", "drain_down_s", formatDuration],
  ["Time above limits, summed over sites", "over_limit_site_s", formatDuration],
  ["Gate moves", "gate_move_count"],
  ["Pump starts", "pump_start_count"],
  ["Most reversals of one gate in an hour", "max_gate_reversals_per_hour"],
  ["Most starts of one pump in an hour", "max_pump_starts_per_hour"],
  ["Hardware trips", "hardware_trip_count"],
];

function createEquipmentCard(outcomes: Outcome[]): HTMLElement {
  const rows = EQUIPMENT_METRICS.map(([label, key, format = formatNumber]) => [
    label,
    ...outcomes.map(({ control }) => (key in control ? format(control[key]) : "–")),
  ]);
  return createCard(
    "Drain time and equipment",
    createTable("figures equipment", ["", ...outcomes.map(({ policy }) => policy)], rows),
  );
}

function createControlCard({ run: { policy }, summary: { control, radio, run } }: ReportData): HTMLElement {
  const rows = [
    ["Decisions", formatNumber(control.decision_count)],
    ["Missed deadlines", formatNumber(run.missed_deadline_count)],
    ["Radio frames", formatNumber(radio.frame_count)],
    ["Collisions", formatNumber(radio.collision_count)],
    ["Peak airtime", formatPercent(radio.peak_airtime_fraction, 1)],
  ];
  // An age of 0 means that no site on the mesh took a decision in wet weather.
  const formatAge = (ageS: number) => (ageS > 0 ? formatDuration(ageS) : "–");
  const meshRows = [
    ["Decisions in fallback", formatNumber(control.fallback_decision_count)],
    ["News age in wet weather, median", formatAge(radio.news_age_p50_s)],
    ["News age, 99th percentile", formatAge(radio.news_age_p99_s)],
    ["News age, worst", formatAge(radio.news_age_max_s)],
  ];
  return createCard(
    "Controllers and radio",
    ["mesh", "local"].includes(policy)
      ? createTable(
          "figures controllers",
          ["", "Whole run"],
          policy === "mesh" ? [...rows, ...meshRows] : rows,
        )
      : createNote(`Policy ${policy} has no controllers and no radio.`),
  );
}

function createOutageCard(replay: Replay): HTMLElement {
  const { network, outageModes, selection } = replay;
  const sum = (durationsS: number[]) => durationsS.reduce((total, durationS) => total + durationS, 0);
  const rows = network.sites
    .map((_, site) => ({ site, durationsS: outageModes.map((mode) => replay.getModeDurationS(site, mode)) }))
    .filter(({ durationsS }) => sum(durationsS) > 0)
    .sort((first, second) => sum(second.durationsS) - sum(first.durationsS))
    .map(({ site, durationsS }) => [
      selection.createLink(selection.assets.getSite(site)),
      ...durationsS.map((durationS) => (durationS > 0 ? formatDuration(durationS) : "–")),
    ]);
  return createCard(
    "Sites that were down or in fallback",
    createNote(
      `${formatNumber(rows.length)} of ${formatNumber(network.sites.length)} sites. After each start a mesh site is briefly in fallback. ` +
        "Down is the time for which the scenario killed or paused a site; any other stop counts as unknown.",
    ),
    createTable(
      "figures site-outages",
      ["Site", ...outageModes.map((mode) => OUTAGE_LABELS.get(mode)!)],
      rows,
    ),
  );
}

function createFaultCard(faults: InjectedFault[], selection: Selection): HTMLElement {
  const rows = faults.map(({ kind, start_s, duration_s, sites }) => [
    formatIdentifier(kind),
    formatTime(start_s),
    duration_s > 0 ? formatDuration(duration_s) : "–",
    createDiv("", ...selection.createSiteLinks(sites)),
  ]);
  return createCard(
    "The scenario's faults",
    createNote("Under passive and equal-filling, only those of sensors and actuators apply."),
    createTable("faults", ["Kind", "Start, UTC", "Duration", "Sites"], rows),
  );
}

export function createAccounts(
  data: ReportData,
  outcomes: Outcome[],
  replay: Replay | undefined,
  linkNode: NodeLinker,
): HTMLElement {
  const { summary, orders, city } = data;
  const section = createSection(
    "accounts",
    "Accounts",
    createDiv(
      "grid thirds",
      createBalanceCard(summary),
      createEquipmentCard(outcomes),
      createControlCard(data),
    ),
    createPromiseCard(summary, linkNode),
  );
  if (replay && city?.faults.length) {
    section.append(createFaultCard(city.faults, replay.selection));
  }
  if (replay?.outageModes.length) {
    section.append(createOutageCard(replay));
  }
  if (data.log_verification) {
    section.append(createVerificationCard(data.log_verification, linkNode));
  }
  if (replay && orders.length > 0) {
    section.append(createCard("Operators' orders", createOrderTable(orders, replay.selection)));
  }
  return section;
}
