// The content of replay.json, with the series that only the page has. docs/replay.md defines the figures.
import type { Column } from "../data";

export type CaseName = "passive" | "operated" | "mesh";

export interface ReplaySite {
  name: string;
  mode: string | null;
  fit: {
    sample_count: number;
    efficiency: number | null;
    rms_error_m: number;
    mean_error_m: number;
    peak_error_m: number;
    is_poor: boolean;
  } | null;
}

/** Each column has the highest level in mm, by site and then frame. A measured level of -1 is no reading. */
export interface ReplaySeries extends Record<CaseName | "measured", Column> {
  frame_s: number;
  rain_mm_per_h: number[];
}

export interface ReplayData {
  start_unix_s: number;
  duration_s: number;
  answer: string;
  qualifications: { kind: string; text: string }[];
  controlled_site_count: number;
  commandable_site_count: number;
  cases: Record<
    CaseName,
    { river_spill_ml: number; seed_river_spills_ml: number[]; flood_ml: number; ponded_ml: number }
  >;
  outfalls: ({ name: string; metered_ml: number; is_metered_in_full: boolean } & Record<
    `${CaseName}_ml`,
    number
  >)[];
  gauges: { site: string; depth_mm: number; gap_s: number }[];
  unmeasured_gauges: string[];
  sites: ReplaySite[];
  series: ReplaySeries;
}
