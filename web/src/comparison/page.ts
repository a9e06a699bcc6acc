// The page of `stormmesh compare`. docs/comparison.md defines the metrics.
import { compareIncreases, type CountIncrease, createAnnualCard, listCountIncreases } from "../annual";
import type { ComparisonData, ComparisonRow } from "../data";
import {
  createBadge,
  createCard,
  createDiv,
  createElement,
  createNote,
  createSection,
  createTable,
  createTile,
  mountPage,
} from "../dom";
import { createFloodCard } from "../floods";
import { formatCount, formatNumber, formatPercent, ML_PER_M3 } from "../format";
import { createGlossary } from "../glossary";
import { createHarmCards, createHarmNotices, type LabelledHarms } from "../harms";
import { createOutfallCards } from "../outfalls";
import { COLOURS, getStateColour } from "../palette";
import { createViolationAlert } from "../violations";
import { listBestPolicies, TIE_M3 } from "./ranking";
import { createStormSections, formatFraction, type Metric } from "./storms";

/** A policy without news or without a radio has 0 for those metrics, which shows as a dash. */
const METRIC_TABLES: Record<string, Metric[]> = {
  "Water, m³": [
    ["River spill", "river_m3"],
    ["Street flooding that leaves the sewer", "flood_m3"],
    ["Street flooding in ponds", "ponded_m3"],
    ["Flooding above passive, node by node", "added_flood_m3"],
    ["Still stored", "residual_m3"],
    ["Total spill with the outfalls' weights", "weighted_spill_m3"],
    ["Dry-weather overflow", "dry_weather_overflow_m3"],
    ["Total spill with the best seeds", "best_seed_spill_m3"],
    ["Total spill with the worst seeds", "worst_seed_spill_m3"],
    ["Idle treatment while holding back", "idle_treatment_while_holding_m3"],
    ["Free volume left unused", "unused_room_m3"],
  ],
  "Equipment, radio and promises": [
    ["Promise violations", "violation_count"],
    ["Longest drain-down, h", "drain_down_h", (value) => formatNumber(value, 1)],
    ["Highest gate duty in an hour", "max_gate_duty_fraction", formatFraction],
    ["Hardware trips", "hardware_trip_count"],
    ["Time above limits, site-seconds", "over_limit_site_s"],
    ["News age p99, s", "news_age_p99_s", (ageS) => formatNumber(ageS || null)],
    ["Peak airtime", "peak_airtime_fraction", (fraction) => formatFraction(fraction || null)],
  ],
};

/** One for each kind of violation. */
function createPromiseAlerts({ storms }: ComparisonData): HTMLElement[] {
  const runs = storms.flatMap(({ name, policies }) =>
    Object.entries(policies).map(([policy, { violation_kinds = [] }]) => ({
      label: `${policy} in ${name}`,
      kinds: violation_kinds,
    })),
  );
  return [...new Set(runs.flatMap(({ kinds }) => kinds))].map((kind) => {
    const labels = runs.filter(({ kinds }) => kinds.includes(kind)).map(({ label }) => label);
    return createViolationAlert(
      kind === "missing_evidence" ? "A promise is unproven." : "A promise was broken.",
      kind,
      [
        `${labels.join(", ")}. For the sites and times, run stormmesh report on the run's directory under runs/.`,
      ],
    );
  });
}

function createUnsimulatedNotices({ storms }: ComparisonData): HTMLElement[] {
  return storms.flatMap(({ name, unsimulated_policies: policies = [] }) =>
    policies.length > 0
      ? [
          createDiv(
            "notice unsimulated",
            `In ${name}, no gate or pump is under control with ${policies.join(", ")}. The figures shown are those of passive; stormmesh check says why.`,
          ),
        ]
      : [],
  );
}

/** A policy's increases in all storms; each storm is a record of its own. */
function listStormCountIncreases({ storms }: ComparisonData, policy: string): CountIncrease[] {
  return storms
    .flatMap(({ name, policies }) =>
      listCountIncreases(policies[policy].annual, policies.passive.annual, name),
    )
    .sort(compareIncreases);
}

function describeResult(total: ComparisonRow): string {
  const best = listBestPolicies(total);
  if (best.length === 0) {
    return "No policy kept the promises";
  }
  const spill = `${formatNumber(total.policies[best[0]].spill_m3)} m³ of total spill`;
  const isLeast = Object.values(total.policies).every(
    ({ spill_m3 }) => spill_m3! > total.policies[best[0]].spill_m3! - TIE_M3,
  );
  const passive = best.includes("passive")
    ? ""
    : ` against ${formatNumber(total.policies.passive.spill_m3)} m³ under passive`;
  return `${best.length > 1 ? `Policies ${best.join(", ")} tie for` : `Policy ${best[0]} is`} best${isLeast ? "" : " of those without harm or a broken promise"}, with ${spill}${passive}`;
}

function createPolicyTiles(total: ComparisonRow): HTMLElement {
  const tiles = Object.entries(total.policies).map(([policy, metrics]) => {
    const ponds = metrics.ponded_m3 ? ` and ${formatNumber(metrics.ponded_m3)} in ponds` : "";
    const parts = `river ${formatNumber(metrics.river_m3)} · streets ${formatNumber(metrics.flood_m3)}${ponds} · still stored ${formatNumber(metrics.residual_m3)}`;
    const tile = createTile(policy, `${formatNumber(metrics.spill_m3)} m³`, parts, getStateColour(policy));
    if (metrics.avoided_fraction !== null && policy !== "passive") {
      tile.append(
        createDiv("detail", `avoids ${formatPercent(metrics.avoided_fraction)} of the avoidable spill`),
      );
    }
    if (metrics.violation_count) {
      tile.prepend(createBadge("broken", "promise not kept"));
    } else if (metrics.harm?.status === "harm") {
      tile.prepend(createBadge("harm"));
    } else if (listBestPolicies(total).includes(policy)) {
      tile.prepend(createBadge("best"));
    }
    return tile;
  });
  return createDiv("tiles policies", ...tiles);
}

function createYardstickTiles({
  estimate_m3,
  possible_gain_m3,
  depth_gain_m3,
  bound_m3,
}: ComparisonRow): HTMLElement {
  const entries = [
    ["best-case estimate", estimate_m3, "ideal control with perfect foresight"],
    ["left to gain", possible_gain_m3, "mesh minus the estimate"],
    ["10 cm more depth buys", depth_gain_m3, "the estimate's gain with every limit raised"],
    ["foresight bound", bound_m3, "spill that no control can avoid"],
  ] as const;
  const tiles = entries
    .filter(([, volumeM3]) => Number.isFinite(volumeM3))
    .map(([label, volumeM3, detail]) =>
      createTile(label, `${formatNumber(volumeM3)} m³`, detail, COLOURS.ink),
    );
  return createDiv("tiles yardsticks", ...tiles);
}

function createTotalSection(total: ComparisonRow, harms: LabelledHarms[]): HTMLElement {
  const policies = Object.keys(total.policies);
  const outfalls = Object.keys(total.policies.passive.outfalls_m3).map((name) => ({
    name,
    volumesMl: policies.map((policy) => total.policies[policy].outfalls_m3[name] * ML_PER_M3),
  }));
  const floods = policies.map((policy) => {
    const volumes = Object.entries(total.policies[policy].flooded_nodes_m3);
    return [policy, new Map(volumes.map(([name, volumeM3]) => [name, volumeM3 * ML_PER_M3]))] as const;
  });
  const cards = Object.entries(METRIC_TABLES).map(([title, metrics]) => {
    const rows = metrics.map(([label, key, format = formatNumber]) => [
      label,
      ...policies.map((policy) => format(total.policies[policy][key])),
    ]);
    return createCard(title, createTable("figures", ["", ...policies], rows));
  });
  return createSection(
    "totals",
    "All storms",
    createOutfallCards(policies, listBestPolicies(total)[0] ?? "passive", outfalls),
    createFloodCard(Object.fromEntries(floods)),
    createHarmCards(harms),
    createNote(
      "Each check shows its worst run. The list sums only the runs in which a node is worse, so a better storm hides nothing.",
    ),
    createDiv("grid halves", ...cards),
  );
}

export function mountComparison(data: ComparisonData): void {
  const { storms, total } = data;
  const harms = Object.entries(total.policies).map(([label, metrics]) => ({
    label,
    harms: metrics,
    countIncreases: listStormCountIncreases(data, label),
  }));
  mountPage(
    `comparison · ${formatCount(storms.length, "storm")} · ${formatCount(data.seed_count, "seed")} · ${data.plant} plant`,
  ).append(
    createElement(
      "section",
      { id: "answer" },
      ...createPromiseAlerts(data),
      createElement("h1", {}, describeResult(total)),
      createNote(
        "Total spill is river spill, street flooding and water still stored at the end. " +
          "Volumes are means over the seeds, summed over the storms. Limits are the worst of any run.",
      ),
      ...createHarmNotices(harms),
      ...createUnsimulatedNotices(data),
      createPolicyTiles(total),
      createYardstickTiles(total),
    ),
    ...createStormSections(data),
    createTotalSection(total, harms),
    createSection(
      "years",
      "Spill by year",
      ...storms.map(({ name, policies }) => createAnnualCard(name, policies, data.min_counted_flow_lps)),
    ),
    createGlossary([
      "Total spill",
      "River spill",
      "Street flooding",
      "Still stored",
      "Harm",
      "Captured",
      "Spill event",
      "Passive",
      "Local",
      "Equal-filling",
      "Mesh",
      "Best-case estimate",
      "Foresight bound",
      "12/24 count",
      "Hardware trip",
      "News age",
      "Promises",
    ]),
  );
}
