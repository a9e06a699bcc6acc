// A combobox that suggests assets by any part of their names.
import type { Asset } from "./assets";
import { createDiv, createElement } from "./dom";
import { formatNumber } from "./format";
import type { Selection } from "./selection";

const MAX_SUGGESTION_COUNT = 8;
const LABEL = "Find a site, gate, pump or outfall";

export function createSearchBox(selection: Selection): HTMLElement {
  const input = createElement("input", {
    id: "search",
    type: "search",
    role: "combobox",
    autocomplete: "off",
    placeholder: LABEL,
    "aria-label": LABEL,
    "aria-controls": "suggestions",
    "aria-expanded": "false",
  });
  const list = createElement("ul", { id: "suggestions", role: "listbox" });
  const status = createElement("p", { id: "search-status", class: "note", role: "status" });
  const popup = createElement("div", { class: "search-popup", hidden: "" }, list, status);
  let suggestions: Asset[] = [];
  let activeIndex = 0;

  const setExpanded = (isExpanded: boolean) => {
    popup.hidden = !isExpanded;
    input.setAttribute("aria-expanded", String(isExpanded));
  };
  const chooseAsset = (asset: Asset) => {
    input.value = asset.name;
    input.select();
    setExpanded(false);
    selection.revealAsset(asset);
  };
  const createOption = (asset: Asset, index: number) => {
    const option = createElement(
      "li",
      { id: `suggestion-${index}`, role: "option", "aria-selected": String(index === activeIndex) },
      createElement("span", {}, asset.name),
      createElement("small", {}, asset.kind),
    );
    option.addEventListener("click", () => chooseAsset(asset));
    return option;
  };
  const showSuggestions = (index: number) => {
    const query = input.value.trim();
    const matches = query === "" ? [] : selection.assets.findMatches(query);
    suggestions = matches.slice(0, MAX_SUGGESTION_COUNT);
    activeIndex = (index + suggestions.length) % Math.max(1, suggestions.length);
    list.replaceChildren(...suggestions.map(createOption));
    input.setAttribute("aria-activedescendant", `suggestion-${activeIndex}`);
    const hiddenCount = matches.length - suggestions.length;
    status.textContent = hiddenCount > 0 ? `${formatNumber(hiddenCount)} more: type more of the name.` : "";
    if (matches.length === 0) {
      status.textContent = `No name contains "${query}".`;
    }
    setExpanded(query !== "");
  };

  input.addEventListener("input", () => showSuggestions(0));
  input.addEventListener("blur", () => setExpanded(false));
  // The input keeps the focus, or else the popup would close before the click.
  popup.addEventListener("mousedown", (event) => event.preventDefault());
  input.addEventListener("keydown", (event) => {
    if (event.key === "ArrowDown" || event.key === "ArrowUp") {
      showSuggestions(popup.hidden ? 0 : activeIndex + (event.key === "ArrowDown" ? 1 : -1));
    } else if (event.key === "Enter" && suggestions.length > 0) {
      chooseAsset(suggestions[activeIndex]);
    } else if (event.key === "Escape" && !popup.hidden) {
      setExpanded(false);
    } else {
      return;
    }
    event.preventDefault();
  });
  return createDiv("search", input, popup);
}
