// The recorded state of the city, frame by frame.
import { decodeColumn } from "../columns";
import type { Network, ReportCity, ReportData } from "../data";
import type { MapState } from "../map/painter";
import { isOrderInForce } from "../orders";
import type { Selection } from "../selection";
import { decodeSiteEvents, type SiteEvent } from "../site_events";

/** The modes that the map marks. Under policy `local` every site is in mode local, so that one is left out. */
const HIGHLIGHTED_MODES = ["fallback", "safety", "shadow", "down", "unknown"];

/** The modes in which a site is not known to be on the mesh, with their labels. */
export const OUTAGE_LABELS = new Map([
  ["down", "down"],
  ["fallback", "in fallback"],
  ["unknown", "unknown: log not received"],
]);

export interface Replay {
  network: Network;
  selection: Selection;
  timesS: number[];
  events: SiteEvent[][];
  /** The modes and orders that the map marks at some time in this run. */
  highlights: string[];
  /** The keys of `OUTAGE_LABELS` that this run can tell. */
  outageModes: string[];
  /** The nodes that spill or flood at some time, with the volume of the whole run. */
  spills: { node: number; flowsLps: Int32Array; volumeMl: number }[];
  getDepthsMm(node: number): Int32Array;
  getSettingPercents(site: number, actuator: number): Int32Array;
  /** Undefined under a policy without controllers. */
  getMode(site: number, frame: number): string | undefined;
  listSites(mode: string, frame: number): number[];
  /** Largest first. */
  listSpills(frame: number): { node: number; flowLps: number }[];
  getMapState(frame: number): MapState;
}

function splitRows(matrix: Int32Array, frameCount: number): Int32Array[] {
  return Array.from({ length: matrix.length / frameCount }, (_, row) =>
    matrix.subarray(row * frameCount, (row + 1) * frameCount),
  );
}

export async function decodeReplay(
  data: ReportData,
  { network, replay }: ReportCity,
  selection: Selection,
): Promise<Replay> {
  const timesS = data.timeline.time_s;
  const columns = [replay.depths_mm, replay.settings, replay.modes, replay.outflows.flows_lps];
  const [events, matrices] = await Promise.all([
    decodeSiteEvents(data.events, network.sites.length),
    Promise.all(columns.map(decodeColumn)),
  ]);
  const [depthsMm, settingRows, modes, flowsLps] = matrices.map((matrix) => splitRows(matrix, timesS.length));

  let actuatorCount = 0;
  const settings = network.sites.map(({ actuators }) => actuators.map(() => settingRows[actuatorCount++]));
  const spills = replay.outflows.nodes
    .map((node, row) => ({ node, flowsLps: flowsLps[row], volumeMl: replay.outflows.volumes_ml[row] }))
    .filter(({ node }) => ["river", "flood"].includes(network.nodes[node].discharge));
  const peakFlowLps = spills.reduce((peak, row) => Math.max(peak, ...row.flowsLps), 1);

  const hasMode = (mode: string) => matrices[2].includes(replay.mode_names.indexOf(mode));
  const getMode = (site: number, frame: number): string | undefined =>
    replay.mode_names[modes[site]?.[frame]];
  const listSpills = (frame: number) =>
    spills
      .map(({ node, flowsLps }) => ({ node, flowLps: flowsLps[frame] }))
      .filter(({ flowLps }) => flowLps > 0)
      .sort((first, second) => second.flowLps - first.flowLps);
  // Only the simulator, which also records the radio, sees which controllers are down.
  const isRecorded = (mode: string) =>
    modes.length > 0 &&
    (mode === "down" ? data.timeline.radio !== undefined : mode === "fallback" || hasMode(mode));

  return {
    network,
    selection,
    timesS,
    events,
    highlights: [
      ...HIGHLIGHTED_MODES.filter(hasMode),
      ...["override", "lockout"].filter((name) => data.orders.some(({ action }) => action === name)),
    ],
    outageModes: [...OUTAGE_LABELS.keys()].filter(isRecorded),
    spills,
    getDepthsMm: (node) => depthsMm[node],
    getSettingPercents: (site, actuator) =>
      settings[site][actuator].map((setting) => Math.round((100 * setting) / replay.full_setting)),
    getMode,
    listSites: (mode, frame) => {
      const code = replay.mode_names.indexOf(mode);
      const sites: number[] = [];
      modes.forEach((row, site) => row[frame] === code && sites.push(site));
      return sites;
    },
    listSpills,
    getMapState: (frame) => ({
      getDepthMm: (node) => depthsMm[node][frame],
      getSetting: (site, actuator) => settings[site][actuator][frame] / replay.full_setting,
      getHighlight: (site) => HIGHLIGHTED_MODES.find((mode) => mode === getMode(site, frame)),
      orders: data.orders.filter((order) => isOrderInForce(order, timesS[frame])),
      spills: listSpills(frame).map(({ node, flowLps }) => ({ node, size: flowLps / peakFlowLps })),
    }),
  };
}
