// Spill by year and outfall, which is how permits count it.
import type { AnnualRow } from "./data";
import { createCard, createNote, createTable } from "./dom";
import { formatNumber } from "./format";

/** `tables` has the rows of each policy. A missing row counts as no spill. */
export function createAnnualCard(title: string, tables: [policy: string, rows: AnnualRow[]][]): HTMLElement {
  const entries = new Map<string, { year: number; outfall: string; rows: (AnnualRow | undefined)[] }>();
  tables.forEach(([, rows], column) => {
    for (const row of rows) {
      const key = `${row.year} ${row.outfall}`;
      const entry = entries.get(key) ?? { ...row, rows: tables.map((): AnnualRow | undefined => undefined) };
      entry.rows[column] = row;
      entries.set(key, entry);
    }
  });
  const cells = [...entries.values()]
    .filter(({ rows }) => rows.some((row) => row?.volume_m3))
    .sort((first, second) => first.year - second.year)
    .map(({ year, outfall, rows }) => [
      outfall,
      String(year),
      ...rows.flatMap((row) => [
        formatNumber(row?.volume_m3 ?? 0),
        formatNumber(row?.duration_h ?? 0, 1),
        formatNumber(row?.count_12_24 ?? 0),
      ]),
    ]);
  const header = tables.flatMap(([policy]) => [`${policy}: m³`, "hours", "12/24 count"]);
  return createCard(
    title,
    createNote("Each year counts only the part of it that the run covers."),
    cells.length > 0
      ? createTable("figures annual", ["Outfall", "Year", ...header], cells)
      : createNote("No outfall spilled."),
  );
}
