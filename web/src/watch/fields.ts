import { createElement } from "../dom";

export function createField(label: string, control: HTMLElement): HTMLLabelElement {
  return createElement("label", {}, label, control);
}

export function createPasswordInput(name: string, autocomplete: string): HTMLInputElement {
  return createElement("input", { name, type: "password", autocomplete, required: "" });
}
