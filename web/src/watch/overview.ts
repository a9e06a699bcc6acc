// The whole city in the dashboard: the map's state, the tiles and the list of spills.
import type { LiveState, Network, SiteStatus } from "../data";
import { createBadge, createNote, createTable, createTile } from "../dom";
import { formatCount, formatDuration, formatIdentifier, formatM3, formatNumber } from "../format";
import type { MapState } from "../map/painter";
import { isOrderInForce } from "../orders";
import { COLOURS } from "../palette";
import type { Selection } from "../selection";

/** Most urgent first. */
export const SITE_HIGHLIGHTS = ["down", "cut_off", "silent", "high_level", "fallback", "shadow"];
const UNREPORTED_MODES = ["down", "cut_off", "silent", "unknown"];
const SPILL_SYMBOL_SIZE = 0.2;

export function formatAge(state: LiveState, timeS: number | undefined): string {
  return timeS === undefined ? "never" : `${formatDuration(Math.max(0, state.time_s - timeS))} ago`;
}

export function isReporting({ mode }: SiteStatus): boolean {
  return !UNREPORTED_MODES.includes(mode);
}

export function createMapState(network: Network, state: LiveState): MapState {
  // The last level and positions of a site that no longer reports are not drawn, since they may have changed.
  const statuses = state.sites.map((status) => (isReporting(status) ? status : undefined));
  const depthsMm = new Float32Array(network.nodes.length).fill(NaN);
  statuses.forEach((status, site) => (depthsMm[network.sites[site].node] = status?.depth_mm ?? NaN));
  return {
    getDepthMm: (node) => depthsMm[node],
    getSetting: (site, actuator) => (statuses[site]?.position_percents?.[actuator] ?? NaN) / 100,
    getHighlight: (site) =>
      SITE_HIGHLIGHTS.find(
        (name) => state.sites[site]?.mode === name || state.sites[site]?.alarms?.includes(name),
      ),
    orders: state.orders.filter((order) => isOrderInForce(order)),
    spills: state.spills
      .filter(({ is_spilling }) => is_spilling)
      .map(({ node }) => ({ node, size: SPILL_SYMBOL_SIZE })),
  };
}

export function createLiveTiles(
  network: Network,
  { sites, spills, orders, alarms }: LiveState,
): HTMLElement[] {
  const sumSpillsMl = (discharge: string) =>
    spills.reduce(
      (sum, { node, total_ml }) => sum + (network.nodes[node].discharge === discharge ? total_ml : 0),
      0,
    );
  const spillingCount = spills.filter(({ is_spilling }) => is_spilling).length;
  const unknownOutfallCount = network.nodes.filter(
    ({ discharge, logger }) =>
      discharge === "river" && logger !== undefined && sites[logger] && !isReporting(sites[logger]),
  ).length;
  const unknownOutfalls =
    unknownOutfallCount > 0 ? ` · ${formatCount(unknownOutfallCount, "outfall")} unknown` : "";
  const countAlarms = (state: string) => alarms.filter((alarm) => alarm.state === state).length;
  const reportingCount = sites.filter(isReporting).length;
  const modeCounts = [...new Set(sites.map(({ mode }) => mode))]
    .sort()
    .map(
      (name) => `${formatNumber(sites.filter(({ mode }) => mode === name).length)} ${formatIdentifier(name)}`,
    );
  const inForce = orders.filter((order) => isOrderInForce(order));
  const pendingCount = orders.filter(({ state }) => state === "pending").length;
  const getColour = (count: number, colour: string) => (count > 0 ? colour : COLOURS.grey);
  return [
    createTile(
      "logged river spill",
      `${unknownOutfalls ? "≥ " : ""}${formatM3(sumSpillsMl("river"))} m³`,
      `${spillingCount} spilling now${unknownOutfalls} · streets ${formatM3(sumSpillsMl("flood"))} m³`,
      getColour(spillingCount, COLOURS.red),
    ),
    createTile(
      "active alarms",
      formatNumber(countAlarms("unacknowledged") + countAlarms("acknowledged")),
      `${countAlarms("unacknowledged")} unacknowledged · ${countAlarms("shelved")} shelved`,
      getColour(countAlarms("unacknowledged"), COLOURS.red),
    ),
    createTile(
      "sites reporting",
      `${formatNumber(reportingCount)} of ${formatNumber(sites.length)}`,
      modeCounts.join(" · "),
      getColour(sites.length - reportingCount, COLOURS.amber),
    ),
    createTile(
      "orders in force",
      formatNumber(inForce.length),
      `${inForce.filter(({ action }) => action === "lockout").length} locked out · ${pendingCount} pending`,
      getColour(inForce.length + pendingCount, COLOURS.purple),
    ),
  ];
}

export function createSpillTable(selection: Selection, state: LiveState): HTMLElement {
  const { assets } = selection;
  const rows = state.spills.map(({ site, node, total_ml, is_spilling }) => [
    selection.createLink(assets.getNode(node)),
    is_spilling ? createBadge("spill", "spilling") : "",
    assets.network.nodes[node].discharge === "river" ? "river" : "street",
    formatM3(total_ml),
    selection.createLink(assets.getSite(site)),
    formatAge(state, state.sites[site].heard_s),
  ]);
  return rows.length > 0
    ? createTable("figures", ["Node", "", "To", "m³", "Site", "Last heard"], rows)
    : createNote("None has reached the historian.");
}
