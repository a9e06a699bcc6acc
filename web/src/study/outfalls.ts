// What a regulator asks of each outfall, and the tanks that would save as much as control.
import { createAnnualCard, formatSpillCount } from "../annual";
import { createBarChart } from "../charts";
import { createCard, createDiv, createNote, createSection, createTable } from "../dom";
import { formatM3, formatNumber, formatPercent, ML_PER_M3 } from "../format";
import { getStateColour } from "../palette";
import { SortableTable } from "../sortable_table";
import { createNameColumn, createPolicyColumns, mapPolicies } from "./columns";
import { type ByPolicy, POLICIES, type StudyData } from "./data";
import type { RecordPeriod } from "./period";

export interface OutfallRates extends ByPolicy<{ volumeMl: number; count: number; maxCount: number }> {
  name: string;
}

/** The outfalls that spilled under either policy. */
export function listOutfallRates({ policies }: StudyData, period: RecordPeriod): OutfallRates[] {
  const outfalls = new Map<string, OutfallRates>();
  for (const policy of POLICIES) {
    for (const row of policies[policy].annual.filter(({ volume_m3 }) => volume_m3 > 0)) {
      const outfall = outfalls.get(row.outfall) ?? {
        name: row.outfall,
        ...mapPolicies(policies, () => ({ volumeMl: 0, count: 0, maxCount: 0 })),
      };
      outfalls.set(row.outfall, outfall);
      outfall[policy].volumeMl += period.computeRate(row.volume_m3 * ML_PER_M3);
      outfall[policy].count += period.computeRate(row.count_12_24);
      outfall[policy].maxCount = Math.max(outfall[policy].maxCount, row.count_12_24);
    }
  }
  return [...outfalls.values()];
}

export function createCountFormatter({ yearCount }: RecordPeriod): (count: number) => string {
  return (count) => formatNumber(count, (yearCount ?? 1) === 1 ? 0 : 1);
}

function createOutfallCard(outfalls: OutfallRates[], period: RecordPeriod): HTMLElement {
  const select = (key: keyof OutfallRates["mesh"]) => (row: OutfallRates) =>
    mapPolicies(row, (rates) => rates[key]);
  const columns = [
    createNameColumn<OutfallRates>("Outfall"),
    ...createPolicyColumns("m³", select("volumeMl"), formatM3),
    ...createPolicyColumns("12/24 count", select("count"), createCountFormatter(period)),
    ...((period.yearCount ?? 0) >= 2
      ? createPolicyColumns("Worst year's count", select("maxCount"), formatSpillCount)
      : []),
  ];
  return createCard(
    `Spill ${period.suffix}, by outfall`,
    ...(outfalls.length > 0
      ? [
          createNote("A figure above that of passive is marked."),
          new SortableTable("figures outfalls", columns, 1).showRows(outfalls).element,
        ]
      : [createNote("No outfall spilled.")]),
  );
}

function createYearCards({ policies, rain }: StudyData): HTMLElement {
  const series = POLICIES.map((policy) => ({
    label: policy,
    colour: getStateColour(policy),
    values: rain.years.map(({ year }) =>
      policies[policy].annual.reduce((sum, row) => sum + (row.year === year ? row.volume_m3 : 0), 0),
    ),
  }));
  const rows = rain.years.map(({ year, duration_s, depth_mm }, index) => [
    String(year),
    formatNumber(duration_s / 86400),
    formatNumber(depth_mm),
    ...POLICIES.map((policy) => formatPercent(policies[policy].years[index].captured_fraction, 1)),
  ]);
  return createDiv(
    "grid halves",
    createCard(
      "River spill by year",
      createBarChart(
        rain.years.map(({ year }) => String(year)),
        series,
        "m³",
      ),
    ),
    createCard(
      "Capture by year",
      createTable(
        "figures capture",
        ["Year", "Days", "Rain, mm", "Captured, passive", "Captured, mesh"],
        rows,
      ),
    ),
  );
}

export function createOutfallSection(
  data: StudyData,
  outfalls: OutfallRates[],
  period: RecordPeriod,
): HTMLElement {
  return createSection(
    "outfalls",
    "Spill to the river",
    createOutfallCard(outfalls, period),
    createYearCards(data),
    createAnnualCard("Each outfall in each year", data.policies, data.min_counted_flow_lps),
  );
}

export function createTankSection({ equivalent_tanks: tanks }: StudyData): HTMLElement {
  const rows = [...tanks]
    .sort((first, second) => second.volume_ml - first.volume_ml)
    .map(({ outfall, volume_ml }) => [outfall, formatM3(volume_ml)]);
  return createSection(
    "tanks",
    "Tanks that would save as much",
    createCard(
      "The least storage that saves the same river spill without control",
      createNote(
        "A tank at an outfall catches up to its volume of each spill event of passive there. An event ends after 12 hours without spill, and the tank is taken to be empty by the next. " +
          "The volumes are shared among the outfalls so that their sum is least. Real tanks need more where treatment cannot empty them in time, and less where they drain during an event.",
      ),
      rows.length > 0
        ? createTable("figures tanks", ["Outfall", "Tank, m³"], rows)
        : createNote("Control saves no river spill."),
    ),
  );
}
