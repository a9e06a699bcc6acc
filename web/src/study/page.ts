// The page of `stormmesh study`. docs/study.md defines the figures.
import { sumCounts } from "../annual";
import { createDiv, createElement, createNote, createTile, mountPage } from "../dom";
import { formatCount, formatM3, formatPercent } from "../format";
import { createGlossary } from "../glossary";
import { createHarmNotices, createHarmTile } from "../harms";
import { COLOURS } from "../palette";
import { formatTime, setTimeOrigin } from "../time";
import { mapPolicies } from "./columns";
import type { StudyData, StudyPolicy } from "./data";
import { createMethodSection, createPromiseAlerts, createRainAlerts, createWearSection } from "./method";
import {
  createCountFormatter,
  createOutfallSection,
  createTankSection,
  listOutfallRates,
  type OutfallRates,
} from "./outfalls";
import { RecordPeriod } from "./period";
import { createFloodSection, createStormSection } from "./storms";

function describeResult({ policies, has_control }: StudyData, period: RecordPeriod): string {
  const { passive, mesh } = mapPolicies(policies, ({ water }) => period.computeRate(water.river_spill_ml));
  if (!has_control) {
    return "No gate or pump is under control, so nothing is saved; stormmesh check says why";
  }
  if (formatM3(passive) === formatM3(mesh)) {
    return `Control leaves river spill at ${formatM3(mesh)} m³ ${period.suffix}`;
  }
  const change = passive > 0 ? ` by ${formatPercent(Math.abs(mesh / passive - 1), 1)},` : "";
  return `Control ${mesh < passive ? "cuts" : "raises"} river spill${change} from ${formatM3(passive)} to ${formatM3(mesh)} m³ ${period.suffix}`;
}

function createTiles(data: StudyData, period: RecordPeriod): HTMLElement {
  const createPolicyTile = (label: string, format: (policy: StudyPolicy) => string) =>
    createTile(
      label,
      format(data.policies.mesh),
      `${format(data.policies.passive)} without control`,
      COLOURS.blue,
    );
  const formatVolume = (totalMl: number) => `${formatM3(period.computeRate(totalMl))} m³`;
  const tankMl = data.equivalent_tanks.reduce((sum, { volume_ml }) => sum + volume_ml, 0);
  return createDiv(
    "tiles",
    createPolicyTile(`river spill ${period.suffix}`, ({ water }) => formatVolume(water.river_spill_ml)),
    createPolicyTile(`12/24 count ${period.suffix}`, ({ annual }) =>
      createCountFormatter(period)(period.computeRate(sumCounts(annual))),
    ),
    createPolicyTile("captured", ({ captured_fraction }) => formatPercent(captured_fraction, 1)),
    createPolicyTile(`street flooding ${period.suffix}`, ({ water }) =>
      formatVolume(water.flood_ml + water.ponded_ml),
    ),
    createTile(
      "equivalent tanks",
      `${formatM3(tankMl)} m³`,
      "would save as much without control",
      COLOURS.teal,
    ),
    createHarmTile(data.harm),
  );
}

/** A permit is for one outfall, and a resident lives at one node, so the totals must not hide a rise. */
function createRiseNotices(data: StudyData, outfalls: OutfallRates[], period: RecordPeriod): HTMLElement[] {
  const formatRate = createCountFormatter(period);
  const getRise = ({ mesh, passive }: OutfallRates) => mesh.count - passive.count;
  const rises = outfalls
    .filter(
      (outfall) =>
        getRise(outfall) > 0 && formatRate(outfall.mesh.count) !== formatRate(outfall.passive.count),
    )
    .sort((first, second) => getRise(second) - getRise(first));
  const nodeCount = data.flooded_nodes.filter(
    ({ mesh, passive }) => mesh.storm_count > passive.storm_count,
  ).length;
  const texts = [
    ...rises
      .slice(0, 1)
      .map(
        ({ name, mesh, passive }) =>
          `Control raises the 12/24 count at ${formatCount(rises.length, "outfall")}, most at ${name}: from ${formatRate(passive.count)} to ${formatRate(mesh.count)} ${period.suffix}.`,
      ),
    ...(nodeCount > 0
      ? [`With control, floods are more frequent at ${formatCount(nodeCount, "node")}.`]
      : []),
  ];
  return texts.map((text) => createDiv("notice harm", text));
}

export function mountStudy(data: StudyData): void {
  setTimeOrigin(data.start_unix_s);
  const period = new RecordPeriod(data.duration_s);
  const outfalls = listOutfallRates(data, period);
  mountPage(
    `study · ${data.scenario} · ${period.length} from ${formatTime(0).slice(0, 10)} · seed ${data.seed}`,
  ).append(
    createElement(
      "section",
      { id: "answer" },
      ...createPromiseAlerts(data),
      createElement("h1", {}, describeResult(data, period)),
      createNote(
        `The model was run through ${period.length} of rain with ${formatCount(data.storm_count, "storm")}, without control (passive) and with it (mesh).`,
      ),
      ...createRainAlerts(data),
      ...createHarmNotices([{ label: "mesh", harms: data, countIncreases: [] }]),
      ...createRiseNotices(data, outfalls, period),
      createTiles(data, period),
    ),
    createOutfallSection(data, outfalls, period),
    createFloodSection(data, period),
    createStormSection(data),
    createTankSection(data),
    createWearSection(data, period),
    createMethodSection(data),
    createGlossary([
      "River spill",
      "Street flooding",
      "Captured",
      "12/24 count",
      "Harm",
      "Passive",
      "Mesh",
      "Hardware trip",
      "Promises",
    ]),
  );
}
