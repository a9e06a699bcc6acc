// The whole city in the dashboard: the map's state, the tiles, and the lists of alarms and spills.
import type { LiveState, Network } from "../data";
import { createBadge, createLinkButton, createNote, createTable, createTile } from "../dom";
import { formatM3, formatNumber } from "../format";
import type { MapState } from "../map/painter";
import { COLOURS } from "../palette";
import { formatAge } from "./site_panel";

/** Most urgent first. */
export const LIVE_HIGHLIGHTS = ["silent", "lockout", "override", "high_level", "fallback", "shadow"];
const ALARMS_BY_URGENCY = [
  "spill",
  "hardware_trip",
  "high_level",
  "silent",
  "stuck_actuator",
  "suspect_sensor",
  "log_failure",
  "log_backlog",
  "clock_jump",
];
const MAX_LISTED_ALARM_COUNT = 200;
const SPILL_SYMBOL_SIZE = 0.2;

export function createMapState(network: Network, state: LiveState): MapState {
  const depthsMm = new Float32Array(network.nodes.length).fill(NaN);
  state.sites.forEach((status, site) => {
    // A silent site's last level is too old to colour a pipe.
    depthsMm[network.sites[site].node] = status.alarms?.includes("silent") ? NaN : (status.depth_mm ?? NaN);
  });
  return {
    getDepthMm: (node) => depthsMm[node],
    getSetting: (site, actuator) => (state.sites[site]?.position_percents?.[actuator] ?? NaN) / 100,
    getHighlight: (site) =>
      LIVE_HIGHLIGHTS.find(
        (name) => state.sites[site]?.mode === name || state.sites[site]?.alarms?.includes(name),
      ),
    spills: state.spills
      .filter(({ site }) => state.sites[site].alarms?.includes("spill"))
      .map(({ node }) => ({ node, size: SPILL_SYMBOL_SIZE })),
  };
}

export function createLiveTiles(network: Network, { sites, spills, orders }: LiveState): HTMLElement[] {
  const sumSpillsMl = (discharge: string) =>
    spills.reduce(
      (sum, { node, total_ml }) => sum + (network.nodes[node].discharge === discharge ? total_ml : 0),
      0,
    );
  const countAlarms = (alarm: string) => sites.filter(({ alarms }) => alarms?.includes(alarm)).length;
  const countMode = (name: string) => sites.filter(({ mode }) => mode === name).length;
  const otherModes = [...new Set(sites.map(({ mode }) => mode))].filter((mode) => mode !== "mesh").sort();
  const alarmedCount = sites.filter(({ alarms }) => alarms).length;
  const pendingCount = orders.filter(({ state }) => state === "pending").length;
  const getColour = (count: number, colour: string) => (count > 0 ? colour : COLOURS.grey);
  return [
    createTile(
      "logged river spill",
      `${formatM3(sumSpillsMl("river"))} m³`,
      `${countAlarms("spill")} sites spilling · streets ${formatM3(sumSpillsMl("flood"))} m³`,
      getColour(countAlarms("spill"), COLOURS.red),
    ),
    createTile(
      "sites with alarms",
      formatNumber(alarmedCount),
      `${countAlarms("high_level")} high level · ${countAlarms("silent")} silent`,
      getColour(alarmedCount, COLOURS.amber),
    ),
    createTile(
      "sites on the mesh",
      `${formatNumber(countMode("mesh"))} of ${formatNumber(sites.length)}`,
      otherModes.map((mode) => `${formatNumber(countMode(mode))} ${mode}`).join(" · "),
      COLOURS.blue,
    ),
    createTile(
      "pending orders",
      formatNumber(pendingCount),
      `${orders.length} sent in all`,
      getColour(pendingCount, COLOURS.amber),
    ),
  ];
}

export function createAlarmList(
  network: Network,
  state: LiveState,
  focusSite: (site: number) => void,
): HTMLElement[] {
  const alarms = state.sites
    .flatMap((status, site) =>
      (status.alarms ?? []).map((alarm) => ({ alarm, site, heardS: status.heard_s })),
    )
    .sort(
      (first, second) => ALARMS_BY_URGENCY.indexOf(first.alarm) - ALARMS_BY_URGENCY.indexOf(second.alarm),
    );
  if (alarms.length === 0) {
    return [createNote("No alarms.")];
  }
  const rows = alarms
    .slice(0, MAX_LISTED_ALARM_COUNT)
    .map(({ alarm, site, heardS }) => [
      createLinkButton(network.nodes[network.sites[site].node].name, () => focusSite(site)),
      createBadge(alarm),
      formatAge(state, heardS),
    ]);
  const table = createTable("alarms", ["Site", "Alarm", "Last heard"], rows);
  return rows.length < alarms.length
    ? [createNote(`The ${rows.length} most urgent of ${formatNumber(alarms.length)}.`), table]
    : [table];
}

export function createSpillList(network: Network, state: LiveState): HTMLElement {
  const rows = [...state.spills]
    .sort((first, second) => second.total_ml - first.total_ml)
    .map(({ site, node, total_ml }) => [
      network.nodes[node].name,
      network.nodes[node].discharge === "river" ? "river" : "street",
      formatM3(total_ml),
      formatAge(state, state.sites[site].heard_s),
    ]);
  return rows.length > 0
    ? createTable("figures", ["Node", "To", "m³", "Logger last heard"], rows)
    : createNote("None has reached the historian.");
}
