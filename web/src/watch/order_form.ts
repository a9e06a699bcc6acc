import type { Site } from "../data";
import { createElement } from "../dom";
import { fetchJson, getErrorMessage } from "./api";

function createField(label: string, control: HTMLElement): HTMLLabelElement {
  return createElement("label", {}, label, control);
}

/** One form serves every site, so the operator's name and key stay filled in. They are never stored. */
export class OrderForm {
  readonly element = createElement("form", { id: "order-form" });
  private readonly actuator = createElement("select", { name: "actuator" });
  private readonly action = createElement(
    "select",
    { name: "action" },
    ...["override", "lockout", "release"].map((action) => new Option(action)),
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
  private readonly author = createElement("input", { name: "author", maxlength: "32", required: "" });
  private readonly key = createElement("input", { name: "key", type: "password", autocomplete: "off" });
  private readonly button = createElement("button", { type: "submit" }, "Send order");
  private readonly result = createElement("output", { id: "order-result" });
  private siteIndex = 0;

  constructor() {
    this.element.append(
      createField("Asset", this.actuator),
      createField("Order", this.action),
      createField("Setting, %", this.setting),
      createField("For, minutes", this.minutes),
      createField("Your name", this.author),
      createField("Operator key", this.key),
      this.button,
      this.result,
    );
    this.action.addEventListener("change", () => {
      this.setting.disabled = this.minutes.disabled = this.action.value !== "override";
    });
    this.element.addEventListener("submit", (event) => {
      event.preventDefault();
      void this.sendOrder();
    });
  }

  showSite(siteIndex: number, site: Site): void {
    this.siteIndex = siteIndex;
    this.element.hidden = site.actuators.length === 0;
    this.actuator.replaceChildren(...site.actuators.map(({ name }) => new Option(name)));
    this.result.value = "";
  }

  private async sendOrder(): Promise<void> {
    const order = {
      site: this.siteIndex,
      actuator: this.actuator.selectedIndex,
      action: this.action.value,
      author: this.author.value,
      setting: this.setting.valueAsNumber / 100,
      duration_s: this.minutes.valueAsNumber * 60,
    };
    this.button.disabled = true;
    this.result.value = "Sending…";
    this.result.className = "";
    try {
      const headers = {
        Authorization: `Bearer ${this.key.value.trim()}`,
        "Content-Type": "application/json",
      };
      const receipt = await fetchJson<{ id: number }>("api/orders", {
        method: "POST",
        headers,
        body: JSON.stringify(order),
      });
      this.result.value = `The historian has stored order ${receipt.id}. The list of orders shows when the site acknowledges it.`;
    } catch (error) {
      this.result.value = getErrorMessage(error);
      this.result.className = "error";
    }
    this.button.disabled = false;
  }
}
