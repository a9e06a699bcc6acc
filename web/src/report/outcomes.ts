// The run and its baselines in one form, so that every table can put them side by side.
import type { PolicyOutcome, ReportData } from "../data";
import { sumStreetWater } from "../floods";
import type { Replay } from "./replay";

export interface Outcome extends PolicyOutcome {
  /** Still stored at the end, above what `passive` leaves. */
  residualMl: number;
  /** Street flooding with the ponds, in all and by node. */
  streetMl: number;
  nodeStreetsMl: Map<string, number>;
}

/** The run's own policy is first. */
export function listOutcomes(
  { run, summary, city, annual, baselines }: ReportData,
  replay: Replay | undefined,
): Outcome[] {
  const floods = replay?.spills
    .filter(({ node }) => replay.network.nodes[node].discharge === "flood")
    .map(({ node, volumeMl }) => [replay.network.nodes[node].name, volumeMl] as const);
  const own: PolicyOutcome = {
    ...summary.water,
    policy: run.policy,
    outfalls_ml: city?.outfalls_ml ?? [],
    floods_ml: Object.fromEntries(floods ?? []),
    control: summary.control,
    years: summary.years,
    annual,
  };
  const outcomes = [own, ...baselines];
  const passiveStorageMl = outcomes.find(({ policy }) => policy === "passive")?.final_storage_ml ?? Infinity;
  return outcomes.map((outcome) => {
    const storms =
      outcome === own ? (summary.storms?.length ? summary.storms : [summary.water]) : outcome.storms;
    const ponds = (storms ?? []).map(({ peak_ponds_ml }) => ({ floods_ml: {}, peak_ponds_ml }));
    return {
      ...outcome,
      residualMl: Math.max(0, outcome.final_storage_ml - passiveStorageMl),
      streetMl: [...sumStreetWater(ponds).values()].reduce(
        (sum, volumeMl) => sum + volumeMl,
        outcome.flood_ml,
      ),
      nodeStreetsMl: sumStreetWater([{ floods_ml: outcome.floods_ml }, ...ponds]),
    };
  });
}
