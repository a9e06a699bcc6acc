// The data that src/analysis gives to the pages. Keys are as the C++ code writes them.

/** Integers in the form that `decodeColumn` reads. */
export type Column = string;
export type Point = [x: number, y: number];

export interface RunHeading {
  scenario: string;
  policy: string;
  plant: string;
  seed: string;
  start_unix_s: number;
  duration_s: number;
}

export interface NetworkNode {
  name: string;
  position: Point;
  discharge: "flood" | "river" | "treatment" | "other";
}

export interface NetworkLink {
  from: number;
  to: number;
  conduit_mm?: [fullDepth: number, fromOffset: number, toOffset: number];
  vertices?: Point[];
}

export interface Site {
  node: number;
  max_depth_mm: number;
  is_gateway: boolean;
  actuators: { name: string; is_pump: boolean }[];
}

export interface Network {
  is_schematic: boolean;
  nodes: NetworkNode[];
  links: NetworkLink[];
  sites: Site[];
}

export interface EventColumns {
  types: { kind: string; detail: string }[];
  site: Column;
  time_s: Column;
  /** An index into `types`. */
  type: Column;
  actuator: Column;
  /** A setting in percent; for an alarm, 1 if raised and 0 if cleared. */
  value: Column;
}

export interface Order {
  id: number;
  site: number;
  actuator: number;
  action: "override" | "lockout" | "release";
  setting: number;
  expires_s: number;
  author: string;
  submitted_s: number;
  state: "pending" | "acknowledged" | "superseded" | "expired";
}

/** Each array has a value for each frame. Counts and volumes other than storage are cumulative. */
export interface Timeline {
  time_s: number[];
  rain_mm_per_h: number[];
  treated_m3: number[];
  river_spill_m3: number[];
  flood_m3: number[];
  storage_m3: number[];
  /** Only the simulator sees these. */
  radio?: Record<"frame_count" | "collision_count" | "median_news_age_s" | "max_news_age_s", number[]>;
}

/** Each column is a matrix with one value for each frame in each row. */
export interface ReplayColumns {
  depths_mm: Column;
  settings: Column;
  full_setting: number;
  /** Empty unless the simulator ran controllers. */
  is_down: Column;
  outflows: { nodes: number[]; flows_lps: Column };
}

export interface PolicyOutcome {
  policy: string;
  river_spill_ml: number;
  flood_ml: number;
  final_storage_ml: number;
  /** For each node that discharges to the river, in the model's order. */
  outfalls_ml: number[];
}

export interface PromiseResult {
  checked_count: number;
  violation_count: number;
  examples: string[];
  notes: string[];
}

/** The parts of summary.json that the report shows. */
export interface Summary {
  water: {
    inflow_ml: number;
    treated_ml: number;
    river_spill_ml: number;
    flood_ml: number;
    other_outflow_ml: number;
    initial_storage_ml: number;
    final_storage_ml: number;
    imbalance_ml: number;
    continuity_error_percent?: number;
  };
  control: Record<string, number>;
  radio: Record<string, number>;
  promises: Record<string, PromiseResult>;
  run: { missed_deadline_count: number };
}

export interface LoggedSpills {
  name: string;
  volume_ml: number;
  duration_s: number;
  count_12_24: number;
  dry_weather_count: number;
  coverage_fraction: number;
  is_complete: boolean;
}

export interface ReportCity {
  network: Network;
  replay: ReplayColumns;
  outfalls_ml: number[];
}

export interface ReportData {
  run: RunHeading;
  summary: Summary;
  timeline: Timeline;
  events: EventColumns;
  orders: Order[];
  baselines: PolicyOutcome[];
  /** Absent if the scenario has changed or gone. */
  city?: ReportCity;
  logged_spills: LoggedSpills[];
  notices: string[];
}

export interface WatchData {
  run: RunHeading;
  network: Network;
}

export interface SiteStatus {
  mode: string;
  heard_s?: number;
  sampled_s?: number;
  depth_mm?: number;
  backlog_count?: number;
  position_percents?: number[];
  alarms?: string[];
}

export interface LiveState {
  phase: "waiting" | "running" | "ended";
  problem: string;
  time_s: number;
  /** Empty in the phase "waiting". */
  sites: SiteStatus[];
  spills: { site: number; node: number; total_ml: number }[];
  orders: Order[];
}

export type PolicyFigures = Record<string, number | null> & { outfalls_m3: Record<string, number> };

export interface ComparisonRow {
  name: string;
  bound_m3: number | null;
  radio_gain_m3: number | null;
  policies: Record<string, PolicyFigures>;
}

/** comparison.json. */
export interface ComparisonData {
  plant: string;
  seed_count: number;
  storms: ComparisonRow[];
  total: ComparisonRow;
}
