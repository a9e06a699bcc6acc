// The orders that are in force or on their way, with their authors and what keeps one from acting.
import type { LiveState, Order } from "../data";
import { createElement, createNote } from "../dom";
import { formatIdentifier, formatPercent } from "../format";
import { resolveLiveMode } from "../modes";
import { createOrderBadge, describeAction, isOrderOpen } from "../orders";
import type { Selection } from "../selection";
import { formatRecentTime } from "../time";
import { isReporting, listSitesWithUnknownOrders } from "./overview";

const OBSTACLE_EXPLANATIONS = new Map(
  Object.entries({
    unreachable: "It was acknowledged, but nothing shows that it still holds. Check at the site.",
    pump_running: "The site reports that it still runs. Let nobody work on it; isolate it at the site.",
    hardware_trip: "The hardware has taken over from the controller, and runs it by its own rules.",
    stuck_actuator: "An actuator at this site is stuck.",
    suspect_sensor: "The level sensor is suspect, so the controller sends no command.",
    shadow_mode: "The site is in shadow mode, so it sends no command.",
    flood_level:
      "The level reached its limit, so the site lets water pass until it has fallen and the drive has rested. A new override skips the rest.",
    pump_protection:
      "Pump protection ranks above it: the well is dry, or the pump must finish its minimum run or rest, or it has used its starts for this hour.",
  }),
);

function explainObstacle(order: Order, state: LiveState): string {
  const status = state.sites[order.site];
  if (order.state === "pending") {
    return isReporting(status) || status.is_out_of_date
      ? ""
      : `The site is ${formatIdentifier(resolveLiveMode(status.mode))}, so the order cannot reach it yet.`;
  }
  if (order.is_resent) {
    return "The PLC has lost it, so the equipment may move. Let nobody work on it; isolate it at the site.";
  }
  if (order.restored && !order.obstacle && !order.is_ending) {
    return (
      "The PLC had lost it, and the site latched it again from its log. " +
      "The equipment may have moved before that, and the log may lack a release. Ask its author, who can release it or send a new one."
    );
  }
  return order.obstacle && !order.is_ending
    ? (OBSTACLE_EXPLANATIONS.get(order.obstacle) ?? formatIdentifier(order.obstacle))
    : "";
}

/** Lists those of `site`, or of every site. */
export function createActiveOrderList(selection: Selection, state: LiveState, site?: number): HTMLElement {
  const formatClock = (timeS: number) => `${formatRecentTime(timeS, state.time_s)} UTC`;
  const items = state.orders
    .filter((order) => (site ?? order.site) === order.site && isOrderOpen(order))
    .map((order) => {
      const isOverride = order.action === "override";
      const start =
        order.acknowledged_s === undefined
          ? `sent ${formatClock(order.submitted_s)}`
          : `since ${formatClock(order.acknowledged_s)}`;
      return createElement(
        "li",
        { "data-key": String(order.id) },
        selection.createLink(selection.assets.getActuator(order)),
        `: ${describeAction(order, state.orders)}${isOverride ? ` to ${formatPercent(order.setting)}` : ""} by ${order.author} `,
        createOrderBadge(order, state.orders),
        createNote(
          `order ${order.id}, ${start}` + (isOverride ? `, until ${formatClock(order.expires_s)}` : ""),
        ),
        createElement("p", { class: "obstacle" }, explainObstacle(order, state)),
      );
    });
  const unknownSites = listSitesWithUnknownOrders(selection.assets.network, state).filter(
    (index) => (site ?? index) === index,
  );
  if (unknownSites.length > 0) {
    const links = selection.createSiteLinks(unknownSites);
    items.unshift(
      createElement("li", { class: "obstacle" }, "The orders in force are unknown at ", ...links),
    );
  }
  return items.length > 0
    ? createElement("ul", { class: "active-orders" }, ...items)
    : createNote(
        state.sites.some((status) => status.is_out_of_date)
          ? "The orders in force are unknown. There was none at the last update."
          : "No lockout or override is in force.",
      );
}
