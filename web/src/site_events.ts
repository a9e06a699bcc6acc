// A site's commands with their reasons, and its modes, alarms, orders and restarts.
import { decodeColumn } from "./columns";
import type { EventColumns, Site } from "./data";
import { createBadge, createDiv, createElement, createNote } from "./dom";
import { formatFlow, formatIdentifier, formatLevel } from "./format";
import { formatTime } from "./time";

interface CommandBasis {
  depthMm: number;
  ownPressurePercent: number;
  downstreamPressurePercent: number;
  allocationLps: number;
}

export interface SiteEvent {
  timeS: number;
  kind: string;
  detail: string;
  actuator: number;
  value: number;
  basis?: CommandBasis;
}

/** Returns the events of each site, oldest first. */
export async function decodeSiteEvents(columns: EventColumns, siteCount: number): Promise<SiteEvent[][]> {
  const [
    sites,
    timesS,
    types,
    actuators,
    values,
    depthsMm,
    ownPressures,
    downstreamPressures,
    allocationsMlps,
  ] = await Promise.all(
    [
      columns.site,
      columns.time_s,
      columns.type,
      columns.actuator,
      columns.value,
      columns.depth_mm,
      columns.own_pressure,
      columns.downstream_pressure,
      columns.allocation_mlps,
    ].map(decodeColumn),
  );
  const getBasis = (index: number) => ({
    depthMm: depthsMm[index],
    ownPressurePercent: ownPressures[index],
    downstreamPressurePercent: downstreamPressures[index],
    allocationLps: allocationsMlps[index] / 1000,
  });
  const events = Array.from({ length: siteCount }, (): SiteEvent[] => []);
  sites.forEach((site, index) => {
    const { kind, detail } = columns.types[types[index]];
    events[site].push({
      timeS: columns.origin_s + timesS[index],
      kind,
      detail,
      actuator: actuators[index],
      value: values[index],
      basis: depthsMm[index] < 0 ? undefined : getBasis(index),
    });
  });
  return events;
}

function describeCommand(event: SiteEvent, site: Site): string {
  const actuator = site.actuators[event.actuator];
  const isSwitch = actuator.is_pump && event.value % 100 === 0;
  return `${actuator.name} ${isSwitch ? (event.value > 0 ? "start" : "stop") : `to ${event.value}%`}`;
}

/** The level, pressures and grant that the controller logged with the command. */
function explainCommand({ detail: reason, actuator, value, basis }: SiteEvent, site: Site): string {
  if (!basis) {
    return "The record holds no level, pressure or grant.";
  }
  const level = `Level ${formatLevel(basis.depthMm)}, limit ${formatLevel(site.max_depth_mm)}.`;
  const flow = formatFlow(basis.allocationLps);
  switch (reason) {
    case "mesh": {
      const { ownPressurePercent: own, downstreamPressurePercent: downstream } = basis;
      const relation = own > downstream ? "above" : own < downstream ? "below" : "equal to";
      const effect = own < downstream ? "holding back" : "releasing";
      return `${level} Pressure here ${own}%, ${relation} the ${downstream}% downstream, which favours ${effect}. Grant ${flow}.`;
    }
    case "local":
      return `${level} The local rule uses no pressure from downstream, and allows ${flow}.`;
    case "safety":
      return site.actuators[actuator].is_pump && value === 0
        ? `${level} Pump protection ranks above pressure and the grant of ${flow}.`
        : `${level} Keeping the level and the equipment safe ranks above pressure and the grant of ${flow}.`;
    default:
      return `${level} An operator's order ranks above pressure and the grant.`;
  }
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
      return [`${actuatorName}: order sent to the hardware`, event.detail];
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
export function createEventList(events: SiteEvent[], site: Site): HTMLElement {
  const items = events.map((event) => {
    const [description, state] = describeEvent(event, site);
    return createElement(
      "li",
      {},
      createElement("time", {}, `${formatTime(event.timeS)} UTC`),
      state === undefined ? "" : createBadge(state),
      createDiv("event", description),
      ["command", "shadow"].includes(event.kind) ? createNote(explainCommand(event, site)) : "",
    );
  });
  return items.length > 0
    ? createElement("ol", { class: "events" }, ...items.reverse())
    : createNote("No record has reached the historian.");
}
