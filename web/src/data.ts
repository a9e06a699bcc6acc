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

export interface DeploymentHeading {
  deployment: string;
  start_unix_s: number;
}

export interface NetworkNode {
  name: string;
  position: Point;
  discharge: "flood" | "river" | "treatment" | "other";
  /** The site that logs the node's spill. */
  logger?: number;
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
  actuators: { name: string; is_pump: boolean; is_left_to_model?: boolean }[];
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
  /** From `origin_s`, so that it fits in 32 bits. */
  time_s: Column;
  origin_s: number;
  /** An index into `types`. */
  type: Column;
  actuator: Column;
  /** A setting in hundredths of a percent; for an alarm, 1 if raised and 0 if cleared. */
  value: Column;
  /** The basis of a command; `depth_mm` is -1 for an event without one. The pressures are in percent. */
  depth_mm: Column;
  own_pressure: Column;
  downstream_pressure: Column;
  allocation_mlps: Column;
  /** `MoveCause` in src/core/protocol/command_basis.h. */
  cause: Column;
}

export interface Order {
  id: number;
  site: number;
  actuator: number;
  action: "override" | "lockout" | "release" | "remove";
  /** The order that a release or a removal ends. */
  target?: number;
  setting: number;
  expires_s: number;
  author: string;
  submitted_s: number;
  state: string;
  /** Absent unless it has been in force. */
  acknowledged_s?: number;
  /** When it ceased to be in force, and the order that ended it unless it expired. */
  ended_s?: number;
  ended_by?: number;
  /** Its end is on its way, and the site has not confirmed that yet. */
  is_ending?: boolean;
  /** In the dashboard: why an override in force has no effect, "pump_running" for a lockout, or "unreachable" for any order. */
  obstacle?: string;
  /** In the dashboard, if `state` is "unknown" because the historian has not caught up with the site. */
  last_known_state?: string;
  /** The PLC had lost this lockout, and its site latched it again from its own log. */
  restored?: boolean;
  /** The PLC has lost this lockout, and the historian sends it again. It has `ended_s`. */
  is_resent?: boolean;
  /** This pending override is no longer sent, but its site has yet to refuse it. */
  is_withdrawn?: boolean;
  /** The outcome with which its site has ended it. */
  end_cause?: string;
  /** Why the historian did not take it. */
  refusal?: string;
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

export interface ModeColumns {
  /** Indices into `mode_names`, with a row for each site and a value for each frame. Empty under a policy without controllers. */
  modes: Column;
  /** Exact, with a row for each site and a value for each of `mode_names`. */
  mode_durations_s: Column;
  mode_names: string[];
}

/** Each column is a matrix with one value for each frame in each row. */
export interface ReplayColumns extends ModeColumns {
  depths_mm: Column;
  settings: Column;
  full_setting: number;
  outflows: { nodes: number[]; volumes_ml: number[]; flows_mlps: Column };
}

export interface SiteStorage {
  site: string;
  storage_class: "always" | "under_permit" | "never";
  reason: string;
  /** What it can hold, or could under a permit. */
  volume_m3: number;
  /** 0 if no rain stops it. */
  revoking_mm_per_h: number;
  /** The names of the sites whose gauges cover it. */
  gauges: string[];
}

export interface StoragePlan {
  /** Those with actuators. */
  sites: SiteStorage[];
  gauge_gains: string[];
}

/** Both are absent for a policy other than `mesh`, and for the directory of an earlier release. */
export interface StorageFile {
  storage?: StoragePlan;
  storage_error?: string;
}

export interface Revocations {
  /** By site. */
  counts: number[];
  /** One for each of `Summary.storms`. */
  storms: { site_count: number; first_s: number | null }[];
}

export interface ReportPermits {
  storage: StoragePlan;
  /** Its modes are the permit's states. */
  states: ModeColumns;
  revocations: Revocations;
}

/** By node: the water that left over its rim, and the most that stood above it. */
export interface StreetWater {
  floods_ml: Record<string, number>;
  peak_ponds_ml?: Record<string, number>;
}

export interface StormOutcome extends StreetWater {
  start_s: number;
  river_spill_ml: number;
}

/** The sites of whose log or levels the store cannot prove all. */
export type LogVerification = {
  site: string;
  unverified_end_count: number;
  lost_end_count: number;
  unverified_row_count: number;
  last_s: number;
}[];

export interface PolicyOutcome {
  policy: string;
  river_spill_ml: number;
  flood_ml: number;
  final_storage_ml: number;
  /** For each node that discharges to the river, in the model's order. */
  outfalls_ml: number[];
  /** By name, for the nodes that flooded. */
  floods_ml: Record<string, number>;
  control: Record<string, number>;
  years?: YearCapture[];
  annual?: AnnualRow[];
  storms?: StormOutcome[];
  /** In the `passive` baseline: where the reported run is worse. */
  harms?: Harms;
}

/** The violations of one kind at one site, or in the whole city if `site` is empty. */
export interface ViolationGroup {
  kind: string;
  site: string;
  count: number;
  first_ms: number;
  last_ms: number;
  first_example: string;
}

export interface PromiseResult {
  checked_count: number;
  violation_count: number;
  /** This and the next two are absent from the summaries of earlier releases. */
  violations?: ViolationGroup[];
  verdict?: string;
  missing_evidence?: string[];
  /** Only P4 has them. */
  parts?: Record<string, { verdict: string }>;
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
    peak_ponds_ml?: Record<string, number>;
    other_outflow_ml: number;
    initial_storage_ml: number;
    final_storage_ml: number;
    imbalance_ml: number;
    continuity_error_percent?: number;
  };
  years?: YearCapture[];
  storms?: StormOutcome[];
  control: Record<string, number>;
  radio: Record<string, number>;
  promises: Record<string, PromiseResult>;
  run: { missed_deadline_count: number };
}

export interface LoggedSpills {
  name: string;
  volume_ml: number;
  /** What the meter counted that may not be water. `volume_ml` leaves it out. */
  suspect_ml: number;
  /** It includes a record that has no replica yet. */
  is_provisional: boolean;
  /** False if only a level shows one of the spills. */
  has_every_volume: boolean;
  spill_count: number;
  duration_s: number;
  count_12_24: number;
  /** Null if none is known to be in dry weather, and some may be. */
  dry_weather_count: number | null;
  unknown_weather_count: number;
  coverage_fraction: number;
  is_complete: boolean;
}

export interface SingleSpill {
  /** An index into `ReportData.logged_spills`. */
  outfall: number;
  start_s: number;
  end_s: number;
  duration_s: number;
  /** Null if only a level shows the spill. */
  volume_ml: number | null;
  is_dry_weather: boolean | null;
}

/** A node that floods more, or an outfall that spills more, than under `passive`. */
export interface Harm {
  name: string;
  volume_m3: number;
  passive_volume_m3: number;
}

export interface HarmVerdict {
  status: "none" | "undecided" | "harm";
  text: string;
  checks: { status: HarmVerdict["status"]; storm: string; text: string }[];
}

export interface Harms {
  /** Absent for `passive` itself, and for the runs of earlier releases. */
  harm?: HarmVerdict;
  worse_nodes: Harm[];
  worse_outfalls: Harm[];
}

export interface YearCapture {
  year: number;
  captured_fraction: number;
}

/** A row of annual.csv. */
export interface AnnualRow {
  year: number;
  outfall: string;
  volume_m3: number;
  duration_h: number;
  count_12_24: number;
}

export interface InjectedFault {
  kind: string;
  start_s: number;
  duration_s: number;
  sites: number[];
}

export interface ReportCity {
  faults: InjectedFault[];
  network: Network;
  replay: ReplayColumns;
  outfalls_ml: number[];
}

export interface SpillData {
  logged_spills: LoggedSpills[];
  /** Those in dry weather and the largest of `spill_count` spills, in order of time. */
  spills: SingleSpill[];
  spill_count: number;
  /** A deployment counts any flow. */
  min_counted_flow_lps?: number;
}

export interface DeployedSite {
  name: string;
  mode: string;
  /** Those that it entered or booted into in the period. */
  period_modes: string[];
  alarms: string[];
  actuators: { is_left_to_model: boolean }[];
  last_record_s: number | null;
  boot_count: number;
  shadow_count: number;
  command_count: number;
  order_count: number;
  gap_count: number;
  /** Its last logged state. */
  permit: string | null;
}

/** Of several gauges, `depth_mm` and `coverage_fraction` are the means. A depth is null if nothing was recorded. */
export interface RainSummary {
  depth_mm: number | null;
  max_depth_mm: number | null;
  coverage_fraction: number;
}

export interface RecordedRain {
  gauges: (RainSummary & { site: string })[];
  days: (RainSummary & { start_s: number })[];
}

export interface Completeness {
  name: string;
  /** No reading has confirmed the time from here to the end of the period. */
  unconfirmed_from_s: number | null;
  unknown_count: number;
  /** The first of those. */
  unknown_intervals_s: [start: number, end: number][];
}

export interface DeploymentReportData extends SpillData, StorageFile {
  deployment: string;
  issued_s: number;
  completeness: Completeness[];
  rain: RecordedRain;
  revocations: Revocations;
  log_verification: LogVerification;
  start_unix_s: number;
  duration_s: number;
  sites: DeployedSite[];
}

export interface ReportData extends SpillData {
  run: RunHeading;
  summary: Summary;
  timeline: Timeline;
  events: EventColumns;
  /** The part of the run that `events` covers. */
  event_window_s: [from: number, to: number];
  orders: Order[];
  /** The last may be "unrestricted". */
  baselines: PolicyOutcome[];
  permits?: ReportPermits;
  /** Absent without a historian. */
  log_verification?: LogVerification;
  /** Absent if the scenario has changed or gone. */
  city?: ReportCity;
  /** The sites whose log has not reached the historian up to the end of the run. */
  incomplete_log_count: number;
  /** Absent from the runs of earlier releases. */
  annual?: AnnualRow[];
  notices: string[];
}

export interface WatchData extends StorageFile {
  run: RunHeading | DeploymentHeading;
  network: Network;
  /** /api/state has the same one while its indices are those of `network`. */
  network_id: string;
  max_override_s: number;
  /** In UTF-8. */
  max_author_bytes: number;
}

export interface SiteStatus {
  /** As last reported, or else "down", "cut_off", "silent", "plc_failure", "retired" or "unknown". */
  mode: string;
  /** Set by the page while it is out of date: every field is then only the last known value. */
  is_out_of_date?: boolean;
  /** What a restarted historian knows of the site. Absent once it has caught up with the site's log. */
  catch_up?: "unknown" | "reporting" | "orders_known";
  /** The neighbours that report it as down. */
  witnesses?: number[];
  heard_s?: number;
  sampled_s?: number;
  depth_mm?: number;
  backlog_count?: number;
  position_percents?: (number | null)[];
  are_left_to_model?: boolean[];
  alarms?: string[];
  /** The permit's state in the newest record that has arrived, and that record's time. */
  permit?: string;
  permit_logged_s?: number;
}

export interface RainGauge {
  site: number;
  state: "counting" | "dead" | "unknown";
  /** These three are absent until the gauge's first record has arrived. */
  logged_s?: number;
  last_hour_mm?: number;
  is_lower_bound?: boolean;
}

export interface AlarmOccurrence {
  alarm: string;
  /** Null for an alarm of the whole store. */
  site: number | null;
  raised_ms: number;
}

/** The occurrences that have one cause. */
export interface Alarm {
  alarm: string;
  priority: "high" | "medium" | "low";
  state: "unacknowledged" | "acknowledged" | "returned" | "shelved";
  /** Oldest first. */
  occurrences: AlarmOccurrence[];
  consequences: { alarm: string; sites: number[] }[];
  /** False if it is only the last word of sites that do not report now. */
  is_current: boolean;
  /** By the earliest status or record that shows it. */
  start_s: number;
  /** Of a returned alarm, or of a shelved one that is not raised now. */
  cleared_s?: number;
  /** The action that acknowledged or shelved it. */
  action?: { author: string; time_s: number; until_s: number };
}

export interface LiveState {
  /** The names behind the alarm `historian_down`. */
  silent_historians?: string[];
  phase: "waiting" | "catching_up" | "running" | "stalled" | "ended";
  problem: string;
  /** The sites whose records the historian may still lack. */
  missing_sites: number[];
  time_s: number;
  /** How far the present is past `time_s`, which stops with the historian. */
  stalled_s: number;
  /** Seconds of `time_s` for each real second; 0 once a run has ended. */
  clock_speed: number;
  /** This and the arrays below are empty in the phase "waiting". */
  sites: SiteStatus[];
  spills: {
    site: number;
    node: number;
    total_ml: number;
    is_spilling: boolean;
    has_unknown_volume: boolean;
    /** What the meter counted that may not be water. `total_ml` leaves it out. */
    suspect_ml?: number;
    /** It includes a record that has no replica yet. */
    is_provisional?: boolean;
    /** These two are of the spills that only a level has shown. */
    level_spill_s?: number;
    level_count_12_24?: number;
  }[];
  /** The river nodes of which it is not known whether they spill now. */
  unknown_outfalls?: number[];
  /** The old names of renamed outfalls. */
  former_outfalls?: number[];
  rain_gauges: RainGauge[];
  orders: Order[];
  /** Most urgent first. */
  alarms: Alarm[];
}

export interface SiteHistory extends EventColumns {
  /** Of the newest events, those that have no replica yet. */
  provisional_count: number;
  /** Statuses are missing before each of `gap_indices`. */
  statuses: {
    gap_indices: number[];
    time_s: number[];
    /** Null while the sensor is suspect. */
    depth_mm: (number | null)[];
    position_percents: (number | null)[][];
  };
}

export type PolicyMetrics = Record<string, number | null> &
  Partial<Harms> & {
    outfalls_m3: Record<string, number>;
    flooded_nodes_m3: Record<string, number>;
    violation_kinds?: string[];
    annual?: AnnualRow[];
    years?: YearCapture[];
  };

export interface ComparisonRow {
  name: string;
  bound_m3: number | null;
  estimate_m3: number | null;
  possible_gain_m3: number | null;
  depth_gain_m3: number | null;
  /** In a storm's row: the policies that command no actuator, and so have the results of `passive`. */
  unsimulated_policies?: string[];
  policies: Record<string, PolicyMetrics>;
}

/** comparison.json. */
export interface ComparisonData {
  plant: string;
  seed_count: number;
  min_counted_flow_lps: number;
  storms: ComparisonRow[];
  total: ComparisonRow;
}
