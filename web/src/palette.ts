export const COLOURS = {
  ink: "#1c2733",
  grey: "#748394",
  blue: "#1769c2",
  lightBlue: "#6db3e8",
  teal: "#0c8c7c",
  green: "#1f8a4c",
  amber: "#b96f00",
  red: "#d12f2f",
  purple: "#8a3fc7",
  olive: "#6b6a1e",
  magenta: "#c2287e",
};

/** From empty to surcharged. Each applies from its fraction of a pipe's full depth. */
export const FILL_CLASSES = [
  { from: 0, colour: "#c3d3e0" },
  { from: 0.25, colour: "#86bce6" },
  { from: 0.5, colour: "#3f90d6" },
  { from: 0.75, colour: "#1760ad" },
  { from: 0.99, colour: "#0a2a5c" },
];
export const UNKNOWN_FILL_COLOUR = "#dedede";

const STATE_COLOURS = new Map(
  Object.entries({
    mesh: COLOURS.blue,
    local: COLOURS.teal,
    "equal-filling": COLOURS.purple,
    fallback: COLOURS.amber,
    safety: COLOURS.magenta,
    override: COLOURS.purple,
    lockout: COLOURS.red,
    down: COLOURS.ink,
    unreachable: COLOURS.ink,
    cut_off: COLOURS.olive,
    silent: COLOURS.olive,
    plc_failure: COLOURS.ink,
    spill: COLOURS.red,
    high_level: COLOURS.magenta,
    hardware_trip: COLOURS.magenta,
    suspect_sensor: COLOURS.amber,
    stuck_actuator: COLOURS.amber,
    log_failure: COLOURS.amber,
    log_backlog: COLOURS.amber,
    pending: COLOURS.amber,
    always: COLOURS.teal,
    not_needed: COLOURS.teal,
    under_permit: COLOURS.green,
    revoked_by_rain: COLOURS.blue,
    revoked_by_runoff: COLOURS.purple,
    expired: COLOURS.amber,
    unconfirmed_order: COLOURS.amber,
    high: COLOURS.red,
    medium: COLOURS.amber,
    best: COLOURS.green,
    none: COLOURS.green,
    undecided: COLOURS.amber,
    harm: COLOURS.red,
    held: COLOURS.green,
    partial: COLOURS.amber,
    unproven: COLOURS.amber,
    broken: COLOURS.red,
    running: COLOURS.green,
    waiting: COLOURS.amber,
    catching_up: COLOURS.amber,
    stalled: COLOURS.red,
    disconnected: COLOURS.red,
  }),
);

/** One colour for each policy, mode, reason and alarm, on every page. */
export function getStateColour(state: string): string {
  return STATE_COLOURS.get(state) ?? COLOURS.grey;
}
