import { COLOURS } from "../palette";
import type { CaseName, ReplayData } from "./data";

export interface ReplayCase {
  name: CaseName;
  label: string;
  colour: string;
  /** It is the one that happened, so the measured levels should follow it. */
  isOperated: boolean;
}

/** `operated` is left out where it is one of the other two. */
export function listCases({ controlled_site_count, commandable_site_count }: ReplayData): ReplayCase[] {
  const isPassive = controlled_site_count === 0;
  const isPartial = !isPassive && controlled_site_count < commandable_site_count;
  const cases: ReplayCase[] = [
    { name: "passive", label: "without control", colour: COLOURS.grey, isOperated: isPassive },
    {
      name: "operated",
      label: isPartial ? "as operated" : "with control",
      colour: COLOURS.blue,
      isOperated: true,
    },
    { name: "mesh", label: "with all in control", colour: COLOURS.teal, isOperated: false },
  ];
  return cases.filter(({ name }) =>
    name === "operated" ? !isPassive : name === "passive" || isPassive || isPartial,
  );
}
