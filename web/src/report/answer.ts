// The top of the report: how much spilled, against what the simpler policies spill.
import type { PolicyOutcome, ReportData } from "../data";
import { createDiv, createElement, createNote, createTile } from "../dom";
import { formatM3, formatPercent } from "../format";
import { createOutfallCards } from "../outfalls";
import { COLOURS, getStateColour } from "../palette";

const DEFINITION =
  "Spill is river overflow, street flooding, and water still stored at the end above what passive leaves. " +
  "Passive is the network without controllers; local is controllers that do not coordinate.";
const DEFINITION_WITHOUT_PASSIVE =
  "Spill is river overflow and street flooding. Without a passive baseline, water still stored is not counted.";

interface Spill extends PolicyOutcome {
  /** Still stored at the end, above what `passive` leaves. */
  residualMl: number;
  totalMl: number;
}

/** The run's own policy is first. */
function listSpills({ run, summary, city, baselines }: ReportData): Spill[] {
  const outcomes = [
    { ...summary.water, policy: run.policy, outfalls_ml: city?.outfalls_ml ?? [] },
    ...baselines,
  ];
  const passiveStorageMl = outcomes.find(({ policy }) => policy === "passive")?.final_storage_ml ?? Infinity;
  return outcomes.map((outcome) => {
    const residualMl = Math.max(0, outcome.final_storage_ml - passiveStorageMl);
    return { ...outcome, residualMl, totalMl: outcome.river_spill_ml + outcome.flood_ml + residualMl };
  });
}

function describeDifference(own: Spill, baseline: Spill): string {
  const differenceMl = own.totalMl - baseline.totalMl;
  if (differenceMl === 0) {
    return `the same as ${baseline.policy}`;
  }
  const fraction = Math.abs(differenceMl) / baseline.totalMl;
  const amount =
    fraction >= 0.01 && fraction < 10 ? formatPercent(fraction) : `${formatM3(Math.abs(differenceMl))} m³`;
  return `${amount} ${differenceMl < 0 ? "less" : "more"} than ${baseline.policy}`;
}

function createSpillTile(spill: Spill, isOwn: boolean): HTMLElement {
  const parts = [`river ${formatM3(spill.river_spill_ml)}`, `streets ${formatM3(spill.flood_ml)}`];
  if (spill.residualMl > 0) {
    parts.push(`still stored ${formatM3(spill.residualMl)}`);
  }
  const label = isOwn ? `${spill.policy} (this run)` : spill.policy;
  return createTile(label, `${formatM3(spill.totalMl)} m³`, parts.join(" · "), getStateColour(spill.policy));
}

function createPromiseTile({ summary }: ReportData): HTMLElement {
  const promises = Object.entries(summary.promises);
  const broken = promises.filter(([, promise]) => promise.violation_count > 0).map(([id]) => id);
  const checkedCount = promises.filter(([, promise]) => promise.checked_count > 0).length;
  const detail =
    checkedCount < promises.length
      ? `${promises.length - checkedCount} not checked in this run`
      : "safety, log, conservation, grants";
  return broken.length > 0
    ? createTile("promises", `${broken.join(", ")} broken`, "see the accounts below", COLOURS.red)
    : createTile(
        "promises",
        checkedCount < promises.length ? "none broken" : `all ${checkedCount} held`,
        detail,
        checkedCount > 0 ? COLOURS.green : COLOURS.grey,
      );
}

export function createAnswer(data: ReportData): HTMLElement {
  const spills = listSpills(data);
  const [own, ...baselines] = spills;
  const differences = baselines.map((baseline) => describeDifference(own, baseline)).reverse();
  const headline = `Policy ${own.policy} spilled ${formatM3(own.totalMl)} m³${differences.length > 0 ? ": " : ""}${differences.join(", ")}`;

  const tiles = spills.map((spill) => createSpillTile(spill, spill === own));
  const local = baselines.find(({ policy }) => policy === "local");
  if (own.policy === "mesh" && local) {
    tiles.push(
      createTile(
        "what the radios buy",
        `${formatM3(local.totalMl - own.totalMl)} m³`,
        "local minus mesh",
        COLOURS.ink,
      ),
    );
  }
  const section = createElement(
    "section",
    { id: "answer" },
    createElement("h1", {}, headline),
    createNote(spills.some(({ policy }) => policy === "passive") ? DEFINITION : DEFINITION_WITHOUT_PASSIVE),
    ...data.notices.map((notice) => createDiv("notice", notice)),
    createDiv("tiles", ...tiles, createPromiseTile(data)),
  );
  if (data.city) {
    const rows = data.city.network.nodes
      .filter(({ discharge }) => discharge === "river")
      .map(({ name }, index) => ({ name, volumesMl: spills.map((spill) => spill.outfalls_ml[index]) }));
    section.append(
      createOutfallCards(
        spills.map(({ policy }) => policy),
        rows,
      ),
    );
  }
  return section;
}
