// The recorded state of the city, frame by frame.
import { decodeColumn } from "../columns";
import type { Network, ReportCity, ReportData } from "../data";
import type { MapState } from "../map/painter";
import { decodeSiteEvents, type SiteEvent } from "../site_events";

/** The modes that the map marks. Under policy `local` every site is in mode local, so that one is left out. */
const HIGHLIGHTED_MODES = ["fallback", "safety", "override", "lockout", "shadow", "down"];

export interface Replay {
  network: Network;
  timesS: number[];
  events: SiteEvent[][];
  /** The modes that the map marks at some time in this run. */
  highlights: string[];
  getDepthsMm(site: number): Int32Array;
  /** From 0 to 1. */
  getSettings(site: number, actuator: number): Float32Array;
  getMode(site: number, frame: number): string | undefined;
  getMapState(frame: number): MapState;
}

function splitRows(matrix: Int32Array, frameCount: number): Int32Array[] {
  return Array.from({ length: matrix.length / frameCount }, (_, row) =>
    matrix.subarray(row * frameCount, (row + 1) * frameCount),
  );
}

export async function decodeReplay(data: ReportData, { network, replay }: ReportCity): Promise<Replay> {
  const timesS = data.timeline.time_s;
  const columns = [replay.depths_mm, replay.settings, replay.is_down, replay.outflows.flows_lps];
  const [events, matrices] = await Promise.all([
    decodeSiteEvents(data.events, network.sites.length),
    Promise.all(columns.map(decodeColumn)),
  ]);
  const [depthsMm, settingRows, downFlags, flowsLps] = matrices.map((matrix) =>
    splitRows(matrix, timesS.length),
  );

  let actuatorCount = 0;
  const settings = network.sites.map(({ actuators }) => actuators.map(() => settingRows[actuatorCount++]));
  const modeChanges = events.map((siteEvents) => siteEvents.filter(({ kind }) => kind === "mode"));
  const spillRows = replay.outflows.nodes
    .map((node, row) => ({ node, flowsLps: flowsLps[row] }))
    .filter(({ node }) => ["river", "flood"].includes(network.nodes[node].discharge));
  const peakFlowLps = spillRows.reduce((peak, row) => Math.max(peak, ...row.flowsLps), 1);

  const getMode = (site: number, frame: number) =>
    downFlags[site]?.[frame]
      ? "down"
      : modeChanges[site].findLast(({ timeS }) => timeS <= timesS[frame])?.detail;

  return {
    network,
    timesS,
    events,
    highlights: HIGHLIGHTED_MODES.filter((mode) =>
      mode === "down"
        ? downFlags.some((row) => row.includes(1))
        : data.events.types.some(({ kind, detail }) => kind === "mode" && detail === mode),
    ),
    getDepthsMm: (site) => depthsMm[network.sites[site].node],
    getSettings: (site, actuator) =>
      Float32Array.from(settings[site][actuator], (setting) => setting / replay.full_setting),
    getMode,
    getMapState: (frame) => ({
      getDepthMm: (node) => depthsMm[node][frame],
      getSetting: (site, actuator) => settings[site][actuator][frame] / replay.full_setting,
      getHighlight: (site) => {
        const mode = getMode(site, frame);
        return mode !== undefined && HIGHLIGHTED_MODES.includes(mode) ? mode : undefined;
      },
      spills: spillRows
        .filter((row) => row.flowsLps[frame] > 0)
        .map((row) => ({ node: row.node, size: row.flowsLps[frame] / peakFlowLps })),
    }),
  };
}
