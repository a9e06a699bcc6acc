import { type Asset, type AssetIndex, describeAsset } from "../assets";
import type { LiveState, Order } from "../data";
import { createElement } from "../dom";
import { updateChildren } from "../dom_update";
import { formatDuration, formatNumber, formatPercent } from "../format";
import { createOrderBadge, describeOrder, isOrderInForce, isOrderOpen, isRelease } from "../orders";
import { fetchJson, postJson, RefusalError } from "./api";
import type { ConfirmationDialog } from "./confirmation";
import { createField } from "./fields";
import { describeRestriction, type Session } from "./session";

interface OrderRequest extends Pick<Order, "action" | "setting"> {
  duration_s: number;
}

interface Receipt {
  id: number;
  asset: Asset;
  text: string;
  warning: string;
}

const ACTION_VERBS = { override: "Override", lockout: "Lock out", release: "Release", remove: "Remove" };

function describeTarget({ action, author, id }: Order): string {
  return `${action} by ${author} (order ${id})`;
}

function describeEffect(request: OrderRequest, asset: Asset, target?: Order): string {
  if (target) {
    const authority =
      request.action === "remove"
        ? `Make sure that everyone of ${target.author} is clear: the log will show that you removed their lockout. `
        : "";
    return `This ends the ${describeTarget(target)}, and no other order. ${authority}Unless another holds it, the ${asset.kind} returns to automatic control, and may move at once.`;
  }
  if (request.action === "lockout") {
    const effect = asset.kind === "pump" ? "stop, and stay stopped" : "stay where it is";
    return `It will ${effect} until it is released, at any water level. Let nobody work on it until this page shows your lockout as in force.`;
  }
  return `It will go to ${formatPercent(request.setting)} for ${formatDuration(request.duration_s)}, unless the flood level or pump protection prevents it.`;
}

/** The historian decides whose order it is. Its refusal names the API's fields, which the form does not have. */
function explainRefusal(
  error: unknown,
  { action }: OrderRequest,
  author: string,
  { role }: Session,
  target?: Order,
): unknown {
  const isForeignRelease =
    action === "release" &&
    target?.action === "lockout" &&
    target.author.localeCompare(author, "en", { sensitivity: "accent" }) !== 0;
  return error instanceof RefusalError && isForeignRelease
    ? new Error(
        `Nothing was released. This lockout is by "${target.author}", and only they can release it. ` +
          (role === "supervisor"
            ? 'If they cannot, make sure that their crew is clear, and choose the order "remove".'
            : "If they cannot, ask a supervisor to remove it."),
      )
    : error;
}

/** The historian's warning dates from the submission, so the present orders replace it once `order` has arrived. */
function describeNote({ asset, warning }: Receipt, order: Order | undefined, orders: Order[]): string {
  const lockouts = orders.filter(
    (other) =>
      other.site === asset.site &&
      other.actuator === asset.actuator &&
      other.action === "lockout" &&
      isOrderInForce(other) &&
      !other.obstacle,
  );
  if (order && isRelease(order) && lockouts.length > 0) {
    const texts = lockouts.map(({ id, author }) => `lockout ${id} by '${author}'`);
    return ` Note: ${asset.name} stays locked out: ${texts.join(", ")}.`;
  }
  const isCurrent = !order || (order.state === "pending" && !warning.includes("stays locked out"));
  return isCurrent && warning ? ` Note: ${warning}.` : "";
}

/** The form for orders to the selected site, with the receipt of the last one. */
export class OrderForm {
  private readonly actuator = createElement("select", { name: "actuator", required: "" });
  private readonly action = createElement("select", { name: "action" });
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
  private readonly target = createElement("select", { name: "target", required: "" });
  private readonly targetField = createField("Order to end", this.target);
  private readonly result = createElement("output", { id: "order-result", class: "wide" });
  readonly element = createElement(
    "form",
    { id: "order-form", hidden: "" },
    createField("Asset", this.actuator),
    createField("Order", this.action),
    ...this.overrideFields,
    this.targetField,
    createElement("button", { type: "submit", class: "wide" }, "Review order…"),
    this.result,
  );
  private actuators: Asset[] = [];
  private orders: Order[] = [];
  private receipt?: Receipt;

  constructor(
    private readonly assets: AssetIndex,
    private readonly dialog: ConfirmationDialog,
    maxOverrideS: number,
    private readonly session: Session,
  ) {
    const actions = Object.keys(ACTION_VERBS).filter(
      (action) => action !== "remove" || session.role === "supervisor",
    );
    this.action.append(...actions.map((action) => new Option(action)));
    if (session.role === "viewer") {
      this.element.replaceChildren(createElement("p", { class: "note wide" }, describeRestriction(session)));
    }
    this.minutes.max = String(maxOverrideS / 60);
    this.minutes.addEventListener("input", () =>
      this.minutes.setCustomValidity(
        this.minutes.validity.rangeOverflow
          ? `An override lasts at most ${formatNumber(maxOverrideS / 60)} minutes. To hold longer, send it again before it ends.`
          : "",
      ),
    );
    this.action.addEventListener("change", () => this.showFields());
    this.actuator.addEventListener("change", () => this.showFields());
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
    this.minutes.setCustomValidity("");
    this.showFields();
    this.clearReceipt();
  }

  showState({ phase, orders }: LiveState): void {
    this.orders = orders;
    this.element.hidden = this.actuators.length === 0 || phase === "ended";
    this.showTargets();
    this.showReceipt();
  }

  private showFields(): void {
    this.setting.disabled = this.minutes.disabled = this.action.value !== "override";
    this.overrideFields.forEach((field) => (field.hidden = this.setting.disabled));
    this.targetField.hidden = this.target.disabled = !isRelease({ action: this.getAction() });
    this.showTargets();
    this.target.selectedIndex = this.target.length === 2 ? 1 : 0;
  }

  private getAction(): Order["action"] {
    return this.action.value as Order["action"];
  }

  private getAsset(): Asset | undefined {
    return this.actuator.value === "" ? undefined : this.actuators[Number(this.actuator.value)];
  }

  private listTargets(): Order[] {
    const asset = this.getAsset();
    return this.orders.filter(
      (order) =>
        order.site === asset?.site &&
        order.actuator === asset.actuator &&
        isOrderOpen(order) &&
        (order.action === "lockout" || (order.action === "override" && this.getAction() === "release")),
    );
  }

  /** A change of the list never selects another order than the operator has. */
  private showTargets(): void {
    const values = ["", ...this.listTargets().map(({ id }) => String(id))];
    if (
      values.join() === [...this.target.options].map(({ value }) => value).join() &&
      this.target.length > 0
    ) {
      return;
    }
    const selected = this.target.value;
    this.target.replaceChildren(
      new Option(values.length > 1 ? "Choose…" : "None is known", ""),
      ...this.listTargets().map((order) => new Option(describeTarget(order), String(order.id))),
    );
    this.target.value = values.includes(selected) ? selected : "";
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
        order ? createOrderBadge(order, orders) : "pending",
        describeNote(receipt, order, orders),
      ]);
    }
  }

  private confirmOrder(): void {
    const asset = this.getAsset()!;
    const target = this.target.disabled
      ? undefined
      : this.listTargets().find(({ id }) => String(id) === this.target.value);
    const request: OrderRequest = {
      action: this.getAction(),
      setting: this.setting.valueAsNumber / 100,
      duration_s: this.minutes.valueAsNumber * 60,
    };
    const verb = ACTION_VERBS[request.action];
    const subject = target ? `${target.author}'s ${target.action} of ` : "";
    this.clearReceipt();
    this.dialog.open({
      title: `${verb} ${subject}${describeAsset(asset)} at site ${this.assets.getSite(asset.site!).name}?`,
      content: [describeEffect(request, asset, target)],
      buttonText: `${verb} ${subject}${asset.name}`,
      isHazardous: true,
      send: async (author, operatorKey) => {
        // With it, the server drops an override that arrives after this page has given up.
        const given = request.action === "override" ? await fetchJson<object>("api/clock") : undefined;
        const { id, warning } = await postJson<{ id: number; warning: string }>(
          "api/orders",
          {
            ...request,
            asset: asset.name,
            author,
            given,
            ...(target && { action: "release", order: target.id }),
            ...(request.action === "remove" && { owner: target?.author }),
          },
          operatorKey,
        ).catch((error: unknown) => {
          throw explainRefusal(error, request, author, this.session, target);
        });
        this.receipt = {
          id,
          asset,
          warning,
          text: `${describeOrder(request, asset)} by ${author} is stored as order ${id}: `,
        };
        this.showReceipt();
      },
    });
  }
}
