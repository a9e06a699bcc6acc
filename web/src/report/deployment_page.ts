// The report of a deployment, which has only what its sites have logged.
import type { Completeness, DeploymentReportData } from "../data";
import {
  type Child,
  createBadge,
  createCard,
  createDiv,
  createElement,
  createNote,
  createSection,
  createTable,
  mountPage,
} from "../dom";
import { formatCount, formatNumber } from "../format";
import { createGlossary } from "../glossary";
import { formatAsText } from "../links";
import { createVerificationCard } from "../log_verification";
import { createModeBadge, resolveLiveMode } from "../modes";
import {
  alignStorage,
  createStorageSummary,
  getInitialPermit,
  listStorageColumns,
  VOLUME_COLUMN_INDEX,
} from "../permits";
import { SortableTable } from "../sortable_table";
import { formatTime, setTimeOrigin } from "../time";
import { createRainSection } from "./recorded_rain";
import { createSpillSection } from "./spills";

function listUnknownIntervals({ unknown_count, unknown_intervals_s }: Completeness): HTMLElement {
  const omittedCount = unknown_count - unknown_intervals_s.length;
  return createDiv(
    "",
    ...unknown_intervals_s.map(([startS, endS]) =>
      createDiv("", `${formatTime(startS)} to ${formatTime(endS)}`),
    ),
    omittedCount > 0 ? `and ${formatNumber(omittedCount)} more in spills.csv` : "",
  );
}

function createCompletenessSection({
  deployment,
  issued_s,
  completeness,
}: DeploymentReportData): HTMLElement {
  const incompleteCount = completeness.filter(({ unknown_count }) => unknown_count > 0).length;
  const isConfirmed = completeness.every(({ unconfirmed_from_s }) => unconfirmed_from_s === null);
  const verdict =
    incompleteCount > 0
      ? `incomplete at ${formatNumber(incompleteCount)} of ${formatCount(completeness.length, "outfall")}`
      : `complete${isConfirmed ? "" : " so far, but its end is not confirmed"}`;
  const rows = completeness.map((outfall) => [
    outfall.name,
    outfall.unknown_count > 0 ? "no" : "yes",
    outfall.unconfirmed_from_s === null ? "" : formatTime(outfall.unconfirmed_from_s),
    listUnknownIntervals(outfall),
  ]);
  return createElement(
    "section",
    { id: "completeness" },
    createElement("h1", {}, `Spill return of ${deployment}: ${verdict}`),
    createNote(`Issued ${formatTime(issued_s)} UTC. The figures of an incomplete outfall are lower bounds.`),
    createCard(
      "What the readings cover",
      createTable("completeness", ["Outfall", "Complete", "Not confirmed since, UTC", "Unknown, UTC"], rows),
    ),
  );
}

function createPermitSection({
  sites,
  storage: plan,
  storage_error,
  revocations,
}: DeploymentReportData): Child {
  if (!plan) {
    return storage_error ? createDiv("notice", storage_error) : "";
  }
  const rows = alignStorage(
    plan,
    sites.map(({ name }) => name),
  ).flatMap((storage, site) => {
    const isStoring = storage?.storage_class !== "never";
    return storage
      ? [
          {
            storage,
            permit: isStoring ? (sites[site].permit ?? getInitialPermit(storage)) : "",
            count: isStoring ? revocations.counts[site] : null,
          },
        ]
      : [];
  });
  const columns = listStorageColumns<(typeof rows)[number]>(formatAsText, [
    {
      title: "Present permit",
      createCell: ({ permit }) => (permit ? createBadge(permit) : "–"),
      getSortKey: ({ permit }) => permit,
    },
    {
      title: "Revocations",
      createCell: ({ count }) => formatNumber(count),
      getSortKey: ({ count }) => count ?? 0,
    },
  ]);
  const table = new SortableTable("storage-sites", columns, VOLUME_COLUMN_INDEX).showRows(rows);
  return createSection(
    "permits",
    "Storage and rain permits",
    ...createStorageSummary(plan),
    createCard("Each site with a gate or a pump", table.element),
  );
}

function createSiteSection({ sites, log_verification }: DeploymentReportData): HTMLElement {
  const rows = sites.map((site) => [
    site.name,
    createModeBadge(site, resolveLiveMode(site.mode)),
    createDiv("", ...site.alarms.map((alarm) => createBadge(resolveLiveMode(alarm)))),
    site.period_modes.length > 0
      ? createDiv("", ...site.period_modes.map((mode) => createModeBadge(site, mode)))
      : "no change",
    site.last_record_s === null ? "none" : formatTime(site.last_record_s),
    ...[site.boot_count, site.shadow_count, site.command_count, site.order_count, site.gap_count].map(
      (count) => formatNumber(count),
    ),
  ]);
  const header = [
    "Site",
    "Present mode",
    "Present alarms",
    "Modes in the period",
    "Last record, UTC",
    "Boots",
    "Proposals",
    "Commands",
    "Orders",
    "Gaps",
  ];
  return createSection(
    "sites",
    "Sites",
    createCard(
      "What each site has logged",
      createNote(
        "The counts are of the period. A proposal is a command that a site in shadow mode logged and did not send.",
      ),
      createTable("figures deployed-sites", header, rows),
    ),
    createVerificationCard(log_verification, formatAsText),
  );
}

export function mountDeploymentReport(data: DeploymentReportData): void {
  setTimeOrigin(data.start_unix_s);
  mountPage(`deployment · ${formatTime(0)} to ${formatTime(data.duration_s)} UTC`).append(
    createCompletenessSection(data),
    createSpillSection(data, formatAsText),
    createRainSection(data.rain),
    createPermitSection(data),
    createSiteSection(data),
    createGlossary(["Site", "Rain permit", "Revoking rain", "Historian", "12/24 count", "Coverage"]),
  );
}
