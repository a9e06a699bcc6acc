// The nodes and outfalls that are worse than under `passive`, which a total can hide.
import type { Harm, Harms } from "./data";
import { type Child, createCard, createDiv, createElement, createNote, createTable } from "./dom";
import { formatCount, formatNumber } from "./format";

export interface LabelledHarms {
  /** The policy, or the storm and the policy. */
  label: string;
  harms: Partial<Harms>;
}

const getAddedM3 = (harm: Harm) => harm.volume_m3 - harm.passive_volume_m3;

function describeHarms(harms: Harm[] | undefined, noun: string, effect: string): string[] {
  if (!harms?.length) {
    return [];
  }
  const worst = harms.reduce((first, second) => (getAddedM3(second) > getAddedM3(first) ? second : first));
  return [
    `${effect} at ${formatCount(harms.length, noun)}, most at ${worst.name} (+${formatNumber(getAddedM3(worst), 1)} m³)`,
  ];
}

/** A notice for the top of the page, for each entry that has a harm. */
export function createHarmNotices(entries: LabelledHarms[]): HTMLElement[] {
  return entries.flatMap(({ label, harms }) => {
    const parts = [
      ...describeHarms(harms.worse_nodes, "node", "more flooding"),
      ...describeHarms(harms.worse_outfalls, "outfall", "more spill"),
    ];
    const link = createElement("a", { href: "#harms" }, "See the list.");
    return parts.length > 0
      ? [createDiv("notice harm", `Against passive, ${label} causes ${parts.join("; and ")}. `, link)]
      : [];
  });
}

export function createHarmCard(
  entries: LabelledHarms[],
  createName: (name: string) => Child = (name) => name,
): HTMLElement {
  const listRows = (label: string, harms: Harm[] | undefined, effect: string) =>
    [...(harms ?? [])]
      .sort((first, second) => getAddedM3(second) - getAddedM3(first))
      .map((harm) => [
        createName(harm.name),
        label,
        effect,
        ...[harm.volume_m3, harm.passive_volume_m3, getAddedM3(harm)].map((volumeM3) =>
          formatNumber(volumeM3, 1),
        ),
      ]);
  const rows = [
    ...entries.flatMap(({ label, harms }) => listRows(label, harms.worse_nodes, "street flooding")),
    ...entries.flatMap(({ label, harms }) => listRows(label, harms.worse_outfalls, "river spill")),
  ];
  const card = createCard(
    "Worse than under passive",
    rows.length > 0
      ? createTable(
          "figures harms",
          ["Node", "Under", "Kind", "Volume, m³", "Passive, m³", "Added, m³"],
          rows,
        )
      : createNote("No node floods more, and no outfall spills more."),
  );
  card.id = "harms";
  return card;
}
