// Flooding by its frequency, the worst storms, and harm storm by storm.
import { type Child, createCard, createDiv, createNote, createSection, createTable } from "../dom";
import { formatCount, formatM3, formatNumber, ML_PER_M3 } from "../format";
import { createVerdictCard, formatVerdictText } from "../harms";
import { SortableTable, type TableColumn } from "../sortable_table";
import { formatTime } from "../time";
import { createNameColumn, createPolicyColumns, mapPolicies } from "./columns";
import type { StudyData, StudyStorm } from "./data";
import type { RecordPeriod } from "./period";

type FloodedNode = StudyData["flooded_nodes"][number];

const formatStormStart = ({ start_s }: StudyStorm) => formatTime(start_s).slice(0, 16);

export function createFloodSection(data: StudyData, period: RecordPeriod): HTMLElement {
  const { yearCount } = period;
  const getCounts = (node: FloodedNode) => mapPolicies(node, ({ storm_count }) => storm_count);
  const columns = [
    createNameColumn<FloodedNode>("Node"),
    ...createPolicyColumns("Floods", getCounts, formatNumber),
    ...(yearCount === null
      ? []
      : createPolicyColumns(
          "Years between floods",
          getCounts,
          (count) => formatNumber(count > 0 ? yearCount / count : null, 1),
          false,
        )),
    ...createPolicyColumns<FloodedNode>(
      "m³",
      (node) => mapPolicies(node, ({ street_ml }) => street_ml),
      formatM3,
    ),
  ];
  return createSection(
    "floods",
    "Street flooding",
    createCard(
      `Floods in ${period.length}, by node`,
      createNote(
        `A flood is a storm that puts ${formatM3(data.min_flood_ml)} m³ or more on the street at the node. A record cannot show a storm that is rarer than its own length.`,
      ),
      data.flooded_nodes.length > 0
        ? new SortableTable("figures floods", columns, 2).showRows(data.flooded_nodes).element
        : createNote("No node flooded."),
    ),
  );
}

function createStormCard({ storms, storm_count, rain }: StudyData): HTMLElement {
  const createNumberColumn = (
    title: string,
    getValue: (storm: StudyStorm) => number,
  ): TableColumn<StudyStorm> => ({
    title,
    getSortKey: getValue,
    createCell: (storm) => formatNumber(getValue(storm), 1),
  });
  const columns = [
    { title: "Start, UTC", createCell: formatStormStart, getSortKey: formatStormStart },
    createNumberColumn("Rain, mm", (storm) => storm.depth_mm),
    createNumberColumn(`Peak of ${rain.peak_duration_s / 60} min, mm/h`, (storm) => storm.peak_mm_per_h),
    ...createPolicyColumns<StudyStorm>(
      "River m³",
      (storm) => mapPolicies(storm, (volumes) => volumes.river_spill_ml),
      formatM3,
    ),
    ...createPolicyColumns<StudyStorm>(
      "Streets m³",
      (storm) => mapPolicies(storm, (volumes) => volumes.street_ml),
      formatM3,
    ),
  ];
  const rows = storms.filter(({ passive, mesh }) =>
    [passive, mesh].some((volumes) => volumes.river_spill_ml + volumes.street_ml > 0),
  );
  const spilledCount = storms
    .slice(storms.length - storm_count)
    .filter((storm) => rows.includes(storm)).length;
  return createCard(
    "The worst storms",
    createNote(
      `${formatNumber(spilledCount)} of ${formatCount(storm_count, "storm")} spilled or flooded. Rain is that of the wettest gauge.`,
    ),
    new SortableTable("figures storms", columns, 3).showRows(rows).element,
  );
}

function createHarmfulStormCard({ storms, storm_count }: StudyData): HTMLElement {
  const rows = storms
    .filter(({ harms }) => harms.length > 0)
    .sort((first, second) => second.added_flood_m3 - first.added_flood_m3)
    .map((storm): Child[] => [
      formatStormStart(storm),
      `${formatNumber(storm.peak_mm_per_h)} mm/h`,
      formatVerdictText(storm.harms.join("; ")),
    ]);
  const addedMl = storms.reduce((sum, storm) => sum + storm.added_flood_m3 * ML_PER_M3, 0);
  const hasEarlyHarm = storms.length > storm_count && storms[0].harms.length > 0;
  return createCard(
    `Control does harm in ${formatNumber(rows.length - Number(hasEarlyHarm))} of ${formatCount(storm_count, "storm")}${hasEarlyHarm ? ", and in the dry start" : ""}`,
    createNote(
      `Each storm is judged by itself, so a good one hides nothing. Summed over the nodes and storms where it rises, control adds ${formatM3(addedMl)} m³ of flooding.`,
    ),
    ...(rows.length > 0
      ? [createTable("harmful-storms", ["Start, UTC", "Peak", "Against passive"], rows)]
      : []),
  );
}

export function createStormSection(data: StudyData): HTMLElement {
  return createSection(
    "storms",
    "Storm by storm",
    createStormCard(data),
    createDiv(
      "grid halves",
      createHarmfulStormCard(data),
      createVerdictCard([{ label: "mesh", harms: data, countIncreases: [] }]),
    ),
  );
}
