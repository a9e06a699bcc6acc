// A site's commands with their reasons, and its modes, permits, alarms, orders and restarts.
import { decodeColumn } from "./columns";
import type { EventColumns, Site } from "./data";
import { createBadge, createDiv, createElement, createNote } from "./dom";
import { formatFlow, formatIdentifier, formatLevel } from "./format";
import { createModeBadge } from "./modes";
import { explainPermit } from "./permits";
import { formatTime } from "./time";

/** By `MoveCause` in src/core/protocol/command_basis.h. */
const CAUSES = [
  "The version that wrote this record logged no cause.",
  "Taking over: the authority that the label names keeps the last setting, or the position that the hardware had reached.",
  "Flood level: the water has reached its limit, which ranks above control and overrides.",
  "Equipment protection: dry running, the limits on starts and run times, or wear.",
  "An operator's order.",
  "Passing more water: the level is at the highest that the site holds, or its rise or the inflow is forecast to take it there.",
  "Keeping the release within the allowed flow.",
  "Reducing the release to the flow that the site plans for its level, its inflow and the pressure downstream.",
  "Raising the release to the flow that the site plans for its level, its inflow and the pressure downstream.",
  "Following the local rule's flow, with no data from downstream.",
  "Keeping free volume for a cloudburst.",
  "Returning to rest: nothing needs to be held back.",
  "The pump's usual cycle between its start and stop levels.",
  "The override is suspended since the level reached its limit. It resumes once the level has fallen and the drive has rested.",
  "Passing more water: the level is at a crest or a backwater limit below the site's limit, or is forecast to reach it.",
  "Keeping free volume for the start of a pump upstream.",
  "Storing: at this pressure downstream, the site plans to release less than flows in.",
  "Draining: at this pressure downstream, the site plans to release more than flows in.",
  "Handing over without a rain permit: the equipment follows its own logic, and any stored water leaves.",
];
const HANDOVER_CAUSE = "Handing over: the equipment follows its own logic, as it does without control.";
const SETTING_KEPT_CAUSE = 1;

interface CommandBasis {
  cause: number;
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
  /** A setting in percent; for an alarm, not 0 if raised. */
  value: number;
  basis?: CommandBasis;
  /** The actuator's previous command had the same setting, whatever its cause. */
  repeatsSetting: boolean;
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
    causes,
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
      columns.cause,
    ].map(decodeColumn),
  );
  const getBasis = (index: number) => ({
    cause: causes[index],
    depthMm: depthsMm[index],
    ownPressurePercent: ownPressures[index],
    downstreamPressurePercent: downstreamPressures[index],
    allocationLps: allocationsMlps[index] / 1000,
  });
  const events = Array.from({ length: siteCount }, (): SiteEvent[] => []);
  const settings = new Map<string, number>();
  const permits = new Map<number, string>();
  sites.forEach((site, index) => {
    const { kind, detail } = columns.types[types[index]];
    const actuatorKey = `${site} ${actuators[index]}`;
    const repeatsSetting = kind === "command" && settings.get(actuatorKey) === values[index];
    if (kind === "command") {
      settings.set(actuatorKey, detail === "hardware" ? NaN : values[index]);
    }
    // A site logs a revocation again whenever it extends it.
    if (kind === "permit" && permits.get(site) === detail) {
      return;
    }
    if (kind === "permit") {
      permits.set(site, detail);
    }
    events[site].push({
      timeS: columns.origin_s + timesS[index],
      kind,
      detail,
      actuator: actuators[index],
      value: values[index] / 100,
      basis: depthsMm[index] < 0 ? undefined : getBasis(index),
      repeatsSetting,
    });
  });
  return events;
}

function describeCommand(event: SiteEvent, site: Site): string {
  const actuator = site.actuators[event.actuator];
  if (event.detail === "hardware") {
    return `${actuator.name} returned to its own operation`;
  }
  const isSwitch = actuator.is_pump && event.value % 100 === 0;
  const setting = isSwitch ? (event.value > 0 ? "on" : "off") : `${event.value}%`;
  const isKept = event.basis?.cause === SETTING_KEPT_CAUSE || (event.repeatsSetting && !isSwitch);
  const verb = isKept ? (isSwitch ? "stays " : "stays at ") : isSwitch ? "" : "to ";
  return `${actuator.name} ${verb}${setting}`;
}

function createCommandNotes({ detail: reason, basis }: SiteEvent, site: Site): HTMLElement[] {
  const text =
    reason === "hardware" && (basis?.cause ?? 0) <= SETTING_KEPT_CAUSE
      ? HANDOVER_CAUSE
      : (CAUSES[basis?.cause ?? 0] ?? "A later version logged a cause that this one does not know.");
  const cause = createElement("p", { class: "cause" }, text);
  if (!basis) {
    return [cause];
  }
  const level = `Level ${formatLevel(basis.depthMm)}, limit ${formatLevel(site.max_depth_mm)}.`;
  const flow = formatFlow(basis.allocationLps);
  const network =
    reason === "mesh"
      ? `Pressure here ${basis.ownPressurePercent}%, downstream ${basis.downstreamPressurePercent}%. Grant ${flow}.`
      : `Allowed flow ${flow}.`;
  return [cause, createNote(`${level} ${network}`)];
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
    case "permit":
      return ["Rain permit", event.detail];
    case "order_outcome":
      return [`${actuatorName}: lockout latched again, because the PLC had lost it`, event.detail];
    case "alarm":
      return [event.value ? "Alarm raised" : "Alarm cleared", event.detail];
    case "boot":
      return ["Controller started"];
    default:
      return [`Log ${event.kind}: ${formatIdentifier(event.detail)}`];
  }
}

/** Lists `events` newest first. Only the caller knows why there may be none, and says so in `emptyText`. */
export function createEventList(events: SiteEvent[], site: Site, emptyText: string): HTMLElement {
  const items = events.map((event) => {
    const [description, state] = describeEvent(event, site);
    return createElement(
      "li",
      {},
      createElement("time", {}, `${formatTime(event.timeS)} UTC`),
      state === undefined
        ? ""
        : event.kind === "mode" || state === "mesh" || state === "local"
          ? createModeBadge(site, state)
          : createBadge(state),
      createDiv("event", description),
      ...(["command", "shadow"].includes(event.kind) ? createCommandNotes(event, site) : []),
      event.kind === "permit" ? createNote(explainPermit(event.detail)) : "",
    );
  });
  return items.length > 0
    ? createElement("ol", { class: "events" }, ...items.reverse())
    : createNote(emptyText);
}
