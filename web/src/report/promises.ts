// The audit's verdicts on P1 to P4.
import type { PromiseResult, Summary, ViolationGroup } from "../data";
import {
  type Child,
  createBadge,
  createCard,
  createElement,
  createNote,
  createTable,
  createTile,
  joinChildren,
} from "../dom";
import { formatCount, formatIdentifier, formatNumber } from "../format";
import type { NodeLinker } from "../links";
import { COLOURS } from "../palette";
import { formatTime } from "../time";
import { createViolationAlert } from "../violations";

const MAX_NAMED_SITE_COUNT = 6;
const PROMISES: Record<string, string> = {
  P1: "Safety: no command breaks a site's limits",
  P2: "Log: every command and spill is logged, and any loss is marked",
  P3: "Conservation: all water is accounted for",
  P4: "Exclusive grants: no capacity is used twice",
};

function getVerdict({ verdict, violation_count, checked_count }: PromiseResult): string {
  if (violation_count > 0) {
    return "broken";
  }
  if (verdict === "unfinished" || verdict === "incomplete") {
    return "unproven";
  }
  if (verdict === "partial") {
    return verdict;
  }
  return checked_count > 0 ? "held" : "not_checked";
}

function listPromises({ promises }: Summary, verdict: string): string[] {
  return Object.keys(promises).filter((id) => getVerdict(promises[id]) === verdict);
}

/** `groups` are of one kind. Each site links to the time of its first violation. */
function describeLocation(groups: ViolationGroup[], linkNode: NodeLinker): Child[] {
  const count = groups.reduce((sum, group) => sum + group.count, 0);
  const [firstS, lastS] = [
    groups.reduce((first, group) => Math.min(first, group.first_ms), Infinity) / 1000,
    groups.reduce((last, group) => Math.max(last, group.last_ms), 0) / 1000,
  ];
  const sites = groups.filter(({ site }) => site !== "").sort((first, second) => second.count - first.count);
  const names = sites
    .slice(0, MAX_NAMED_SITE_COUNT)
    .map((group) => linkNode(group.site, group.first_ms / 1000));
  const period =
    firstS === lastS ? `at ${formatTime(firstS)}` : `from ${formatTime(firstS)} to ${formatTime(lastS)}`;
  return [
    ...(names.length > 0 ? joinChildren(names) : ["The city as a whole"]),
    sites.length > names.length ? ` and ${formatCount(sites.length - names.length, "more site")}` : "",
    `: ${formatCount(count, "violation")}, found ${period} UTC. `,
  ];
}

/** One for each kind of violation, and for each promise that lacks evidence. */
export function createPromiseAlerts(summary: Summary, linkNode: NodeLinker): HTMLElement[] {
  const createEvidenceLink = () => createElement("a", { href: "#promises" }, "See the evidence.");
  const violationAlerts = listPromises(summary, "broken").flatMap((id) => {
    const { violations = [] } = summary.promises[id];
    const title = `This run broke ${id}.`;
    return violations.length === 0
      ? [createViolationAlert(title, "", [createEvidenceLink()])]
      : [...new Set(violations.map(({ kind }) => kind))].map((kind) =>
          createViolationAlert(title, kind, [
            ...describeLocation(
              violations.filter((group) => group.kind === kind),
              linkNode,
            ),
            createEvidenceLink(),
          ]),
        );
  });
  const unprovenIds = listPromises(summary, "unproven");
  const causes = new Set(unprovenIds.flatMap((id) => summary.promises[id].missing_evidence ?? []));
  return unprovenIds.length === 0
    ? violationAlerts
    : [
        ...violationAlerts,
        createViolationAlert(`Evidence is missing for ${unprovenIds.join(", ")}.`, "missing_evidence", [
          [...causes].join("; "),
        ]),
      ];
}

export function createPromiseTile(summary: Summary): HTMLElement {
  const failure = ["broken", "unproven"].find((verdict) => listPromises(summary, verdict).length > 0);
  if (failure) {
    return createTile(
      "promises",
      `${listPromises(summary, failure).join(", ")} ${failure}`,
      "explained at the top",
      COLOURS.red,
    );
  }
  const partialIds = listPromises(summary, "partial");
  if (partialIds.length > 0) {
    return createTile("promises", "none broken", `${partialIds.join(", ")} checked in part`, COLOURS.amber);
  }
  const uncheckedCount = listPromises(summary, "not_checked").length;
  return uncheckedCount > 0
    ? createTile("promises", "none broken", `${uncheckedCount} not checked in this run`, COLOURS.grey)
    : createTile(
        "promises",
        `all ${listPromises(summary, "held").length} held`,
        "safety, log, conservation, grants",
        COLOURS.green,
      );
}

function createEvidence({ violations, examples }: PromiseResult, linkNode: NodeLinker): Child[] {
  if (!violations?.length) {
    return examples.map(createNote);
  }
  const rows = violations.map(({ site, count, first_ms, last_ms, first_example }) => [
    site === "" ? "whole city" : linkNode(site, first_ms / 1000),
    formatNumber(count),
    formatTime(first_ms / 1000),
    formatTime(last_ms / 1000),
    first_example,
  ]);
  return [
    createTable(
      "violations",
      ["Site", "Violations", "First, UTC", "Last, UTC", "The audit's evidence for the first"],
      rows,
    ),
  ];
}

export function createPromiseCard({ promises }: Summary, linkNode: NodeLinker): HTMLElement {
  const items = Object.entries(promises).map(([id, promise]) =>
    createElement(
      "li",
      {},
      createElement("strong", {}, `${id} ${PROMISES[id]}`),
      createBadge(getVerdict(promise)),
      `${formatCount(promise.checked_count, "check")}, ${formatCount(promise.violation_count, "violation")}`,
      createNote(
        Object.entries(promise.parts ?? {})
          .map(([name, { verdict }]) => `${formatIdentifier(name)}: ${verdict}`)
          .join(" · "),
      ),
      ...createEvidence(promise, linkNode),
      ...[...(promise.missing_evidence ?? []), ...promise.notes].map((note) => createNote(`Audit: ${note}`)),
    ),
  );
  const card = createCard("The four promises", createElement("ul", { class: "promises" }, ...items));
  card.id = "promises";
  return card;
}
