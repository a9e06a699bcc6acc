// Builders of elements. Strings always become text nodes, so no name is ever parsed as markup.
import type { DeploymentHeading, RunHeading } from "./data";
import { formatDuration, formatIdentifier } from "./format";
import { getStateColour } from "./palette";
import { formatTime } from "./time";

export type Child = Node | string;

/** A phone shows each row of a table with more columns as a block. */
const MAX_PHONE_COLUMN_COUNT = 4;

export function createElement<Tag extends keyof HTMLElementTagNameMap>(
  tag: Tag,
  attributes: Record<string, string> = {},
  ...children: Child[]
): HTMLElementTagNameMap[Tag] {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, value);
  }
  element.append(...children);
  return element;
}

export function createDiv(className: string, ...children: Child[]): HTMLDivElement {
  return createElement("div", { class: className }, ...children);
}

export function createNote(text: string): HTMLElement {
  return createElement("p", { class: "note" }, text);
}

/** A warning that the reader must see before the figures. */
export function createAlert(title: string, ...children: Child[]): HTMLElement {
  return createDiv("notice alert", createElement("strong", {}, title), " ", ...children);
}

export function createCard(title: string, ...children: Child[]): HTMLElement {
  return createDiv("card", createElement("h3", {}, title), ...children);
}

export function createSection(id: string, title: string, ...children: Child[]): HTMLElement {
  return createElement("section", { id }, createElement("h2", {}, title), ...children);
}

/** With `className` "figures", every column but the first is aligned as numbers. */
export function createTable(className: string, header: Child[], rows: Child[][]): HTMLElement {
  const isWide = header.length > MAX_PHONE_COLUMN_COUNT;
  const titles = header.map((title) => (typeof title === "string" ? title : title.textContent!));
  const createRow = (tag: "th" | "td", cells: Child[]) =>
    createElement(
      "tr",
      {},
      ...cells.map((cell, index) => createElement(tag, isWide ? { "data-title": titles[index] } : {}, cell)),
    );
  const head = createElement("thead", {}, createRow("th", header));
  const body = createElement("tbody");
  rows.forEach((cells) => body.append(createRow("td", cells)));
  // The tab stop lets the arrow keys scroll a long table.
  return createElement(
    "div",
    { class: "table-scroller", tabindex: "0" },
    createElement("table", { class: className + (isWide ? " many-columns" : "") }, head, body),
  );
}

export function createTile(label: string, value: string, detail: string, colour: string): HTMLElement {
  const tile = createDiv(
    "tile",
    createDiv("label", label),
    createDiv("value", value),
    createDiv("detail", detail),
  );
  tile.style.setProperty("--colour", colour);
  return tile;
}

/** `state` is a mode, a reason, an alarm or the like. */
export function createBadge(state: string, text = formatIdentifier(state)): HTMLElement {
  const badge = createElement("span", { class: "badge" }, text);
  badge.style.setProperty("--colour", getStateColour(state));
  return badge;
}

export function createButton(className: string, text: string, handleClick: () => void): HTMLButtonElement {
  const button = createElement("button", { class: className, type: "button" }, text);
  // A property and not a listener, so that `updateChildren` can copy it.
  button.onclick = handleClick;
  return button;
}

export function joinChildren(children: Child[], separator = ", "): Child[] {
  return children.flatMap((child, index) => (index === 0 ? [child] : [separator, child]));
}

export function describeRun(run: RunHeading | DeploymentHeading): string {
  if ("deployment" in run) {
    return `deployment ${run.deployment}`;
  }
  const period = `${formatDuration(run.duration_s)} from ${formatTime(0)} UTC`;
  return `${run.scenario} · policy ${run.policy} · ${run.plant} plant · seed ${run.seed} · ${period}`;
}

/** Adds the page's header, and returns its empty main element. */
export function mountPage(subtitle: string, ...headerItems: Child[]): HTMLElement {
  const main = createElement("main");
  const header = createElement(
    "header",
    {},
    createElement("strong", {}, "stormmesh"),
    createDiv("subtitle", subtitle),
    ...headerItems,
  );
  document.body.append(header, main);
  // The header wraps on a narrow screen, and what is sticky or scrolled to must stay below it.
  new ResizeObserver(() =>
    document.documentElement.style.setProperty("--header-height", `${header.offsetHeight}px`),
  ).observe(header);
  return main;
}
