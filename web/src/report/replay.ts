// The recorded state of the city, frame by frame.
import { decodeColumn } from "../columns";
import type { Network, ReportCity, ReportData } from "../data";
import { formatDuration } from "../format";
import type { MapState } from "../map/painter";
import { resolveSiteMode } from "../modes";
import { isOrderInForce } from "../orders";
import { REVOKED_STATES } from "../permits";
import type { Selection } from "../selection";
import { decodeSiteEvents, type SiteEvent } from "../site_events";
import { decodePermitHistory, type PermitHistory } from "./permit_history";

/** The modes that the map marks. Under policy `local` every site is in mode local, so that one is left out. */
const HIGHLIGHTED_MODES = ["fallback", "safety", "shadow", "down", "plc_failure", "unknown"];

/** The modes in which a site is not known to be on the mesh, with their labels. */
export const OUTAGE_LABELS = new Map([
  ["down", "down"],
  ["plc_failure", "without a PLC"],
  ["fallback", "in fallback"],
  ["unknown", "unknown: no record"],
]);

export interface NodeSpill {
  node: number;
  /** The mean over the interval before each frame. */
  flowsLps: number[];
  /** Of the whole run. */
  volumeMl: number;
}

export interface Replay {
  network: Network;
  selection: Selection;
  timesS: number[];
  events: SiteEvent[][];
  permits?: PermitHistory;
  /** The modes and orders that the map marks at some time in this run. */
  highlights: string[];
  /** The keys of `OUTAGE_LABELS` that occur in this run. */
  outageModes: string[];
  /** The nodes that spill or flood at some time. */
  spills: NodeSpill[];
  getDepthsMm(node: number): Int32Array;
  getSettingPercents(site: number, actuator: number): Int32Array;
  /** Exact, and not counted from the frames. */
  getModeDurationS(site: number, mode: string): number;
  /** Undefined under a policy without controllers. */
  getMode(site: number, frame: number): string | undefined;
  /** `mode` is a key of `OUTAGE_LABELS`. */
  listSites(mode: string, frame: number): number[];
  /** Largest first. */
  listSpills(frame: number): { node: number; flowLps: number }[];
  getMapState(frame: number): MapState;
}

/** The mean rate for each second since the previous frame; NaN for the first. */
export function computeRates(timesS: number[], totals: number[]): number[] {
  return totals.map((total, frame) => (total - totals[frame - 1]) / (timesS[frame] - timesS[frame - 1]));
}

/** The time since the previous frame, which the flows of `frame` are means over. */
export function getIntervalS(timesS: number[], frame: number): number {
  return frame === 0 ? 0 : timesS[frame] - timesS[frame - 1];
}

export function describeInterval(timesS: number[], frame: number): string {
  return `in the ${formatDuration(getIntervalS(timesS, frame))} before`;
}

function splitRows(matrix: Int32Array, rowLength: number): Int32Array[] {
  return Array.from({ length: matrix.length / rowLength }, (_, row) =>
    matrix.subarray(row * rowLength, (row + 1) * rowLength),
  );
}

export async function decodeReplay(
  data: ReportData,
  { network, replay }: ReportCity,
  selection: Selection,
): Promise<Replay> {
  const timesS = data.timeline.time_s;
  const columns = [replay.depths_mm, replay.settings, replay.modes, replay.outflows.flows_mlps];
  const [events, matrices, modeDurations, permits] = await Promise.all([
    decodeSiteEvents(data.events, network.sites.length),
    Promise.all(columns.map(decodeColumn)),
    decodeColumn(replay.mode_durations_s),
    data.permits && decodePermitHistory(data.permits, network, timesS.length),
  ]);
  const [depthsMm, settingRows, modes, flowsMlps] = matrices.map((matrix) =>
    splitRows(matrix, timesS.length),
  );

  let actuatorCount = 0;
  const settings = network.sites.map(({ actuators }) => actuators.map(() => settingRows[actuatorCount++]));
  const spills = replay.outflows.nodes
    .map((node, row) => ({
      node,
      flowsLps: Array.from(flowsMlps[row], (flowMlps) => flowMlps / 1000),
      volumeMl: replay.outflows.volumes_ml[row],
    }))
    .filter(({ node }) => ["river", "flood"].includes(network.nodes[node].discharge));
  const peakFlowLps = spills.reduce((peak, row) => Math.max(peak, ...row.flowsLps), 1);

  const modeDurationsS = splitRows(modeDurations, replay.mode_names.length);
  const modeNames = network.sites.map((site) => replay.mode_names.map((name) => resolveSiteMode(site, name)));
  const getMode = (site: number, frame: number): string | undefined => modeNames[site][modes[site]?.[frame]];
  const getModeDurationS = (site: number, mode: string) =>
    modeDurationsS[site]?.reduce(
      (sum, durationS, code) => sum + (modeNames[site][code] === mode ? durationS : 0),
      0,
    ) ?? 0;
  const hasMode = (mode: string) => network.sites.some((_, site) => getModeDurationS(site, mode) > 0);
  // The charts ask for every frame, so this is one pass over the matrix, and not one for each frame.
  const outageModes = [...OUTAGE_LABELS.keys()].filter(hasMode);
  const outageSites = new Map(outageModes.map((mode) => [mode, timesS.map((): number[] => [])]));
  modes.forEach((row, site) => {
    const sitesByCode = modeNames[site].map((mode) => outageSites.get(mode));
    row.forEach((code, frame) => sitesByCode[code]?.[frame].push(site));
  });
  const listSpills = (frame: number) =>
    spills
      .map(({ node, flowsLps }) => ({ node, flowLps: flowsLps[frame] }))
      .filter(({ flowLps }) => flowLps > 0)
      .sort((first, second) => second.flowLps - first.flowLps);

  return {
    network,
    selection,
    timesS,
    events,
    permits,
    highlights: [
      ...HIGHLIGHTED_MODES.filter(hasMode),
      ...REVOKED_STATES.filter((state) =>
        network.sites.some((_, site) => permits?.getDurationS(site, [state])),
      ),
      ...["override", "lockout"].filter((name) => data.orders.some(({ action }) => action === name)),
    ],
    outageModes,
    spills,
    getDepthsMm: (node) => depthsMm[node],
    getSettingPercents: (site, actuator) =>
      settings[site][actuator].map((setting) => Math.round((100 * setting) / replay.full_setting)),
    getMode,
    getModeDurationS,
    listSites: (mode, frame) => outageSites.get(mode)?.[frame] ?? [],
    listSpills,
    getMapState: (frame) => ({
      getDepthMm: (node) => depthsMm[node][frame],
      getSetting: (site, actuator) => settings[site][actuator][frame] / replay.full_setting,
      getHighlight: (site) =>
        HIGHLIGHTED_MODES.find((mode) => mode === getMode(site, frame)) ??
        REVOKED_STATES.find((state) => state === permits?.getState(site, frame)),
      orders: data.orders.filter((order) => isOrderInForce(order, timesS[frame])),
      spills: listSpills(frame).map(({ node, flowLps }) => ({ node, size: flowLps / peakFlowLps })),
    }),
  };
}
