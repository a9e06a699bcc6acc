// Totals of a record as yearly rates. A short record would give a misleading rate, so it keeps its totals.
import { formatNumber, SECONDS_PER_HOUR } from "../format";

const SECONDS_PER_DAY = 24 * SECONDS_PER_HOUR;
const DAYS_PER_YEAR = 365.25;
const MIN_YEAR_DAY_COUNT = 360;

export class RecordPeriod {
  /** As in "3,000 m³ a year". */
  readonly suffix: string;
  /** As in "10.0 years". */
  readonly length: string;
  /** Null for less than a year. */
  readonly yearCount: number | null;

  constructor(durationS: number) {
    const dayCount = durationS / SECONDS_PER_DAY;
    const exactYearCount = dayCount / DAYS_PER_YEAR;
    // A calendar year has no quarter day, and its rate must equal its total.
    const isWhole = Math.abs(exactYearCount - Math.round(exactYearCount)) * DAYS_PER_YEAR <= 1;
    this.yearCount =
      dayCount < MIN_YEAR_DAY_COUNT ? null : isWhole ? Math.round(exactYearCount) : exactYearCount;
    this.length =
      this.yearCount === null
        ? `${formatNumber(dayCount, 1)} days`
        : `${formatNumber(this.yearCount, isWhole ? 0 : 1)} year${this.yearCount === 1 ? "" : "s"}`;
    this.suffix = this.yearCount === null ? `in ${this.length}` : "a year";
  }

  computeRate(total: number): number {
    return total / (this.yearCount ?? 1);
  }
}
