// The list beside the map: the whole city at the slider's time.
import type { Timeline } from "../data";
import { createDiv, createElement, createNote, createTable } from "../dom";
import { formatDuration, formatFlow, formatNumber, formatPercent } from "../format";
import { formatTime } from "../time";
import { OUTAGE_LABELS, type Replay } from "./replay";

const FULLEST_SITE_COUNT = 6;

/** The mean rate for each second since the previous frame. */
export function computeRates(timesS: number[], totals: number[]): number[] {
  return totals.map((_, frame) => {
    const end = Math.min(Math.max(frame, 1), totals.length - 1);
    return end === 0 ? 0 : (totals[end] - totals[end - 1]) / (timesS[end] - timesS[end - 1]);
  });
}

function createSpillTable(replay: Replay, frame: number): HTMLElement {
  const { selection, network } = replay;
  const rows = replay
    .listSpills(frame)
    .map(({ node, flowLps }) => [
      selection.createLink(selection.assets.getNode(node)),
      network.nodes[node].discharge === "river" ? "river" : "street",
      formatFlow(flowLps),
    ]);
  return rows.length > 0
    ? createTable("figures spilling", ["Spilling now", "To", "Flow"], rows)
    : createDiv("", createNote("Nothing is spilling at this time."));
}

function createOutageList(replay: Replay, frame: number): HTMLElement {
  const hasUnknownSites = replay.listSites("unknown", frame).length > 0;
  const entries = replay.outageModes.map((mode) => {
    const sites = replay.listSites(mode, frame);
    let count = formatNumber(sites.length);
    if (mode === "fallback" && hasUnknownSites) {
      count = sites.length > 0 ? `at least ${count}` : "unknown";
    }
    const label =
      mode === "unknown" ? "Sites whose log was not received" : `Sites ${OUTAGE_LABELS.get(mode)}`;
    return createDiv(
      "",
      createElement("h4", {}, `${label}: ${count}`),
      ...replay.selection.createSiteLinks(sites),
    );
  });
  return createDiv("outages", ...entries);
}

function createFullestSiteTable(replay: Replay, frame: number): HTMLElement {
  const { selection, network } = replay;
  const rows = network.sites
    .map(({ node, max_depth_mm }) => ({ node, fraction: replay.getDepthsMm(node)[frame] / max_depth_mm }))
    .sort((first, second) => second.fraction - first.fraction)
    .slice(0, FULLEST_SITE_COUNT)
    .map(({ node, fraction }) => [
      selection.createLink(selection.assets.getNode(node)),
      formatPercent(fraction),
    ]);
  return createTable("figures", ["Fullest sites", "Level of limit"], rows);
}

export function createOverview(timeline: Timeline, replay: Replay, frame: number): HTMLElement[] {
  const formatRate = (totals: number[]) => formatFlow(1000 * computeRates(timeline.time_s, totals)[frame]);
  const rows = [
    ["Rain", `${formatNumber(timeline.rain_mm_per_h[frame], 1)} mm/h`],
    ["To treatment", formatRate(timeline.treated_m3)],
    ["To the river", formatRate(timeline.river_spill_m3)],
    ["Stored", `${formatNumber(timeline.storage_m3[frame])} m³`],
  ];
  return [
    createTable("figures", ["The city at", `${formatTime(timeline.time_s[frame])} UTC`], rows),
    createSpillTable(replay, frame),
    createOutageList(replay, frame),
    createFullestSiteTable(replay, frame),
    createNote(
      `Flows are means over ${formatDuration(timeline.time_s[1] ?? 0)}. Select a site for its level, its commands and their reasons.`,
    ),
  ];
}
