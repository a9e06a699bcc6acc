import { createDiv, createElement } from "../dom";
import { formatIdentifier } from "../format";
import { COLOURS, FILL_CLASSES, getStateColour } from "../palette";
import { getActuatorColour, isDrawnAsCross } from "./painter";

function createKey(
  shape: "line" | "square" | "triangle" | "dot" | "ring" | "cross",
  colours: string[],
  label: string,
): HTMLElement {
  const swatches = colours.map((colour) =>
    createElement("i", { class: shape, style: `--colour: ${colour}` }),
  );
  return createElement("span", {}, ...swatches, label);
}

/** `highlights` are the states that the page's `MapState.getHighlight` can return. */
export function createLegend(highlights: string[]): HTMLElement {
  const gateColours = [1, 0.5, 0].map((setting) => getActuatorColour(setting, false));
  return createDiv(
    "legend",
    createKey(
      "line",
      FILL_CLASSES.map(({ colour }) => colour),
      "pipe empty to full",
    ),
    createKey("square", gateColours, "gate open to shut"),
    createKey("triangle", [getActuatorColour(1, true)], "pump running"),
    createKey("dot", [COLOURS.ink], "outfall"),
    createKey("ring", [COLOURS.red], "river spill"),
    createKey("ring", [COLOURS.purple], "street flooding"),
    ...highlights.map((state) =>
      isDrawnAsCross(state)
        ? createKey("cross", [COLOURS.ink], state)
        : createKey(
            "dot",
            [getStateColour(state)],
            state === "safety" ? "suspect sensor" : formatIdentifier(state),
          ),
    ),
  );
}
