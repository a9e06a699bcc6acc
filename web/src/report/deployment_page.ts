// The report of a deployment, which has only what its sites have logged.
import type { DeployedSite, DeploymentReportData } from "../data";
import {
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
import { createModeBadge, resolveLiveMode } from "../modes";
import { formatTime, setTimeOrigin } from "../time";
import { createSpillSection } from "./spills";

function createSiteSection(sites: DeployedSite[]): HTMLElement {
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
      createNote("A proposal is a command that a site in shadow mode logged and did not send."),
      createTable("figures deployed-sites", header, rows),
    ),
  );
}

export function mountDeploymentReport(data: DeploymentReportData): void {
  setTimeOrigin(data.start_unix_s);
  mountPage(`deployment · ${formatTime(0)} to ${formatTime(data.duration_s)} UTC`).append(
    createSpillSection(data, formatAsText),
    createSiteSection(data.sites),
    createGlossary(["Site", "Historian", "12/24 count", "Coverage"]),
  );
}
