import { type Series, TimeChart } from "../charts";
import { createBadge, createDiv, createElement } from "../dom";
import { formatElapsed, formatNumber } from "../format";
import { COLOURS } from "../palette";
import { createEventTable, createSiteHeading } from "../site_events";
import type { Replay } from "./replay";

const MAX_LISTED_EVENT_COUNT = 40;
const ACTUATOR_COLOURS = [COLOURS.amber, COLOURS.green, COLOURS.purple, COLOURS.teal];

/** One site's level and settings over the run, and its log up to the slider's time. */
export class SitePanel {
  readonly element: HTMLElement;
  private readonly status = createElement("p", { id: "site-status" });
  private readonly log = createDiv("site-log");
  private readonly charts: TimeChart[];
  private listedEventCount?: number;

  constructor(
    private readonly replay: Replay,
    private readonly siteIndex: number,
  ) {
    const site = replay.network.sites[siteIndex];
    const levels: Series[] = [
      {
        label: "level",
        colour: COLOURS.blue,
        isFilled: true,
        values: Array.from(replay.getDepthsMm(siteIndex), (depthMm) => depthMm / 1000),
      },
      {
        label: "limit",
        colour: COLOURS.red,
        isDashed: true,
        values: replay.timesS.map(() => site.max_depth_mm / 1000),
      },
    ];
    const settings = site.actuators.map(({ name }, actuator) => ({
      label: name,
      colour: ACTUATOR_COLOURS[actuator % ACTUATOR_COLOURS.length],
      values: replay.getSettings(siteIndex, actuator).map((setting) => Math.round(100 * setting)),
    }));
    this.charts = [new TimeChart(replay.timesS, levels, "m")];
    if (settings.length > 0) {
      this.charts.push(new TimeChart(replay.timesS, settings, "setting, %"));
    }
    this.element = createDiv(
      "site",
      ...createSiteHeading(replay.network, site),
      this.status,
      ...this.charts.map((chart) => chart.element),
      this.log,
    );
  }

  showFrame(frame: number): void {
    const { replay, siteIndex } = this;
    const timeS = replay.timesS[frame];
    const mode = replay.getMode(siteIndex, frame);
    const level = formatNumber(replay.getDepthsMm(siteIndex)[frame] / 1000, 2);
    this.status.replaceChildren(
      `Level ${level} m at ${formatElapsed(timeS)} `,
      mode ? createBadge(mode) : "",
    );
    this.charts.forEach((chart) => chart.moveCursor(timeS));

    const events = replay.events[siteIndex].filter((event) => event.timeS <= timeS);
    if (events.length !== this.listedEventCount) {
      this.listedEventCount = events.length;
      this.log.replaceChildren(
        createEventTable(events.slice(-MAX_LISTED_EVENT_COUNT), replay.network.sites[siteIndex]),
      );
    }
  }

  destroy(): void {
    this.charts.forEach((chart) => chart.destroy());
  }
}
