// Which sites stored water and why, when their permits were revoked, and what that cost.
import { TimeChart } from "../charts";
import type { PolicyOutcome, ReportData, ReportPermits, SiteStorage, StormOutcome } from "../data";
import { createCard, createDiv, createNote, createSection, createTable } from "../dom";
import { sumStreetWater } from "../floods";
import { formatDuration, formatIdentifier, formatM3, formatNumber, ML_PER_M3 } from "../format";
import type { NodeLinker } from "../links";
import { getStateColour } from "../palette";
import { createStorageSummary, listStorageColumns, REVOKED_STATES, VOLUME_COLUMN_INDEX } from "../permits";
import { SortableTable, type TableColumn } from "../sortable_table";
import { formatTime } from "../time";
import type { PermitHistory } from "./permit_history";
import type { Playhead } from "./playhead";

const CHARTED_STATES = ["held", "not_needed", ...REVOKED_STATES, "expired", "unknown"];

interface SiteRow {
  site: number;
  storage: SiteStorage;
}

function createVolumeChart(timesS: number[], history: PermitHistory, playhead: Playhead): HTMLElement {
  const volumesM3 = new Map(CHARTED_STATES.map((state) => [state, new Float64Array(timesS.length)]));
  history.storage.forEach((storage, site) => {
    for (let frame = 0; storage && frame < timesS.length; ++frame) {
      const values = volumesM3.get(history.getState(site, frame) ?? "");
      if (values) {
        values[frame] += storage.volume_m3;
      }
    }
  });
  const series = [...volumesM3]
    .filter(([, values]) => values.some((value) => value > 0))
    .map(([state, values]) => ({ label: formatIdentifier(state), colour: getStateColour(state), values }));
  const title = "The sites' volume, by the state of their permits";
  const chart = new TimeChart(title, "m³").showSeries(timesS, series);
  const moveCursor = () => chart.moveCursor(timesS[playhead.frame]);
  playhead.addEventListener("change", moveCursor);
  moveCursor();
  return createCard(title, chart.element, createNote("Sites that rest in dry weather are left out."));
}

/** Summed by node, so that less flooding at one does not hide more at another. */
function sumAddedFloodingMl(storm: StormOutcome, passive: StormOutcome): number {
  const passiveMl = sumStreetWater([passive]);
  return [...sumStreetWater([storm])].reduce(
    (sum, [node, volumeMl]) => sum + Math.max(0, volumeMl - (passiveMl.get(node) ?? 0)),
    0,
  );
}

function describeSpillCost({ summary, baselines }: ReportData, unrestricted?: PolicyOutcome): string {
  if (!unrestricted) {
    return baselines.length === 0
      ? "Without its baselines, the report cannot say what unrestricted storage would have spilled."
      : "No gauge revoked a permit or let one expire, and no site lacks a gauge.";
  }
  const extraMl = summary.water.river_spill_ml - unrestricted.river_spill_ml;
  const storedMl = unrestricted.final_storage_ml - summary.water.final_storage_ml;
  const storage =
    storedMl >= ML_PER_M3 ? `, and ended the run with ${formatM3(storedMl)} m³ more in storage` : "";
  return `With no storage trial and no gauges, unrestricted storage would have spilled ${formatM3(Math.abs(extraMl))} m³ ${extraMl < 0 ? "more" : "less"}${storage}.`;
}

function createCostCard(data: ReportData, permits: ReportPermits, unrestricted?: PolicyOutcome): HTMLElement {
  const storms = data.summary.storms ?? [];
  const passiveStorms = data.baselines.find(({ policy }) => policy === "passive")?.storms;
  const unrestrictedStorms = unrestricted?.storms;
  // A cluster whose plant has missed a ledger has no figures by storm.
  const isCompared = passiveStorms?.length === storms.length && unrestrictedStorms?.length === storms.length;
  const figures = storms.map((storm, index) =>
    isCompared
      ? [
          storm.river_spill_ml,
          unrestrictedStorms[index].river_spill_ml,
          ...[storm, unrestrictedStorms[index]].map((outcome) =>
            sumAddedFloodingMl(outcome, passiveStorms[index]),
          ),
        ]
      : [storm.river_spill_ml],
  );
  const rows = storms.map(({ start_s }, index) => {
    const { site_count, first_s } = permits.revocations.storms[index];
    const firstRevocation = first_s === null ? "–" : formatTime(first_s);
    return [formatTime(start_s), formatNumber(site_count), firstRevocation, ...figures[index].map(formatM3)];
  });
  const sumColumn = (column: number) => figures.reduce((sum, row) => sum + row[column], 0);
  const flooding = isCompared
    ? ` It would have added ${formatM3(sumColumn(3))} m³ of street flooding to passive's, where this run added ${formatM3(sumColumn(2))} m³.`
    : "";
  const comparedTitles = ["Unrestricted, m³", "Flooding added, m³", "Added by unrestricted, m³"];
  return createCard(
    "What the permits cost, by storm",
    createDiv("permit-cost", describeSpillCost(data, unrestricted) + flooding),
    createTable(
      "figures permit-storms",
      ["From, UTC", "Sites revoked", "First, UTC", "River spill, m³", ...(isCompared ? comparedTitles : [])],
      rows,
    ),
  );
}

function createSiteCard(
  { revocations }: ReportPermits,
  history: PermitHistory,
  linkNode: NodeLinker,
): HTMLElement {
  const createDurationColumn = (title: string, states: string[]): TableColumn<SiteRow> => {
    const getSortKey = ({ site }: SiteRow) => history.getDurationS(site, states);
    return {
      title,
      createCell: (row) => (getSortKey(row) > 0 ? formatDuration(getSortKey(row)) : "–"),
      getSortKey,
    };
  };
  const columns = listStorageColumns<SiteRow>(linkNode, [
    {
      title: "Revocations",
      createCell: ({ site, storage }) =>
        storage.storage_class === "never" ? "–" : formatNumber(revocations.counts[site]),
      getSortKey: ({ site }) => revocations.counts[site],
    },
    createDurationColumn("Revoked", REVOKED_STATES),
    createDurationColumn("Expired", ["expired"]),
  ]);
  const rows = history.storage.flatMap((storage, site) => (storage ? [{ site, storage }] : []));
  const table = new SortableTable("storage-sites", columns, VOLUME_COLUMN_INDEX).showRows(rows);
  return createCard("Each site with a gate or a pump", table.element);
}

export function createPermitSection(
  data: ReportData,
  permits: ReportPermits,
  history: PermitHistory,
  unrestricted: PolicyOutcome | undefined,
  playhead: Playhead,
  linkNode: NodeLinker,
): HTMLElement {
  const section = createSection(
    "permits",
    "Storage and rain permits",
    ...createStorageSummary(permits.storage),
  );
  if (permits.storage.sites.length > 0) {
    section.append(
      createVolumeChart(data.timeline.time_s, history, playhead),
      createCostCard(data, permits, unrestricted),
      createSiteCard(permits, history, linkNode),
    );
  }
  return section;
}
