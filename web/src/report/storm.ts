// The map with its time slider, and the charts that follow the slider.
import { type Series, TimeChart } from "../charts";
import type { ReportData, Timeline } from "../data";
import { createCard, createDiv, createElement, createSection } from "../dom";
import { updateChildren } from "../dom_update";
import { COLOURS, getStateColour } from "../palette";
import { readUrlParameter, writeUrlParameter } from "../selection";
import { formatTime } from "../time";
import { Workspace } from "../workspace";
import { AssetDetails } from "./asset_details";
import { computeRates, createOverview } from "./overview";
import { OUTAGE_LABELS, type Replay } from "./replay";

const PLAYBACK_PERIOD_MS = 60;

function findPeakIndex(values: number[]): number {
  return values.indexOf(Math.max(...values));
}

function listWaterCharts(timeline: Timeline): [string, string, Series[]][] {
  const createFlow = (label: string, colour: string, totals: number[]) => ({
    label,
    colour,
    values: computeRates(timeline.time_s, totals),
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
          { label: "frames", colour: COLOURS.blue, values: computeRates(time_s, radio.frame_count) },
          { label: "collisions", colour: COLOURS.red, values: computeRates(time_s, radio.collision_count) },
        ],
      ],
    );
  }
  if (replay?.outageModes.length) {
    const series = replay.outageModes.map((mode) => ({
      label: OUTAGE_LABELS.get(mode)!,
      colour: getStateColour(mode),
      values: time_s.map((_, frame) => replay.listSites(mode, frame).length),
    }));
    charts.push(["Sites off the mesh", "sites", series]);
  }
  return charts;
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
    slider.dispatchEvent(new Event("change"));
  });
  return button;
}

/** The frame in the URL, or else that of the highest river spill, or else that of the most storage. */
function chooseFirstFrame(timeline: Timeline): number {
  const savedFrame = timeline.time_s.findIndex((timeS) => String(timeS) === readUrlParameter("time_s"));
  const spillRates = computeRates(timeline.time_s, timeline.river_spill_m3);
  return savedFrame >= 0
    ? savedFrame
    : findPeakIndex(spillRates.some((rate) => rate > 0) ? spillRates : timeline.storage_m3);
}

function mountMap(section: HTMLElement, data: ReportData, replay: Replay, charts: TimeChart[]): void {
  const { selection, timesS } = replay;
  const slider = createElement("input", {
    id: "time",
    type: "range",
    max: String(timesS.length - 1),
    value: String(chooseFirstFrame(data.timeline)),
    "aria-label": "Time",
  });
  const clock = createElement("output", { id: "clock", "aria-live": "off" });
  const workspace = new Workspace(section, selection, replay.highlights);
  const details = new AssetDetails(replay, data.event_window_s);
  workspace.mapCard.append(createDiv("transport", createPlayButton(slider), slider, clock));
  workspace.details.append(...details.elements);

  const showFrame = () => {
    const frame = slider.valueAsNumber;
    clock.value = `${formatTime(timesS[frame])} UTC`;
    slider.setAttribute("aria-valuetext", clock.value);
    workspace.map.showState(replay.getMapState(frame));
    charts.forEach((chart) => chart.moveCursor(timesS[frame]));
    updateChildren(workspace.list, createOverview(data.timeline, replay, frame));
    if (selection.asset) {
      details.showFrame(selection.asset, frame);
    }
  };
  const showSelection = () => {
    if (selection.asset) {
      details.showAsset(selection.asset);
    }
    showFrame();
  };
  selection.addEventListener("change", showSelection);
  slider.addEventListener("input", showFrame);
  slider.addEventListener("change", () => writeUrlParameter("time_s", String(timesS[slider.valueAsNumber])));
  showSelection();
}

/** Without `replay` there is no map, and the charts stand alone. */
export function mountStorm(main: HTMLElement, data: ReportData, replay: Replay | undefined): void {
  const definitions = [...listWaterCharts(data.timeline), ...listRadioCharts(data.timeline, replay)];
  const charts = definitions.map(([title, unit, series]) =>
    new TimeChart(title, unit).showSeries(data.timeline.time_s, series),
  );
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
