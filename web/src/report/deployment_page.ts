// The report of a deployment, which has only what its sites have logged.
import type { DeploymentReportData } from "../data";
import {
  type Child,
  createBadge,
  createCard,
  createDiv,
  createNote,
  createSection,
  createTable,
  mountPage,
} from "../dom";
import { formatNumber } from "../format";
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
      title: "Last permit",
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
    site.last_record_s === null ? "none" : formatTime(site.last_record_s),
    ...[site.boot_count, site.shadow_count, site.command_count, site.order_count, site.gap_count].map(
      (count) => formatNumber(count),
    ),
  ]);
  const header = [
    "Site",
    "Last mode",
    "Alarms",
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
        "Modes and alarms are the present ones, and the rest is of the period. A proposal is a command that a site in shadow mode logged and did not send.",
      ),
      createTable("figures deployed-sites", header, rows),
    ),
    createVerificationCard(log_verification, formatAsText),
  );
}

export function mountDeploymentReport(data: DeploymentReportData): void {
  setTimeOrigin(data.start_unix_s);
  mountPage(`deployment · ${formatTime(0)} to ${formatTime(data.duration_s)} UTC`).append(
    createSpillSection(data, formatAsText),
    createRainSection(data.rain),
    createPermitSection(data),
    createSiteSection(data),
    createGlossary(["Site", "Rain permit", "Revoking rain", "Historian", "12/24 count", "Coverage"]),
  );
}
