// The terms that the pages use, for a reader who has not read the manual.
import { createDiv, createElement, createSection } from "./dom";

const DEFINITIONS = {
  "River spill": "Sewage and rain that overflows to the river, untreated, at an outfall.",
  "Street flooding":
    "Water that leaves the sewer at a manhole, and each storm's peak of any pond above one. A pond drains back, so it is no part of the water balance or the total spill.",
  "Still stored":
    "Water in the sewer when the run ends, above what passive leaves. It has not spilled. A longer run shows whether it drains to treatment.",
  "Total spill":
    "River spill, street flooding and water still stored, so that no policy gains by ending full.",
  Harm: "More flooding, river spill, dry-weather overflow, stored water or wear than fixed limits allow against passive.",
  Captured: "The part of the wet-weather inflow that neither spilled to the river nor flooded.",
  "Spill event": "Over 50 m³ at one outfall. It ends when the outfall has been dry for 12 hours.",
  Passive: "The sewer as the model draws it, with its own rules and no controllers.",
  Local: "Controllers with no radio. They leave gates and pumps to the city's own operation.",
  Mesh: "Controllers that coordinate with their neighbours by radio.",
  "Equal-filling": "The usual central rule, given instant and perfect knowledge of the city. A yardstick.",
  "Foresight bound": "No control could spill less, even with perfect knowledge of the rain.",
  "Best-case estimate":
    "What ideal control with perfect foresight would spill, from a linear program. An estimate, not a proof.",
  Site: "A node with a controller. It measures the level, and may drive gates or pumps.",
  Limit: "The level above which a site must not hold water back.",
  Pressure:
    "How scarce capacity is downstream, from 0% to 100%. The higher it is, the less a site releases. The pressure here is the one at which this site would release nothing, and rises with its level and inflow.",
  Grant: "The flow that the next site downstream allows a site to send.",
  "Rain permit":
    "Empty pipes damp a cloudburst and full ones flood, so a site whose stored water could flood a street holds it only while the city's rain gauges allow that.",
  "Revoking rain": "The intensity at a covering gauge from which a site releases its stored water.",
  Fallback: "A mesh site without fresh data from downstream. It soon returns to the city's own operation.",
  Down: "A controller that has stopped. After 60 s its gates and pumps return to their own operation.",
  Unreachable:
    "A site that does not answer. Its controller may have stopped, or only its radio: the two look alike from here.",
  Unconfirmed:
    "An order that its site has acknowledged, with no current report that it still holds; or a lockout that the site has restored from its log.",
  "Left to the model":
    "A gate or pump that control cannot help. It keeps its own operation; stormmesh check says why.",
  "Cut off": "A site whose messages have no path to the historian. It may well be working.",
  "Hardware trip":
    "A gate or pump that returned to its own operation, because its controller stopped or a float tripped.",
  Historian: "The database that receives every site's log.",
  "News age": "The age of a site's newest data from the treatment plant's inlet.",
  "12/24 count":
    "England's way to count spills: the first 12 hours count as one, and so does each following 24 hours with a spill.",
  Coverage: "The part of the run for which an outfall's readings were logged on time.",
  Promises:
    "P1: no unsafe command. P2: every command and spill is logged. P3: all water is accounted for. P4: no capacity is granted twice.",
  Lockout:
    "Freezes a gate or stops a pump, in hardware, until it is released. It protects a crew only once it is in force.",
  Override: "Sets a gate or pump for a time. The flood level and pump protection rank above it.",
  Shelved: "An alarm that an operator has set aside for a time. It comes back by itself.",
};

export function createGlossary(terms: (keyof typeof DEFINITIONS)[]): HTMLElement {
  const entries = terms.map((term) =>
    createDiv("", createElement("dt", {}, term), createElement("dd", {}, DEFINITIONS[term])),
  );
  return createSection("terms", "Terms", createElement("dl", { class: "card glossary" }, ...entries));
}
