// The modelled level against the measured one, and their fit, at each site.
import { TimeChart } from "../charts";
import { decodeColumn } from "../columns";
import {
  createBadge,
  createButton,
  createCard,
  createDiv,
  createElement,
  createNote,
  createSection,
} from "../dom";
import { formatDuration, formatNumber } from "../format";
import { COLOURS } from "../palette";
import { SortableTable, type TableColumn } from "../sortable_table";
import type { ReplayCase } from "./cases";
import type { ReplayData, ReplaySite } from "./data";

type Fit = NonNullable<ReplaySite["fit"]>;

/** Poor fits first, and then the largest errors. */
const rankSite = ({ fit }: ReplaySite) => (fit ? (fit.is_poor ? 1000 : 0) + fit.rms_error_m : -1);

function listFitColumns(selectSite: (site: ReplaySite) => void): TableColumn<ReplaySite>[] {
  const createColumn = (
    title: string,
    getValue: (fit: Fit) => number | null,
    decimalCount = 2,
  ): TableColumn<ReplaySite> => ({
    title,
    createCell: ({ fit }) => formatNumber(fit && getValue(fit), decimalCount),
    getSortKey: ({ fit }) => (fit && getValue(fit)) ?? -Number.MAX_VALUE,
  });
  return [
    {
      title: "Site",
      createCell: (site) => createButton("link", site.name, () => selectSite(site)),
      getSortKey: ({ name }) => name,
    },
    {
      title: "Fit",
      createCell: ({ fit }) =>
        !fit ? "no levels" : fit.is_poor ? createBadge("broken", "poor") : createBadge("held", "good"),
      getSortKey: rankSite,
    },
    { title: "Mode", createCell: ({ mode }) => mode ?? "–", getSortKey: ({ mode }) => mode ?? "" },
    createColumn("Efficiency", (fit) => fit.efficiency),
    createColumn("RMS error, m", (fit) => fit.rms_error_m),
    createColumn("Mean error, m", (fit) => fit.mean_error_m),
    createColumn("Peak error, m", (fit) => fit.peak_error_m),
    createColumn("Readings", (fit) => fit.sample_count, 0),
  ];
}

export async function createLevelSection(
  { sites, series, duration_s }: ReplayData,
  cases: ReplayCase[],
): Promise<HTMLElement> {
  const timesS = series.rain_mm_per_h.map((_, index) => Math.min(series.frame_s * (index + 0.5), duration_s));
  const measuredMm = await decodeColumn(series.measured);
  const modelledMm = await Promise.all(cases.map(({ name }) => decodeColumn(series[name])));
  const heading = createElement("span", { id: "charted-site" });
  const levelChart = new TimeChart("Level", "m");
  const showSite = (site: ReplaySite) => {
    const start = sites.indexOf(site) * timesS.length;
    const readLevelsM = (columnMm: Int32Array) =>
      Array.from(columnMm.subarray(start, start + timesS.length), (depthMm) =>
        depthMm < 0 ? NaN : depthMm / 1000,
      );
    heading.textContent = site.name;
    levelChart.showSeries(timesS, [
      { label: "measured", colour: COLOURS.ink, values: readLevelsM(measuredMm), hasPoints: true },
      ...cases.map(({ label, colour, isOperated }, index) => ({
        label: `model ${label}`,
        colour,
        values: readLevelsM(modelledMm[index]),
        isDashed: !isOperated,
      })),
    ]);
  };
  showSite(sites.reduce((first, second) => (rankSite(second) > rankSite(first) ? second : first)));
  levelChart.element.classList.add("tall");
  const rainChart = new TimeChart("Rain", "mm/h").showSeries(timesS, [
    {
      label: "recorded rain, mean over the city",
      colour: COLOURS.lightBlue,
      values: series.rain_mm_per_h,
      isFilled: true,
    },
  ]);
  const chartCard = createDiv(
    "card",
    createElement("h3", {}, "Level at ", heading),
    createNote(
      `The highest level in each ${formatDuration(series.frame_s)}. The measured level should follow the solid line.`,
    ),
    levelChart.element,
    rainChart.element,
  );
  const columns = listFitColumns((site) => {
    showSite(site);
    chartCard.scrollIntoView({ block: "nearest" });
  });
  return createSection(
    "levels",
    "The model against the measured levels",
    chartCard,
    createCard(
      "Fit at each site",
      createNote(
        "An efficiency of 1 is an exact fit, and 0 is no better than the mean level. A fit is poor below 0.5, unless its RMS error is within 0.05 m. An error is the model's level less the measured one.",
      ),
      new SortableTable("figures fits", columns, 1).showRows(sites).element,
    ),
  );
}
