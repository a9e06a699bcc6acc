// Spill by year and outfall, which is how permits count it.
import type { AnnualRow, YearCapture } from "./data";
import { type Child, createCard, createElement, createNote, createTable } from "./dom";
import { formatNumber, formatPercent } from "./format";

interface AnnualResults {
  annual?: AnnualRow[];
  years?: YearCapture[];
}

/** A row for the percentage captured, and one for each outfall that spilled under any policy. */
function listYearRows(year: number, policies: AnnualResults[]): Child[][] {
  const tables = policies.map(
    ({ annual = [] }) =>
      new Map(
        annual.filter((row) => row.year === year && row.volume_m3 > 0).map((row) => [row.outfall, row]),
      ),
  );
  const captures = policies.flatMap(({ years }) => {
    const fraction = years?.find((entry) => entry.year === year)?.captured_fraction;
    return [createElement("strong", {}, formatPercent(fraction ?? null, 1)), "", ""];
  });
  const formatCells = (row: AnnualRow | undefined) => [
    formatNumber(row?.volume_m3 ?? 0),
    formatNumber(row?.duration_h ?? 0, 1),
    formatNumber(row?.count_12_24 ?? 0),
  ];
  const outfalls = [...new Set(tables.flatMap((table) => [...table.keys()]))];
  return [
    [createElement("strong", {}, "Captured"), String(year), ...captures],
    ...outfalls.map((outfall) => [
      outfall,
      String(year),
      ...tables.flatMap((table) => formatCells(table.get(outfall))),
    ]),
  ];
}

export function createAnnualCard(title: string, resultsByPolicy: Record<string, AnnualResults>): HTMLElement {
  const policies = Object.values(resultsByPolicy);
  const years = new Set(
    policies.flatMap(({ annual = [], years = [] }) => [...years, ...annual].map(({ year }) => year)),
  );
  const header = Object.keys(resultsByPolicy).flatMap((policy) => [`${policy}: m³`, "hours", "12/24 count"]);
  return createCard(
    title,
    createNote("Each year counts only the part of it that the run covers."),
    createTable(
      "figures annual",
      ["Outfall", "Year", ...header],
      [...years].flatMap((year) => listYearRows(year, policies)),
    ),
  );
}
