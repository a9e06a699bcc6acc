// The state of each site's rain permit over a run.
import { decodeColumn } from "../columns";
import type { Network, ReportPermits, SiteStorage } from "../data";
import { alignStorage, getInitialPermit } from "../permits";

/** In these modes a site has no permit state that its log could show. */
const UNKNOWN_MODES = ["down", "plc_failure", "unknown"];

export interface PermitHistory {
  /** By site. */
  storage: (SiteStorage | undefined)[];
  /** Undefined for a site that never stores. */
  getState(site: number, frame: number): string | undefined;
  /** Exact, and not counted from the frames. */
  getDurationS(site: number, states: string[]): number;
}

export async function decodePermitHistory(
  { storage: plan, states }: ReportPermits,
  { sites, nodes }: Network,
  frameCount: number,
): Promise<PermitHistory> {
  const [codes, durationsS] = await Promise.all([states.modes, states.mode_durations_s].map(decodeColumn));
  const storage = alignStorage(
    plan,
    sites.map(({ node }) => nodes[node].name),
  );
  const resolveCode = (site: number, code: number | undefined) => {
    const entry = storage[site];
    const name = code === undefined ? "unknown" : states.mode_names[code];
    if (!entry || entry.storage_class === "never") {
      return undefined;
    }
    return name === "starting" ? getInitialPermit(entry) : UNKNOWN_MODES.includes(name) ? "unknown" : name;
  };
  const codeCount = states.mode_names.length;
  return {
    storage,
    getState: (site, frame) => resolveCode(site, codes[site * frameCount + frame]),
    getDurationS: (site, names) =>
      durationsS
        .subarray(site * codeCount, (site + 1) * codeCount)
        .reduce(
          (sum, durationS, code) => sum + (names.includes(resolveCode(site, code) ?? "") ? durationS : 0),
          0,
        ),
  };
}
