// What the historian cannot prove about the sites' logs.
import type { LogVerification } from "./data";
import { createCard, createNote, createTable } from "./dom";
import { formatNumber } from "./format";
import type { NodeLinker } from "./links";
import { formatTime } from "./time";

export function createVerificationCard(sites: LogVerification, linkNode: NodeLinker): HTMLElement {
  const title = "What the log cannot prove";
  if (sites.length === 0) {
    return createCard(title, createNote("Every past boot closed its log, and every row has had a checksum."));
  }
  const rows = sites.map((site) => [
    linkNode(site.site),
    ...[site.unverified_end_count, site.lost_end_count, site.unverified_row_count].map((count) =>
      formatNumber(count),
    ),
    formatTime(site.last_s),
  ]);
  return createCard(
    title,
    createNote(
      "A boot that a crash or a power cut ended has no closing record: nothing shows a loss, but an old image of the site's disk could hide one. " +
        "A row that was once stored without a checksum may have been damaged then.",
    ),
    createTable(
      "figures log-verification",
      ["Site", "Boots with an unverified end", "Boots with a lost end", "Unverified rows", "Latest, UTC"],
      rows,
    ),
  );
}
