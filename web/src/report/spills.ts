// The regulator's tables: spill by outfall, each single spill, and the years.
import { describeCountedFlow } from "../annual";
import type { SingleSpill, SpillData } from "../data";
import { type Child, createCard, createDiv, createNote, createSection, createTable } from "../dom";
import { formatDuration, formatLoggedVolume, formatM3, formatNumber, formatPercent } from "../format";
import type { NodeLinker } from "../links";
import { SortableTable } from "../sortable_table";
import { formatTime } from "../time";

function createLoggedSpillCard(
  { logged_spills, min_counted_flow_lps }: SpillData,
  linkNode: NodeLinker,
): HTMLElement {
  const rows = logged_spills.map((outfall) => {
    // Without the final reading, the logged values are only lower bounds.
    const qualifyValue = (value: string, isComplete = outfall.is_complete) =>
      isComplete ? value : outfall.volume_ml > 0 || outfall.duration_s > 0 ? `at least ${value}` : "unknown";
    return [
      linkNode(outfall.name),
      formatLoggedVolume(
        outfall.volume_ml,
        !outfall.is_complete || !outfall.has_every_volume,
        outfall.suspect_ml,
      ) + (outfall.is_provisional ? "; provisional" : ""),
      qualifyValue(formatDuration(outfall.duration_s)),
      qualifyValue(formatNumber(outfall.count_12_24)),
      outfall.dry_weather_count === null
        ? "unknown"
        : qualifyValue(
            formatNumber(outfall.dry_weather_count),
            outfall.is_complete && outfall.unknown_weather_count === 0,
          ),
      formatPercent(Math.floor(1000 * outfall.coverage_fraction) / 1000, 1),
      qualifyValue(formatNumber(outfall.spill_count)),
    ];
  });
  return createCard(
    "By outfall, as logged",
    createNote(describeCountedFlow(min_counted_flow_lps)),
    createNote(
      "A spill is in dry weather if no gauge had over 0.25 mm of rain during it and in the 24 h before.",
    ),
    createTable(
      "figures logged-spills",
      ["Outfall", "Volume, m³", "Duration", "12/24 count", "Dry-weather spills", "Coverage", "Discharges"],
      rows,
    ),
  );
}

function createSingleSpillCard(
  { logged_spills, spills, spill_count }: SpillData,
  linkNode: NodeLinker,
): HTMLElement {
  const getName = (spill: SingleSpill) => logged_spills[spill.outfall].name;
  const getDurationS = (spill: SingleSpill) => spill.duration_s;
  const describeWeather = ({ is_dry_weather }: SingleSpill) =>
    is_dry_weather === null ? "unknown" : is_dry_weather ? "dry" : "wet";
  // The replay's frame at the very start of a spill ends before any of its water.
  const getLinkTimeS = (spill: SingleSpill) => Math.min(spill.start_s + 1, spill.end_s);
  const table = new SortableTable<SingleSpill>(
    "figures single-spills",
    [
      {
        title: "Outfall",
        createCell: (spill) => linkNode(getName(spill), getLinkTimeS(spill)),
        getSortKey: getName,
      },
      {
        title: "Start, UTC",
        createCell: (spill) => linkNode(getName(spill), getLinkTimeS(spill), formatTime(spill.start_s)),
        getSortKey: (spill) => formatTime(spill.start_s),
      },
      {
        title: "Duration",
        createCell: (spill) => formatDuration(getDurationS(spill)),
        getSortKey: getDurationS,
      },
      {
        title: "Volume, m³",
        createCell: (spill) => (spill.volume_ml === null ? "unknown" : formatM3(spill.volume_ml)),
        getSortKey: (spill) => spill.volume_ml ?? -1,
      },
      { title: "Weather", createCell: describeWeather, getSortKey: describeWeather },
    ],
    1,
  );
  const notes = [
    spills.length < spill_count
      ? `The ${formatNumber(spills.length)} largest of ${formatNumber(spill_count)}, with those in dry weather first. spills.csv lists them all.`
      : `${formatNumber(spill_count)} logged, as in spills.csv.`,
    logged_spills.every(({ is_complete }) => is_complete)
      ? ""
      : "Some outfalls have no complete log, so there may be more.",
  ];
  return createCard(
    "Each spill",
    createNote(notes.join(" ")),
    spills.length > 0 ? table.showRows(spills).element : "",
  );
}

export function createSpillSection(data: SpillData, linkNode: NodeLinker, ...cards: Child[]): HTMLElement {
  return createSection(
    "spills",
    "Spills",
    createDiv("grid halves", createLoggedSpillCard(data, linkNode), createSingleSpillCard(data, linkNode)),
    ...cards,
  );
}
