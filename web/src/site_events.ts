// A site's commands with their reasons, and its modes, alarms, orders and restarts.
import { decodeColumn } from "./columns";
import type { EventColumns, Network, Order, Site } from "./data";
import { type Child, createBadge, createElement, createNote, createTable } from "./dom";
import { formatElapsed, formatIdentifier, formatNumber, formatPercent } from "./format";

export interface SiteEvent {
  timeS: number;
  kind: string;
  detail: string;
  actuator: number;
  value: number;
}

const REASON_EXPLANATIONS = new Map(
  Object.entries({
    mesh: "Pressure and a grant from downstream",
    local: "The site's own level and its standing share",
    safety: "A safety limit: the flood level or equipment protection",
    override: "An operator's order",
  }),
);

/** Returns the events of each site, oldest first. */
export async function decodeSiteEvents(columns: EventColumns, siteCount: number): Promise<SiteEvent[][]> {
  const encoded = [columns.site, columns.time_s, columns.type, columns.actuator, columns.value];
  const [sites, timesS, types, actuators, values] = await Promise.all(encoded.map(decodeColumn));
  const events = Array.from({ length: siteCount }, (): SiteEvent[] => []);
  sites.forEach((site, index) => {
    const { kind, detail } = columns.types[types[index]];
    events[site].push({
      timeS: timesS[index],
      kind,
      detail,
      actuator: actuators[index],
      value: values[index],
    });
  });
  return events;
}

function describeCommand(event: SiteEvent, site: Site): string {
  const actuator = site.actuators[event.actuator];
  const isSwitch = actuator.is_pump && event.value % 100 === 0;
  return `${actuator.name} ${isSwitch ? (event.value > 0 ? "start" : "stop") : `to ${event.value}%`}`;
}

function describeEvent(event: SiteEvent, site: Site): [description: string, state?: string] {
  const actuatorName = site.actuators[event.actuator]?.name;
  switch (event.kind) {
    case "command":
      return [describeCommand(event, site), event.detail];
    case "shadow":
      return [`${describeCommand(event, site)} (shadow, not sent)`, event.detail];
    case "outcome":
      return [`${actuatorName}: command not applied`];
    case "order":
      return [`${actuatorName}: order received`, event.detail];
    case "latch":
      return [`${actuatorName}: order applied`, event.detail];
    case "mode":
      return ["Mode changed", event.detail];
    case "alarm":
      return [event.value ? "Alarm raised" : "Alarm cleared", event.detail];
    case "boot":
      return ["Controller started"];
    default:
      return [`Log ${event.kind}: ${formatIdentifier(event.detail)}`];
  }
}

/** Lists `events` newest first. */
export function createEventTable(events: SiteEvent[], site: Site): HTMLElement {
  const rows = events.map((event): Child[] => {
    const [description, state] = describeEvent(event, site);
    const badge = state === undefined ? createElement("span") : createBadge(state);
    if (event.kind === "command") {
      badge.title = REASON_EXPLANATIONS.get(event.detail) ?? "";
    }
    return [formatElapsed(event.timeS), description, badge];
  });
  return rows.length > 0
    ? createTable("events", ["Time", "Event", "Reason"], rows.reverse())
    : createNote("No records.");
}

export function createSiteHeading(network: Network, site: Site): HTMLElement[] {
  const roles = site.actuators.map(({ name, is_pump }) => `${is_pump ? "pump" : "gate"} ${name}`);
  const limit = `limit ${formatNumber(site.max_depth_mm / 1000, 2)} m`;
  const facts = [roles.join(", ") || "sensor only", limit, ...(site.is_gateway ? ["gateway"] : [])];
  return [
    createElement("h3", { id: "site-name" }, network.nodes[site.node].name),
    createNote(facts.join(" · ")),
  ];
}

/** Lists `orders` newest first. */
export function createOrderTable(orders: Order[], network: Network): HTMLElement {
  const rows = orders.map((order) => [
    formatElapsed(order.submitted_s),
    network.sites[order.site].actuators[order.actuator].name,
    order.action === "override"
      ? `override to ${formatPercent(order.setting)} until ${formatElapsed(order.expires_s)}`
      : order.action,
    order.author,
    createBadge(order.state),
  ]);
  return rows.length > 0
    ? createTable("orders", ["Sent", "Asset", "Order", "By", "State"], rows.reverse())
    : createNote("No orders.");
}
