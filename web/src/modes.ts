// What a site's logged mode means for the water, given what the site drives.
import { createBadge } from "./dom";

interface SiteEquipment {
  actuators: { is_left_to_model?: boolean }[];
}

const MODE_LABELS = new Map(
  Object.entries({
    sensing: "sensor only",
    left_to_model: "left to the model",
    safety: "suspect sensor",
    unknown: "unknown: no record",
  }),
);

/** A controller that drives nothing takes no decision, so the mode of its decisions does not apply. */
export function resolveSiteMode({ actuators }: SiteEquipment, mode: string): string {
  if (!["starting", "mesh", "local", "shadow", "fallback"].includes(mode)) {
    return mode;
  }
  if (actuators.length === 0) {
    return "sensing";
  }
  return actuators.every(({ is_left_to_model }) => is_left_to_model) ? "left_to_model" : mode;
}

/** The dashboard cannot tell a stopped controller from a failed radio, whereas a run's report knows its faults. */
export function resolveLiveMode(mode: string): string {
  return mode === "down" ? "unreachable" : mode;
}

export function createModeBadge(site: SiteEquipment, mode: string): HTMLElement {
  const resolvedMode = resolveSiteMode(site, mode);
  return createBadge(resolvedMode, MODE_LABELS.get(resolvedMode));
}
