// The page of `stormmesh replay`. docs/replay.md defines the figures.
import {
  createAlert,
  createCard,
  createDiv,
  createElement,
  createNote,
  createSection,
  createTable,
  createTile,
  mountPage,
} from "../dom";
import { formatDuration, formatLoggedVolume, formatM3, formatNumber } from "../format";
import { createGlossary } from "../glossary";
import { formatVerdictText } from "../harms";
import { COLOURS } from "../palette";
import { formatTime, setTimeOrigin } from "../time";
import { listCases, type ReplayCase } from "./cases";
import type { ReplayData } from "./data";
import { createLevelSection } from "./levels";

function createTiles(data: ReplayData, cases: ReplayCase[]): HTMLElement {
  const tiles = cases.map(({ name, label, colour }) => {
    const { river_spill_ml, seed_river_spills_ml: spillsMl, flood_ml, ponded_ml } = data.cases[name];
    const range =
      spillsMl.length > 1
        ? `${formatM3(Math.min(...spillsMl))} to ${formatM3(Math.max(...spillsMl))} in ${spillsMl.length} runs · `
        : "";
    return createTile(
      `spill ${label}`,
      `${formatM3(river_spill_ml)} m³`,
      `${range}streets ${formatM3(flood_ml + ponded_ml)} m³`,
      colour,
    );
  });
  const meteredMl = data.outfalls.reduce((sum, { metered_ml }) => sum + metered_ml, 0);
  const isLowerBound = data.outfalls.some(({ is_metered_in_full }) => !is_metered_in_full);
  const metered = formatLoggedVolume(meteredMl, isLowerBound, 0);
  return createDiv(
    "tiles",
    ...tiles,
    createTile(
      "metered spill",
      isLowerBound && meteredMl === 0 ? metered : `${metered} m³`,
      "counted at the outfalls",
      COLOURS.ink,
    ),
  );
}

/** Names what control adds, from 1 m³. */
function formatOutfallSpill(volumeMl: number, passiveMl: number): string {
  const addedMl = volumeMl - passiveMl;
  return formatM3(volumeMl) + (addedMl >= 1e6 ? ` (${formatM3(addedMl)} more)` : "");
}

function createRecordSection(
  { outfalls, gauges, unmeasured_gauges }: ReplayData,
  cases: ReplayCase[],
): HTMLElement {
  const outfallRows = [...outfalls]
    .sort((first, second) => second.passive_ml - first.passive_ml)
    .map((outfall) => [
      outfall.name,
      ...cases.map(({ name }) => formatOutfallSpill(outfall[`${name}_ml`], outfall.passive_ml)),
      formatLoggedVolume(outfall.metered_ml, !outfall.is_metered_in_full, 0),
    ]);
  const gaugeRows = gauges.map(({ site, depth_mm, gap_s }) => [
    site,
    formatNumber(depth_mm, 1),
    gap_s > 0 ? formatDuration(gap_s) : "none",
  ]);
  return createSection(
    "records",
    "Spill and rain",
    createDiv(
      "grid halves",
      createCard(
        "River spill by outfall, m³",
        createTable(
          "figures outfalls",
          ["Outfall", ...cases.map(({ label }) => `Model ${label}`), "Metered"],
          outfallRows,
        ),
      ),
      createCard(
        "Recorded rain",
        createTable("figures gauges", ["Site", "Rain, mm", "Gaps"], gaugeRows),
        ...(unmeasured_gauges.length > 0
          ? [
              createNote(
                `No site records the model's gauges ${unmeasured_gauges.join(", ")}. They take the rain of the others, by distance.`,
              ),
            ]
          : []),
      ),
    ),
  );
}

export async function mountReplay(data: ReplayData): Promise<void> {
  setTimeOrigin(data.start_unix_s);
  const cases = listCases(data);
  const isQualified = data.qualifications.length > 0;
  mountPage(`replay · ${formatDuration(data.duration_s)} from ${formatTime(0)} UTC`).append(
    createElement(
      "section",
      { id: "answer" },
      createElement("h1", {}, `${isQualified ? "Qualified: " : ""}${formatVerdictText(data.answer)}`),
      createNote(
        "The recorded rain was run through the model with and without control. The saving is the difference between those runs.",
      ),
      ...data.qualifications.map(({ text }) =>
        createAlert("The saving is uncertain:", formatVerdictText(text)),
      ),
      createTiles(data, cases),
    ),
    await createLevelSection(data, cases),
    createRecordSection(data, cases),
    createGlossary(["River spill", "Street flooding", "Site"]),
  );
}
