export const ML_PER_M3 = 1e6;
export const SECONDS_PER_HOUR = 3600;

/** An unknown value shows as a dash. */
export function formatNumber(value: number | null | undefined, decimalCount = 0): string {
  if (value === null || value === undefined) {
    return "–";
  }
  const options = { minimumFractionDigits: decimalCount, maximumFractionDigits: decimalCount };
  // Adding 0 turns a negative zero into a positive one.
  return (Number(value.toFixed(decimalCount)) + 0).toLocaleString("en-GB", options);
}

/** A trickle must not round to zero. */
export function formatM3(volumeMl: number): string {
  return volumeMl > 0 && volumeMl < ML_PER_M3 ? "<1" : formatNumber(volumeMl / ML_PER_M3);
}

/** A part must not round to none or to all. */
export function formatPercent(fraction: number | null, decimalCount = 0): string {
  if (fraction === null) {
    return "–";
  }
  const [percent, step] = [100 * fraction, 10 ** -decimalCount];
  if (percent > 0 && percent < step / 2) {
    return `<${formatNumber(step, decimalCount)}%`;
  }
  return percent < 100 && percent >= 100 - step / 2
    ? `>${formatNumber(100 - step, decimalCount)}%`
    : `${formatNumber(percent, decimalCount)}%`;
}

export function formatDuration(durationS: number): string {
  if (durationS < 120) {
    return `${formatNumber(durationS)} s`;
  }
  return durationS < 2 * SECONDS_PER_HOUR
    ? `${formatNumber(durationS / 60)} min`
    : `${formatNumber(durationS / SECONDS_PER_HOUR, 1)} h`;
}

export function formatLevel(depthMm: number): string {
  return `${formatNumber(depthMm / 1000, 2)} m`;
}

export function formatFlow(flowLps: number): string {
  return flowLps > 0 && flowLps < 0.1
    ? "<0.1 L/s"
    : `${formatNumber(flowLps, flowLps > 0 && flowLps < 10 ? 1 : 0)} L/s`;
}

export function formatCount(count: number, noun: string): string {
  return `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
}

export function formatIdentifier(identifier: string): string {
  return identifier.replaceAll("_", " ");
}

/** A meter's total in m³. A suspect volume stands apart from it, since it may not be water. */
export function formatLoggedVolume(totalMl: number, isLowerBound: boolean, suspectMl: number): string {
  const total = !isLowerBound ? formatM3(totalMl) : totalMl > 0 ? `at least ${formatM3(totalMl)}` : "unknown";
  return suspectMl > 0 ? `${total}, and a suspect ${formatM3(suspectMl)}` : total;
}
