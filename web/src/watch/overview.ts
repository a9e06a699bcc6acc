// The whole city in the dashboard: the map's state and the tiles.
import type { LiveState, Network, Order, Site, SiteStatus } from "../data";
import { createBadge, createTile } from "../dom";
import {
  formatCount,
  formatDuration,
  formatIdentifier,
  formatLoggedVolume,
  formatM3,
  formatNumber,
} from "../format";
import type { MapState } from "../map/painter";
import { createModeBadge, resolveLiveMode, resolveSiteMode } from "../modes";
import { isOrderConfirmed, isOrderUnconfirmed } from "../orders";
import { COLOURS } from "../palette";

/** Most urgent first. */
export const SITE_HIGHLIGHTS = [
  "unreachable",
  "cut_off",
  "silent",
  "plc_failure",
  "high_level",
  "fallback",
  "shadow",
];
const UNREPORTED_MODES = ["down", "cut_off", "silent", "plc_failure", "retired", "unknown"];
const SPILL_SYMBOL_SIZE = 0.2;

export function formatAge({ time_s, stalled_s }: LiveState, timeS: number | undefined): string {
  return timeS === undefined ? "never" : `${formatDuration(Math.max(0, time_s + stalled_s - timeS))} ago`;
}

/** For a page that is out of date: nothing then shows that a status, an alarm or an order still holds. */
export function markStateOutOfDate(state: LiveState, disconnectedS: number): LiveState {
  return {
    ...state,
    stalled_s: state.stalled_s + disconnectedS * state.clock_speed,
    sites: state.sites.map((status) => ({ ...status, is_out_of_date: true })),
    alarms: state.alarms.map((alarm) => ({ ...alarm, is_current: false })),
    orders: state.orders.map((order) => ({ ...order, obstacle: "unreachable" })),
  };
}

/** The mode of a site's decisions does not apply if it takes none. */
function resolveStatusMode(site: Site, { mode, are_left_to_model }: SiteStatus): string {
  const actuators = site.actuators.map((actuator, index) => ({
    ...actuator,
    is_left_to_model: are_left_to_model?.[index],
  }));
  return resolveSiteMode({ ...site, actuators }, resolveLiveMode(mode));
}

export function createStatusBadge(site: Site, status: SiteStatus): HTMLElement {
  return status.mode === "unknown"
    ? createBadge("unknown")
    : createModeBadge(site, resolveStatusMode(site, status));
}

export function isReporting({ mode, is_out_of_date }: SiteStatus): boolean {
  return !UNREPORTED_MODES.includes(mode) && !is_out_of_date;
}

export function hasSuspectSensor({ alarms }: SiteStatus): boolean {
  return Boolean(alarms?.includes("suspect_sensor"));
}

/** Whether the site's spill totals and its events may be behind. */
export function isLogIncomplete(status: SiteStatus): boolean {
  return (
    !isReporting(status) ||
    status.catch_up !== undefined ||
    Boolean(status.alarms?.some((alarm) => alarm === "log_backlog" || alarm === "log_failure"))
  );
}

/** A spill's total in m³, as a lower bound if its log is behind or its meter has made an implausible step. */
export function formatSpillTotal({ sites }: LiveState, spill: LiveState["spills"][number]): string {
  if (spill.has_unknown_volume) {
    return formatLoggedVolume(spill.total_ml, true, spill.suspect_ml ?? 0);
  }
  return (isLogIncomplete(sites[spill.site]) ? "at least " : "") + formatM3(spill.total_ml);
}

export function listSitesWithUnknownOrders(network: Network, { sites }: LiveState): number[] {
  return sites.flatMap(({ catch_up }, site) =>
    (catch_up === "unknown" || catch_up === "reporting") && network.sites[site].actuators.length > 0
      ? [site]
      : [],
  );
}

export function isSpillingNow(
  { sites }: LiveState,
  { site, is_spilling }: LiveState["spills"][number],
): boolean {
  return is_spilling && isReporting(sites[site]);
}

/** Empty only if the node is known not to spill. */
export function createSpillingBadge(state: LiveState, spill: LiveState["spills"][number]): HTMLElement | "" {
  const status = state.sites[spill.site];
  if (isSpillingNow(state, spill)) {
    return createBadge("spill", "spilling");
  }
  const isUnknown =
    !isReporting(status) ||
    Boolean(status.alarms?.includes("meter_fault")) ||
    Boolean(state.unknown_outfalls?.includes(spill.node));
  return isUnknown ? createBadge("unknown") : "";
}

export function createMapState(network: Network, state: LiveState): MapState {
  // The last level and positions of a site that no longer reports are not drawn, since they may have changed.
  const statuses = state.sites.map((status) => (isReporting(status) ? status : undefined));
  const depthsMm = new Float32Array(network.nodes.length).fill(NaN);
  statuses.forEach((status, site) => {
    depthsMm[network.sites[site].node] = status && !hasSuspectSensor(status) ? (status.depth_mm ?? NaN) : NaN;
  });
  return {
    getDepthMm: (node) => depthsMm[node],
    getSetting: (site, actuator) => (statuses[site]?.position_percents?.[actuator] ?? NaN) / 100,
    getHighlight: (site) =>
      SITE_HIGHLIGHTS.find(
        (name) =>
          (state.sites[site] && resolveStatusMode(network.sites[site], state.sites[site]) === name) ||
          state.sites[site]?.alarms?.includes(name),
      ),
    orders: [
      ...state.orders.filter(isOrderConfirmed),
      ...state.orders.filter(isOrderUnconfirmed).map((order) => ({ ...order, action: "unconfirmed_order" })),
    ],
    spills: state.spills
      .filter((spill) => isSpillingNow(state, spill))
      .map(({ node }) => ({ node, size: SPILL_SYMBOL_SIZE })),
  };
}

function createSpillTile({ nodes }: Network, state: LiveState): HTMLElement {
  const summarise = (discharge: string) => {
    const spills = state.spills.filter(({ node }) => nodes[node].discharge === discharge);
    const unknownNodes = new Set(spills.filter((spill) => spill.has_unknown_volume).map(({ node }) => node));
    const unknownCount = nodes.filter(
      (node, index) =>
        node.discharge === discharge &&
        (node.logger === undefined
          ? unknownNodes.has(index) || !state.former_outfalls?.includes(index)
          : isLogIncomplete(state.sites[node.logger]) || unknownNodes.has(index)),
    ).length;
    const totalMl = spills.reduce((sum, { total_ml }) => sum + total_ml, 0);
    return {
      unknownCount,
      spillingCount: spills.filter((spill) => isSpillingNow(state, spill)).length,
      total: `${unknownCount > 0 ? "at least " : ""}${formatM3(totalMl)} m³`,
    };
  };
  const river = summarise("river");
  const streets = summarise("flood");
  const isAnyUnknown = river.unknownCount > 0 || Boolean(state.unknown_outfalls?.length);
  const details = [
    `${river.spillingCount} ${isAnyUnknown ? "known to be " : ""}spilling now`,
    ...(river.unknownCount > 0 ? [`${formatCount(river.unknownCount, "outfall")} unknown`] : []),
    `streets ${streets.total}${streets.spillingCount > 0 ? `, ${streets.spillingCount} flooding now` : ""}`,
  ];
  const colour = river.spillingCount > 0 ? COLOURS.red : COLOURS.grey;
  return createTile("logged river spill", river.total, details.join(" · "), colour);
}

function getTileColour(count: number, colour: string): string {
  return count > 0 ? colour : COLOURS.grey;
}

/** A crew may be at work under any lockout that is not known to have ended, so each kind has its own count. */
function createOrderTile(network: Network, state: LiveState): HTMLElement {
  const { orders } = state;
  const listLockouts = (candidates: Order[]) => candidates.filter(({ action }) => action === "lockout");
  const countAssets = (lockouts: Order[]) =>
    new Set(lockouts.map(({ site, actuator }) => `${site}/${actuator}`)).size;
  const confirmed = orders.filter(isOrderConfirmed);
  const unconfirmed = orders.filter(isOrderUnconfirmed);
  const unconfirmedLockoutCount = listLockouts(unconfirmed).length;
  const pendingCount = orders.filter((order) => order.state === "pending").length;
  const unknownSiteCount = listSitesWithUnknownOrders(network, state).length;
  const exceptions: [count: number, noun: string, predicate: string][] = [
    [unconfirmedLockoutCount, "lockout", "unconfirmed"],
    [unconfirmed.length - unconfirmedLockoutCount, "override", "unconfirmed"],
    [countAssets(listLockouts(confirmed).filter(({ obstacle }) => obstacle)), "latched pump", "NOT stopped"],
    [orders.filter((order) => order.is_resent).length, "lockout", "LOST and sent again"],
    [unknownSiteCount, "site", "unknown"],
  ];
  const isLowerBound = unconfirmed.length + unknownSiteCount > 0;
  const lockedCount = countAssets(listLockouts(confirmed).filter(({ obstacle }) => !obstacle));
  const details = [
    ...exceptions
      .filter(([count]) => count > 0)
      .map(([count, noun, predicate]) => `${formatCount(count, noun)} ${predicate}`),
    `${lockedCount} ${isLowerBound ? "known to be " : ""}locked out`,
    `${pendingCount} pending`,
  ];
  return createTile(
    "orders in force",
    (isLowerBound ? "at least " : "") + formatNumber(confirmed.length),
    details.join(" · "),
    exceptions.some(([count]) => count > 0)
      ? COLOURS.amber
      : getTileColour(confirmed.length + pendingCount, COLOURS.purple),
  );
}

export function createLiveTiles(network: Network, state: LiveState): HTMLElement[] {
  const { sites, alarms } = state;
  const countAlarms = (state: string) => alarms.filter((alarm) => alarm.state === state).length;
  const reportingCount = sites.filter(isReporting).length;
  const siteCount = sites.filter(({ mode }) => mode !== "retired").length;
  const modes = sites.map((status, site) =>
    status.is_out_of_date ? "unknown" : resolveStatusMode(network.sites[site], status),
  );
  const modeCounts = [...new Set(modes)]
    .sort()
    .map((name) => `${formatNumber(modes.filter((mode) => mode === name).length)} ${formatIdentifier(name)}`);
  return [
    createSpillTile(network, state),
    createTile(
      "active alarms",
      (modes.includes("unknown") ? "at least " : "") +
        formatNumber(countAlarms("unacknowledged") + countAlarms("acknowledged")),
      `${countAlarms("unacknowledged")} unacknowledged · ${countAlarms("returned")} returned · ${countAlarms("shelved")} shelved`,
      getTileColour(countAlarms("unacknowledged"), COLOURS.red),
    ),
    createTile(
      "sites reporting",
      `${formatNumber(reportingCount)} of ${formatNumber(siteCount)}`,
      modeCounts.join(" · "),
      getTileColour(siteCount - reportingCount, COLOURS.amber),
    ),
    createOrderTile(network, state),
  ];
}
