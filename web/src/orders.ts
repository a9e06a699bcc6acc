// Operators' orders in words.
import { type Asset, describeAsset } from "./assets";
import type { Order } from "./data";
import { createBadge, createNote, createTable } from "./dom";
import { formatPercent } from "./format";
import type { Selection } from "./selection";
import { formatTime } from "./time";

const ACTION_NOUNS = { override: "Override", lockout: "Lockout", release: "Release", remove: "Removal" };
const ENDING_VERBS = { override: "replaced", lockout: "replaced", release: "released", remove: "removed" };
const END_CAUSE_TEXTS = new Map<string | undefined, string>([
  ["ended_by_local_latch", "ended by a latch at the site"],
  ["ended_by_plc_restart", "ended by a restart of the PLC"],
]);
const PENDING_TEXTS = {
  lockout: "pending: NOT locked yet",
  override: "pending: not in force yet",
  release: "pending: not released yet",
  remove: "pending: not removed yet",
};

export function isRelease({ action }: Pick<Order, "action">): boolean {
  return action === "release" || action === "remove";
}

/** Whether it is, may be or is about to be in force. */
export function isOrderOpen(order: Order): boolean {
  return (
    isOrderInForce(order) ||
    order.is_ending === true ||
    order.is_resent === true ||
    order.state === "pending" ||
    order.last_known_state !== undefined
  );
}

export function isOrderInForce(order: Order, timeS = Infinity): boolean {
  return (
    !isRelease(order) &&
    order.acknowledged_s !== undefined &&
    order.acknowledged_s <= timeS &&
    (order.ended_s === undefined || timeS < order.ended_s)
  );
}

/** Whether it has been in force and may still be, although nothing shows that now. */
export function isOrderUnconfirmed(order: Order): boolean {
  return (
    !isRelease(order) &&
    (order.last_known_state !== undefined ||
      order.is_ending === true ||
      (isOrderInForce(order) && (order.obstacle === "unreachable" || order.restored === true)))
  );
}

export function isOrderConfirmed(order: Order): boolean {
  return isOrderInForce(order) && !isOrderUnconfirmed(order);
}

/** As in "Lockout of pump P2". */
export function describeOrder({ action, setting }: Pick<Order, "action" | "setting">, asset: Asset): string {
  return `${ACTION_NOUNS[action]} of ${describeAsset(asset)}${action === "override" ? ` to ${formatPercent(setting)}` : ""}`;
}

function findOrder(orders: Order[], { site, actuator }: Order, id: number): Order | undefined {
  return orders.find((order) => order.id === id && order.site === site && order.actuator === actuator);
}

/** As in "release of crew's lockout". */
export function describeAction(order: Order, orders: Order[]): string {
  const target = isRelease(order) && order.target !== undefined && findOrder(orders, order, order.target);
  const noun = ACTION_NOUNS[order.action].toLowerCase();
  return target ? `${noun} of ${target.author}'s ${target.action}` : noun;
}

/** `orders` holds the one that ended `order`, if any did. */
export function createOrderBadge(order: Order, orders: Order[]): HTMLElement {
  const successor = order.ended_by === undefined ? undefined : findOrder(orders, order, order.ended_by);
  const ending = successor
    ? `${ENDING_VERBS[successor.action]} by ${successor.author}`
    : (END_CAUSE_TEXTS.get(order.end_cause) ?? "ended");
  if (order.is_resent) {
    return createBadge("pending", "NOT locked: sent again");
  }
  if (order.is_ending && order.state !== "unknown") {
    return createBadge("pending", `ending: do not rely on it; being ${ending}`);
  }
  if (isOrderInForce(order) && order.obstacle === "unreachable") {
    return createBadge("pending", "unconfirmed: no current report");
  }
  if (isOrderInForce(order) && order.obstacle === "pump_running") {
    return createBadge("pending", "latched, but the pump has NOT stopped");
  }
  if (isOrderInForce(order) && order.restored) {
    return createBadge("pending", "restored, unconfirmed");
  }
  if (isOrderInForce(order)) {
    return order.obstacle
      ? createBadge("pending", "in force, no effect")
      : createBadge(order.action, "in force");
  }
  if (order.state === "unknown" && order.last_known_state === undefined) {
    return createBadge("ended", "unknown: no longer sent, and may have acted");
  }
  if (order.state === "unknown") {
    return createBadge(
      "pending",
      `unknown; was ${order.last_known_state === "pending" ? "pending" : "acknowledged"}`,
    );
  }
  if (order.state === "pending") {
    return createBadge(
      "pending",
      order.is_withdrawn ? "pending: withdrawn, but may still start" : PENDING_TEXTS[order.action],
    );
  }
  if (order.refusal !== undefined) {
    return createNote(`refused: ${order.refusal}`);
  }
  if (order.acknowledged_s === undefined) {
    return createBadge("ended", `${order.state}, never confirmed`);
  }
  return createBadge("ended", isRelease(order) ? "done" : ending);
}

/** Lists `orders` newest first. */
export function createOrderTable(orders: Order[], selection: Selection): HTMLElement {
  const rows = orders.map((order) => [
    formatTime(order.submitted_s),
    selection.createLink(selection.assets.getActuator(order)),
    order.action === "override"
      ? `override to ${formatPercent(order.setting)} until ${formatTime(order.expires_s)}`
      : describeAction(order, orders),
    order.author,
    createOrderBadge(order, orders),
  ]);
  return rows.length > 0
    ? createTable("orders", ["Sent, UTC", "Asset", "Order", "By", "State"], rows.reverse())
    : createNote("No orders.");
}
