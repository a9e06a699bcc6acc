// The verdict on harm, and the nodes and outfalls that are worse than under `passive`, which a total can hide.
import { type CountIncrease, formatSpillCount } from "./annual";
import type { Harm, Harms, HarmVerdict } from "./data";
import {
  createAlert,
  createBadge,
  createCard,
  createDiv,
  createElement,
  createNote,
  createTable,
  createTile,
} from "./dom";
import { formatCount, formatNumber } from "./format";
import { type NodeLinker, formatAsText } from "./links";
import { getStateColour } from "./palette";

export interface LabelledHarms {
  /** The policy. */
  label: string;
  harms: Partial<Harms>;
  countIncreases: CountIncrease[];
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

function describeCountIncreases(increases: CountIncrease[]): string[] {
  const outfallCount = new Set(increases.map(({ outfall }) => outfall)).size;
  return increases
    .slice(0, 1)
    .map(
      ({ outfall, count, passiveCount }) =>
        `a higher 12/24 count at ${formatCount(outfallCount, "outfall")}, most at ${outfall} (${formatSpillCount(count)} against ${formatSpillCount(passiveCount)})`,
    );
}

export const formatVerdictText = (text: string) => text.replace(/(?<=\d) m3\b/g, " m³");

export function createHarmTile({ status }: HarmVerdict): HTMLElement {
  const [value, detail] = {
    none: ["none", "within every limit against passive"],
    undecided: ["undecided", "a further run is needed"],
    harm: ["yes", "past a limit against passive"],
  }[status];
  return createTile("harm", value, detail, getStateColour(status));
}

/** Notices for the top of the page: each verdict other than "none", and each policy that is worse anywhere. */
export function createHarmNotices(entries: LabelledHarms[]): HTMLElement[] {
  const verdicts = entries.flatMap(({ label, harms: { harm } }) =>
    harm && harm.status !== "none"
      ? [
          createAlert(
            `Policy ${label} ${harm.status === "harm" ? "does" : "may do"} harm:`,
            `${formatVerdictText(harm.text)}.`,
          ),
        ]
      : [],
  );
  const notices = entries.flatMap(({ label, harms, countIncreases }) => {
    const parts = [
      ...describeHarms(harms.worse_nodes, "node", "more flooding"),
      ...describeHarms(harms.worse_outfalls, "outfall", "more spill"),
      ...describeCountIncreases(countIncreases),
    ];
    const link = createElement("a", { href: "#harms" }, "See the list.");
    return parts.length > 0
      ? [createDiv("notice harm", `Against passive, ${label} causes ${parts.join("; and ")}. `, link)]
      : [];
  });
  return [...verdicts, ...notices];
}

export function createVerdictCard(entries: LabelledHarms[]): HTMLElement {
  const rows = entries.flatMap(({ label, harms }) =>
    (harms.harm?.checks ?? []).map(({ status, storm, text }) => [
      label,
      formatVerdictText(storm === "" ? text : `${text} in ${storm}`),
      createBadge(status, status === "none" ? "no harm" : status),
    ]),
  );
  return createCard(
    "Checks for harm",
    rows.length > 0
      ? createTable("verdicts", ["Policy", "Against passive", "Verdict"], rows)
      : createNote("A run of an earlier release has no verdict."),
    createNote(
      "Dry-weather overflow is here all river spill before the first rain or over 6 h after the last, which is more than the dry-weather spills of the spill tables.",
    ),
    createNote("The checks do not limit the spill or the count of a single outfall."),
  );
}

export function createHarmCards(entries: LabelledHarms[], linkNode: NodeLinker = formatAsText): HTMLElement {
  const listRows = (label: string, harms: Harm[] | undefined, effect: string) =>
    [...(harms ?? [])]
      .sort((first, second) => getAddedM3(second) - getAddedM3(first))
      .map((harm) => [
        linkNode(harm.name),
        label,
        effect,
        ...[harm.volume_m3, harm.passive_volume_m3, getAddedM3(harm)].map((volumeM3) =>
          formatNumber(volumeM3, 1),
        ),
      ]);
  const rows = [
    ...entries.flatMap(({ label, harms }) => listRows(label, harms.worse_nodes, "street flooding, m³")),
    ...entries.flatMap(({ label, harms }) => listRows(label, harms.worse_outfalls, "river spill, m³")),
    ...entries.flatMap(({ label, countIncreases }) =>
      countIncreases.map(({ outfall, period, count, passiveCount }) => [
        linkNode(outfall),
        label,
        `12/24 count in ${period}`,
        ...[count, passiveCount, count - passiveCount].map(formatSpillCount),
      ]),
    ),
  ];
  const card = createCard(
    "Worse than under passive",
    rows.length > 0
      ? createTable("figures harms", ["Node", "Under", "Kind", "Value", "Passive", "Added"], rows)
      : createNote("No node floods, and no outfall spills, 0.5 m³ more. No outfall has a higher count."),
    entries.some(({ harms }) => harms.worse_nodes?.length)
      ? createNote(
          "A node's volumes here are of only those storms in which it floods more. The table of street flooding sums all storms.",
        )
      : "",
  );
  card.id = "harms";
  return createDiv("grid halves", createVerdictCard(entries), card);
}
