import { type Asset, type AssetIndex, describeAsset } from "../assets";
import type { LiveState, Order } from "../data";
import { createElement } from "../dom";
import { updateChildren } from "../dom_update";
import { formatDuration, formatPercent } from "../format";
import { createOrderBadge, describeOrder, isOrderInForce } from "../orders";
import { postJson } from "./api";
import { type ConfirmationDialog, createField } from "./confirmation";

type OrderRequest = Pick<Order, "site" | "actuator" | "action" | "setting"> & { duration_s: number };

const ACTION_VERBS = { override: "Override", lockout: "Lock out", release: "Release" };

function describeEffect(request: OrderRequest, asset: Asset, orders: Order[]): string {
  if (request.action === "lockout") {
    const effect = asset.kind === "pump" ? "stop, and stay stopped" : "stay where it is";
    return `It will ${effect} until it is released, at any water level. Let nobody work on it until this page shows the lockout as in force.`;
  }
  if (request.action === "override") {
    return `It will go to ${formatPercent(request.setting)} for ${formatDuration(request.duration_s)}, unless the flood level or pump protection prevents it.`;
  }
  const released = orders.findLast(
    (order) =>
      order.action !== "release" &&
      order.site === request.site &&
      order.actuator === request.actuator &&
      (isOrderInForce(order) || order.state === "pending"),
  );
  return `${released ? `This ends the ${released.action} by ${released.author}. ` : ""}It returns to automatic control, and may move at once.`;
}

/** The form for orders to the selected site, with the receipt of the last one. */
export class OrderForm {
  private readonly actuator = createElement("select", { name: "actuator", required: "" });
  private readonly action = createElement(
    "select",
    { name: "action" },
    ...Object.keys(ACTION_VERBS).map((action) => new Option(action)),
  );
  private readonly setting = createElement("input", {
    name: "setting",
    type: "number",
    min: "0",
    max: "100",
    required: "",
  });
  private readonly minutes = createElement("input", {
    name: "minutes",
    type: "number",
    min: "1",
    value: "30",
    required: "",
  });
  private readonly overrideFields = [
    createField("Setting, %", this.setting),
    createField("For, minutes", this.minutes),
  ];
  private readonly result = createElement("output", { id: "order-result", class: "wide" });
  readonly element = createElement(
    "form",
    { id: "order-form", hidden: "" },
    createField("Asset", this.actuator),
    createField("Order", this.action),
    ...this.overrideFields,
    createElement("button", { type: "submit", class: "wide" }, "Review order…"),
    this.result,
  );
  private actuators: Asset[] = [];
  private orders: Order[] = [];
  private receipt?: { id: number; asset: Asset; text: string };

  constructor(
    private readonly assets: AssetIndex,
    private readonly dialog: ConfirmationDialog,
  ) {
    this.action.addEventListener("change", () => this.showFields());
    this.element.addEventListener("input", () => this.clearReceipt());
    this.element.addEventListener("submit", (event) => {
      event.preventDefault();
      this.confirmOrder();
    });
  }

  /** Of a site's several actuators, none is preselected unless `asset` is one of them. */
  showAsset(asset: Asset): void {
    this.actuators = asset.site === undefined ? [] : this.assets.listActuators(asset.site);
    const options = this.actuators.map(
      (actuator, index) => new Option(actuator.name, String(index), actuator === asset),
    );
    this.actuator.replaceChildren(...(options.length > 1 ? [new Option("Choose…", "")] : []), ...options);
    this.element.reset();
    this.showFields();
    this.clearReceipt();
  }

  showState({ phase, orders }: LiveState): void {
    this.orders = orders;
    this.element.hidden = this.actuators.length === 0 || phase === "ended" || phase === "waiting";
    this.showReceipt();
  }

  private showFields(): void {
    this.setting.disabled = this.minutes.disabled = this.action.value !== "override";
    this.overrideFields.forEach((field) => (field.hidden = this.setting.disabled));
  }

  private clearReceipt(): void {
    this.receipt = undefined;
    this.result.replaceChildren();
  }

  private showReceipt(): void {
    const { receipt, orders } = this;
    if (receipt && this.actuators.includes(receipt.asset)) {
      const order = orders.find(({ id }) => id === receipt.id);
      updateChildren(this.result, [
        receipt.text,
        order ? createOrderBadge(order, orders) : "not in force yet",
      ]);
    }
  }

  private confirmOrder(): void {
    const asset = this.actuators[Number(this.actuator.value)];
    const request: OrderRequest = {
      site: asset.site!,
      actuator: asset.actuator!,
      action: this.action.value as Order["action"],
      setting: this.setting.valueAsNumber / 100,
      duration_s: this.minutes.valueAsNumber * 60,
    };
    const verb = ACTION_VERBS[request.action];
    this.clearReceipt();
    this.dialog.open({
      title: `${verb} ${describeAsset(asset)} at site ${this.assets.getSite(request.site).name}?`,
      content: [describeEffect(request, asset, this.orders)],
      buttonText: `${verb} ${asset.name}`,
      isHazardous: true,
      send: async (author, operatorKey) => {
        const { id } = await postJson<{ id: number }>("api/orders", operatorKey, { ...request, author });
        this.receipt = {
          id,
          asset,
          text: `${describeOrder(request, asset)} by ${author} is stored as order ${id}: `,
        };
        this.showReceipt();
      },
    });
  }
}
