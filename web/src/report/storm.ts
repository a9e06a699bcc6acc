// The map with its time slider, and the charts that follow the slider.
import { type Series, TimeChart } from "../charts";
import type { ReportData, Timeline } from "../data";
import {
  createCard,
  createDiv,
  createElement,
  createLinkButton,
  createNote,
  createSection,
  createTable,
} from "../dom";
import { formatElapsed, formatNumber, formatPercent, formatUtc } from "../format";
import { NetworkMap } from "../map/network_map";
import { COLOURS, getStateColour } from "../palette";
import type { Replay } from "./replay";
import { SitePanel } from "./site_panel";

const PLAYBACK_PERIOD_MS = 60;
const FULLEST_SITE_COUNT = 8;

/** The mean rate for each second since the previous frame. */
function differentiate(timesS: number[], totals: number[]): number[] {
  return totals.map((_, frame) => {
    const end = Math.min(Math.max(frame, 1), totals.length - 1);
    return end === 0 ? 0 : (totals[end] - totals[end - 1]) / (timesS[end] - timesS[end - 1]);
  });
}

function findPeakIndex(values: number[]): number {
  return values.indexOf(Math.max(...values));
}

function countSites(replay: Replay, mode: string, frame: number): number {
  return replay.network.sites.reduce(
    (count, _, site) => count + Number(replay.getMode(site, frame) === mode),
    0,
  );
}

function listWaterCharts(timeline: Timeline): [string, string, Series[]][] {
  const createFlow = (label: string, colour: string, totals: number[]) => ({
    label,
    colour,
    values: differentiate(timeline.time_s, totals),
  });
  return [
    [
      "Rain",
      "mm/h",
      [{ label: "mean rain", colour: COLOURS.lightBlue, isFilled: true, values: timeline.rain_mm_per_h }],
    ],
    [
      "Treatment and spill",
      "m³/s",
      [
        createFlow("treated", COLOURS.green, timeline.treated_m3),
        createFlow("river", COLOURS.red, timeline.river_spill_m3),
        createFlow("streets", COLOURS.purple, timeline.flood_m3),
      ],
    ],
    [
      "Storage",
      "m³",
      [{ label: "water in the network", colour: COLOURS.blue, isFilled: true, values: timeline.storage_m3 }],
    ],
  ];
}

function listRadioCharts(
  { time_s, radio }: Timeline,
  replay: Replay | undefined,
): [string, string, Series[]][] {
  const charts: [string, string, Series[]][] = [];
  if (radio) {
    charts.push(
      [
        "Age of news from the plant inlet",
        "s",
        [
          { label: "median", colour: COLOURS.blue, values: radio.median_news_age_s },
          { label: "oldest", colour: COLOURS.amber, values: radio.max_news_age_s },
        ],
      ],
      [
        "Radio traffic",
        "per second",
        [
          { label: "frames", colour: COLOURS.blue, values: differentiate(time_s, radio.frame_count) },
          { label: "collisions", colour: COLOURS.red, values: differentiate(time_s, radio.collision_count) },
        ],
      ],
    );
  }
  if (replay?.events.some((events) => events.length > 0)) {
    const series = (radio ? ["fallback", "down"] : ["fallback"]).map((mode) => ({
      label: mode,
      colour: getStateColour(mode),
      values: time_s.map((_, frame) => countSites(replay, mode, frame)),
    }));
    charts.push(["Sites off the mesh", "sites", series]);
  }
  return charts;
}

/** The panel beside the map while no site is selected. */
function createOverview(timeline: Timeline, replay: Replay, frame: number, map: NetworkMap): HTMLElement[] {
  const { nodes, sites } = replay.network;
  const getFlow = (totals: number[]) =>
    `${formatNumber(differentiate(timeline.time_s, totals)[frame], 2)} m³/s`;
  const figures = [
    ["Rain", `${formatNumber(timeline.rain_mm_per_h[frame], 1)} mm/h`],
    ["To treatment", getFlow(timeline.treated_m3)],
    ["To the river", getFlow(timeline.river_spill_m3)],
    ["Stored", `${formatNumber(timeline.storage_m3[frame])} m³`],
    ["Sites in fallback", formatNumber(countSites(replay, "fallback", frame))],
  ];
  const fullest = sites
    .map((site, index) => ({
      index,
      name: nodes[site.node].name,
      fraction: replay.getDepthsMm(index)[frame] / site.max_depth_mm,
    }))
    .sort((first, second) => second.fraction - first.fraction)
    .slice(0, FULLEST_SITE_COUNT)
    .map(({ index, name, fraction }) => [
      createLinkButton(name, () => map.focusSite(index)),
      formatPercent(fraction),
    ]);
  return [
    createTable("figures", ["The city at", formatElapsed(timeline.time_s[frame])], figures),
    createTable("figures", ["Fullest sites", "Level of limit"], fullest),
    createNote("Click a site for its level, its commands and their reasons."),
  ];
}

function createPlayButton(slider: HTMLInputElement): HTMLElement {
  const button = createElement("button", { id: "play", type: "button" }, "Play");
  let timer: number | undefined;
  button.addEventListener("click", () => {
    const advance = () => {
      slider.valueAsNumber = (slider.valueAsNumber + 1) % (Number(slider.max) + 1);
      slider.dispatchEvent(new Event("input"));
    };
    clearInterval(timer);
    timer = timer === undefined ? setInterval(advance, PLAYBACK_PERIOD_MS) : undefined;
    button.textContent = timer === undefined ? "Play" : "Pause";
  });
  return button;
}

function mountMap(
  section: HTMLElement,
  { run, timeline }: ReportData,
  replay: Replay,
  charts: TimeChart[],
): void {
  const spillRates = differentiate(timeline.time_s, timeline.river_spill_m3);
  const firstFrame = findPeakIndex(spillRates.some((rate) => rate > 0) ? spillRates : timeline.storage_m3);
  const slider = createElement("input", {
    id: "time",
    type: "range",
    max: String(timeline.time_s.length - 1),
    value: String(firstFrame),
    "aria-label": "Time",
  });
  const clock = createElement("output", { id: "clock" });
  const mapCard = createDiv("card map-card", createDiv("transport", createPlayButton(slider), slider, clock));
  const side = createDiv("card side-panel");
  section.append(createDiv("map-row", mapCard, side));

  let panel: SitePanel | undefined;
  const showFrame = () => {
    const frame = slider.valueAsNumber;
    const timeS = timeline.time_s[frame];
    clock.replaceChildren(
      createElement("strong", {}, formatElapsed(timeS)),
      ` ${formatUtc(run.start_unix_s + timeS)}`,
    );
    map.showState(replay.getMapState(frame));
    charts.forEach((chart) => chart.moveCursor(timeS));
    if (panel) {
      panel.showFrame(frame);
    } else {
      side.replaceChildren(...createOverview(timeline, replay, frame, map));
    }
  };
  const map = new NetworkMap(mapCard, replay.network, replay.highlights, (site) => {
    panel?.destroy();
    panel = site === undefined ? undefined : new SitePanel(replay, site);
    side.replaceChildren(panel?.element ?? "");
    showFrame();
  });
  slider.addEventListener("input", showFrame);
  showFrame();
}

/** Without `replay` there is no map, and the charts stand alone. */
export function mountStorm(main: HTMLElement, data: ReportData, replay: Replay | undefined): void {
  const definitions = [...listWaterCharts(data.timeline), ...listRadioCharts(data.timeline, replay)];
  const charts = definitions.map(([, unit, series]) => new TimeChart(data.timeline.time_s, series, unit));
  const section = main.appendChild(createSection("storm", "The storm"));
  if (replay) {
    mountMap(section, data, replay, charts);
  }
  section.append(
    createDiv(
      "grid thirds",
      ...definitions.map(([title], index) => createCard(title, charts[index].element)),
    ),
  );
}
