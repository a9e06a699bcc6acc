import type { Asset } from "../assets";
import { TimeChart } from "../charts";
import type { ReportData } from "../data";
import { type Child, createBadge, createDiv, createElement, createNote, createTable } from "../dom";
import { updateChildren } from "../dom_update";
import { formatLevel, formatM3, SECONDS_PER_HOUR } from "../format";
import { createModeBadge } from "../modes";
import { COLOURS } from "../palette";
import { listStorageRows } from "../permits";
import { SiteCharts } from "../site_charts";
import { createEventList } from "../site_events";
import { formatTime } from "../time";
import { describeInterval, getIntervalS, type Replay } from "./replay";

/** The list is longer where that is needed to reach back to the previous frame. */
const LISTED_EVENT_COUNT = 40;

/** The selected asset over the run: its spill, its level and positions, and its log up to the slider's time. */
export class AssetDetails {
  private readonly status = createElement("div", { id: "asset-status" });
  private readonly spillChart = new TimeChart("Spill", "mean spill, L/s");
  private readonly siteCharts = new SiteCharts();
  private readonly log = createDiv("site-log");
  readonly elements = [this.status, this.spillChart.element, this.siteCharts.element, this.log];

  constructor(
    private readonly replay: Replay,
    private readonly eventWindowS: ReportData["event_window_s"],
  ) {}

  showAsset({ node, site }: Asset): void {
    const { replay } = this;
    const spill = replay.spills.find((row) => row.node === node);
    this.spillChart.element.hidden = !spill;
    this.siteCharts.element.hidden = site === undefined;
    if (spill) {
      const series = {
        label: "spill",
        colour: COLOURS.red,
        isFilled: true,
        isMean: true,
        values: spill.flowsLps,
      };
      this.spillChart.showSeries(replay.timesS, [series]);
    }
    if (site !== undefined) {
      this.siteCharts.showSite(replay.network.sites[site], {
        timesS: replay.timesS,
        depthsMm: replay.getDepthsMm(node),
        positionPercents: replay.network.sites[site].actuators.map((_, actuator) =>
          replay.getSettingPercents(site, actuator),
        ),
      });
    }
  }

  showFrame(asset: Asset, frame: number): void {
    const timeS = this.replay.timesS[frame];
    const rows = [...this.listSiteRows(asset, frame), ...this.listSpillRows(asset, frame)];
    updateChildren(this.status, [createTable("figures", ["At", `${formatTime(timeS)} UTC`], rows)]);
    updateChildren(this.log, asset.site === undefined ? [] : this.createLog(asset.site, frame));
    this.spillChart.moveCursor(timeS);
    this.siteCharts.moveCursor(timeS);
  }

  private listSiteRows({ node, site }: Asset, frame: number): Child[][] {
    const { replay } = this;
    const level = ["Level", formatLevel(replay.getDepthsMm(node)[frame])];
    if (site === undefined) {
      return replay.network.nodes[node].discharge === "flood" ? [level] : [];
    }
    const mode = replay.getMode(site, frame);
    const permit = replay.permits?.getState(site, frame);
    const storage = replay.permits?.storage[site];
    return [
      ...(mode ? [["Mode", createModeBadge(replay.network.sites[site], mode)]] : []),
      level,
      ...replay.network.sites[site].actuators.map(({ name }, actuator) => [
        `Position of ${name}`,
        `${replay.getSettingPercents(site, actuator)[frame]}%`,
      ]),
      ...(permit ? [["Rain permit", createBadge(permit)]] : []),
      ...(storage ? listStorageRows(storage) : []),
    ];
  }

  /** The node's own spill, and those that its controller logs. */
  private listSpillRows({ node, site }: Asset, frame: number): Child[][] {
    const { network, selection, spills, timesS } = this.replay;
    const own = spills.find((spill) => spill.node === node);
    const ownRows = [
      ...(frame > 0
        ? [
            [
              `Spilled ${describeInterval(timesS, frame)}`,
              `${formatM3(1000 * (own?.flowsLps[frame] ?? 0) * getIntervalS(timesS, frame))} m³`,
            ],
          ]
        : []),
      ["Spill in the whole run", `${formatM3(own?.volumeMl ?? 0)} m³`],
    ];
    const loggedRows = spills
      .filter((spill) => spill !== own && site !== undefined && network.nodes[spill.node].logger === site)
      .map((spill) => [
        createDiv(
          "",
          "Spill in the whole run at ",
          selection.createLink(selection.assets.getNode(spill.node)),
        ),
        `${formatM3(spill.volumeMl)} m³`,
      ]);
    return own || network.nodes[node].discharge === "river" ? [...ownRows, ...loggedRows] : loggedRows;
  }

  private createLog(site: number, frame: number): HTMLElement[] {
    const { replay } = this;
    const timeS = replay.timesS[frame];
    const [fromS, toS] = this.eventWindowS;
    if (replay.getMode(site, frame) === undefined) {
      return [];
    }
    const previousTimeS = timeS - getIntervalS(replay.timesS, frame);
    const hours = Math.max(0, Math.floor(previousTimeS / SECONDS_PER_HOUR) - 12);
    const isWhole = fromS <= previousTimeS && timeS <= toS;
    const windowNote = createNote(
      isWhole
        ? ""
        : `This page holds the commands from ${formatTime(fromS)} to ${formatTime(toS)} UTC. ` +
            `For those of this time, run stormmesh report with --events-from-h ${hours}.`,
    );
    if (timeS < fromS || previousTimeS >= toS) {
      return [windowNote];
    }
    const events = replay.events[site].filter((event) => event.timeS <= timeS);
    const count = Math.max(LISTED_EVENT_COUNT, events.filter((event) => event.timeS > previousTimeS).length);
    const isKnown = replay.getMode(site, frame) !== "unknown";
    return [
      createElement("h4", {}, "Commands and events up to this time"),
      windowNote,
      createNote(isKnown ? "" : "The historian has no record of this time, so the list may be incomplete."),
      createEventList(
        events.slice(-count),
        replay.network.sites[site],
        isKnown ? `The site has logged none since ${formatTime(fromS)} UTC.` : "",
      ),
    ];
  }
}
