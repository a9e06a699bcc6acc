// The top of the report: how much spilled, against what the simpler policies spill.
import { listCountIncreases, sumCounts } from "../annual";
import type { ReportData } from "../data";
import { createAlert, createDiv, createElement, createNote, createTile } from "../dom";
import { formatCount, formatM3, formatNumber, formatPercent, ML_PER_M3 } from "../format";
import { createHarmCards, createHarmNotices, createHarmTile } from "../harms";
import type { NodeLinker } from "../links";
import { createOutfallCards } from "../outfalls";
import { getStateColour } from "../palette";
import { formatTime } from "../time";
import type { Outcome } from "./outcomes";
import { createPromiseAlerts, createPromiseTile } from "./promises";
import type { Replay } from "./replay";

/** EPA SWMM can create or lose water. More than this part of the inflow can outweigh what control gains. */
const MAX_CONTINUITY_ERROR_PERCENT = 1;

function describeDifference(volumeMl: number, baselineMl: number, policy: string): string {
  const differenceMl = volumeMl - baselineMl;
  if (differenceMl === 0) {
    return `the same as ${policy}`;
  }
  const fraction = Math.abs(differenceMl) / baselineMl;
  // "100% less" is kept for a volume of 0.
  const isPercentClear =
    fraction >= 0.01 && fraction < 10 && (volumeMl === 0 || volumeMl > 0.005 * baselineMl);
  const amount = isPercentClear ? formatPercent(fraction) : `${formatM3(Math.abs(differenceMl))} m³`;
  return `${amount} ${differenceMl < 0 ? "less" : "more"} than ${policy}`;
}

/** As in ": 58% less than passive, 20% less than local"; empty without baselines. */
function describeDifferences([own, ...baselines]: Outcome[], field: "river_spill_ml" | "streetMl"): string {
  const differences = baselines.map((baseline) =>
    describeDifference(own[field], baseline[field], baseline.policy),
  );
  return differences.length > 0 ? `: ${differences.reverse().join(", ")}` : "";
}

function describeOtherWater(outcomes: Outcome[]): string {
  const [own] = outcomes;
  const flooding = outcomes.some(({ streetMl }) => streetMl > 0)
    ? `${formatM3(own.streetMl)} m³ flooded the streets${describeDifferences(outcomes, "streetMl")}.`
    : "No street flooded.";
  const storage =
    own.residualMl >= ML_PER_M3
      ? `When the run ended, the sewer still stored ${formatM3(own.residualMl)} m³ more than under passive. That water has neither spilled nor been treated yet.`
      : `When the run ended, the sewer stored ${formatM3(own.final_storage_ml)} m³.`;
  return `${flooding} ${storage}`;
}

function createOutcomeTile(outcome: Outcome, index: number): HTMLElement {
  const parts = ["to the river", `streets ${formatM3(outcome.streetMl)} m³`];
  if (outcome.residualMl >= ML_PER_M3) {
    parts.push(`still stored ${formatM3(outcome.residualMl)} m³`);
  }
  if (outcome.annual) {
    parts.push(`12/24 count ${formatNumber(sumCounts(outcome.annual))}`);
  }
  const label = `${outcome.policy}${index === 0 ? " (this run)" : ""}`;
  return createTile(
    label,
    `${formatM3(outcome.river_spill_ml)} m³`,
    parts.join(" · "),
    getStateColour(outcome.policy),
  );
}

function createTiles(data: ReportData, outcomes: Outcome[]): HTMLElement {
  const tiles = outcomes.map(createOutcomeTile);
  const verdicts = outcomes.flatMap(({ harms }) => harms?.harm ?? []);
  return createDiv("tiles", ...tiles, ...verdicts.map(createHarmTile), createPromiseTile(data.summary));
}

function describeScenario({ run, city }: ReportData): string {
  const faults = city?.faults.length ? `, with ${formatCount(city.faults.length, "fault")}` : "";
  return ` The run covers ${formatTime(0)} to ${formatTime(run.duration_s)} UTC${faults}.`;
}

/** A policy that controls little gains little, which the reader must not take for a limit of the sewer. */
function createControlNotices(replay: Replay | undefined): HTMLElement[] {
  if (replay?.getMode(0, 0) === undefined) {
    return [];
  }
  const areControlled = replay.network.sites.flatMap(({ actuators }, site) =>
    actuators.map(
      ({ is_left_to_model }) => !is_left_to_model && replay.getModeDurationS(site, "shadow") === 0,
    ),
  );
  const count = areControlled.filter(Boolean).length;
  const text =
    areControlled.length === 0
      ? "No site has a gate or a pump, so nothing was under control."
      : `${formatNumber(count)} of the sites' ${formatNumber(areControlled.length)} gates and pumps were under control. The others were in shadow mode or left to the model; ${replay.permits ? "the section on permits" : "stormmesh check"} says why.`;
  return count === 0 || count < areControlled.length ? [createDiv("notice uncontrolled", text)] : [];
}

function createWarnings(data: ReportData, linkNode: NodeLinker): HTMLElement[] {
  const warnings = data.notices.map((notice): HTMLElement => createDiv("notice", notice));
  if (data.incomplete_log_count > 0) {
    const title = `Log not received in full from ${formatCount(data.incomplete_log_count, "site")}.`;
    warnings.unshift(
      createAlert(title, "Their modes, commands and logged spills are unknown after their last records."),
    );
  }
  const errorPercent = data.summary.water.continuity_error_percent ?? 0;
  if (Math.abs(errorPercent) > MAX_CONTINUITY_ERROR_PERCENT) {
    const error = `EPA SWMM's water balance is out by ${formatPercent(Math.abs(errorPercent) / 100, 1)} of the inflow.`;
    warnings.push(createDiv("notice", `${error} A smaller difference between policies shows nothing.`));
  }
  return [...createPromiseAlerts(data.summary, linkNode), ...warnings];
}

export function createAnswer(
  data: ReportData,
  outcomes: Outcome[],
  replay: Replay | undefined,
  linkNode: NodeLinker,
): HTMLElement {
  const { policy } = data.run;
  const volume = `${formatM3(outcomes[0].river_spill_ml)} m³`;
  const harms = data.baselines.flatMap(({ harms, annual }) =>
    harms ? [{ label: policy, harms, countIncreases: listCountIncreases(data.annual, annual) }] : [],
  );
  const section = createElement(
    "section",
    { id: "answer" },
    ...createWarnings(data, linkNode),
    createElement(
      "h1",
      {},
      `Policy ${policy} spilled ${volume} to the river${describeDifferences(outcomes, "river_spill_ml")}`,
    ),
    createNote(describeOtherWater(outcomes) + describeScenario(data)),
    ...createHarmNotices(harms),
    ...createControlNotices(replay),
    createTiles(data, outcomes),
  );
  if (data.city) {
    const rows = data.city.network.nodes
      .filter(({ discharge }) => discharge === "river")
      .map(({ name }, index) => ({ name, volumesMl: outcomes.map((outcome) => outcome.outfalls_ml[index]) }));
    const policies = outcomes.map((outcome) => outcome.policy);
    section.append(createOutfallCards(policies, policy, rows, linkNode));
  }
  if (harms.length > 0) {
    section.append(createHarmCards(harms, linkNode));
    if ((data.summary.years?.length ?? 0) > 1) {
      section.append(
        createNote("An outfall's volumes in that list sum only the years in which it is worse."),
      );
    }
  }
  return section;
}
