// The content of study.json, which src/analysis/study writes. docs/study.md defines the figures.
import type { AnnualRow, HarmVerdict, YearCapture } from "../data";

export const POLICIES = ["passive", "mesh"] as const;
export type ByPolicy<Value> = Record<(typeof POLICIES)[number], Value>;

export interface StudyPromise {
  verdict: string;
  checked_count: number;
  violation_count: number;
  /** Those in which it is not known to have held. The example's time counts from `start_s`. */
  segments: { name: string; start_s: number; example: string }[];
}

export interface StudyPolicy {
  water: { inflow_ml: number; river_spill_ml: number; flood_ml: number; ponded_ml: number };
  control: {
    wet_weather_inflow_ml: number;
    gate_move_count: number;
    pump_start_count: number;
    hardware_trip_count: number;
    max_pump_starts_per_hour: number;
    max_gate_reversals_per_hour: number;
    max_gate_duty_fraction: number;
  };
  promises: Record<string, StudyPromise>;
  max_segment_imbalance_ml: number;
  cuts: {
    count: number;
    joined_count: number;
    net_mismatch_ml: number;
    absolute_mismatch_ml: number;
    largest_mismatch_ml: number;
  };
  captured_fraction: number;
  years: YearCapture[];
  annual: AnnualRow[];
}

export interface StudyStorm extends ByPolicy<{ river_spill_ml: number; street_ml: number }> {
  start_s: number;
  depth_mm: number;
  peak_mm_per_h: number;
  added_flood_m3: number;
  /** The text of each limit that it exceeds. */
  harms: string[];
}

export interface StudyRain {
  peak_duration_s: number;
  max_fine_step_s: number;
  /** Each describes missing data. */
  warnings: string[];
  /** `step_s` is 0 in a year without rain. */
  years: { year: number; duration_s: number; depth_mm: number; step_s: number; is_coarse: boolean }[];
}

export interface StudyData {
  scenario: string;
  seed: number;
  start_unix_s: number;
  duration_s: number;
  has_control: boolean;
  min_counted_flow_lps: number;
  cut_tolerance_percent: number;
  pump_phase_ml: number;
  harm: HarmVerdict;
  policies: ByPolicy<StudyPolicy>;
  /** The first is no storm if the record starts dry, and `storm_count` then omits it. */
  storms: StudyStorm[];
  storm_count: number;
  min_flood_ml: number;
  flooded_nodes: ({ name: string } & ByPolicy<{ storm_count: number; street_ml: number }>)[];
  /** With the moves of each gate, or the starts of each pump. */
  actuators: ({ name: string; is_pump: boolean } & ByPolicy<number>)[];
  equivalent_tanks: { outfall: string; volume_ml: number }[];
  rain: StudyRain;
}
