// The audit's verdicts on P1 to P4.
import type { PromiseResult, Summary } from "../data";
import { createAlert, createBadge, createCard, createElement, createNote, createTile } from "../dom";
import { formatNumber } from "../format";
import { COLOURS } from "../palette";

const PROMISE_NAMES: Record<string, string> = {
  P1: "Safety",
  P2: "Log",
  P3: "Conservation",
  P4: "Exclusive grants",
};

function getVerdict({ verdict, violation_count, checked_count }: PromiseResult): string {
  if (violation_count > 0) {
    return "broken";
  }
  if (verdict === "unfinished" || verdict === "incomplete") {
    return "unproven";
  }
  return checked_count > 0 ? "held" : "not_checked";
}

function listPromises({ promises }: Summary, verdict: string): string[] {
  return Object.keys(promises).filter((id) => getVerdict(promises[id]) === verdict);
}

export function createPromiseAlerts(summary: Summary): HTMLElement[] {
  return Object.entries({ broken: "This run broke", unproven: "Evidence is missing for" })
    .filter(([verdict]) => listPromises(summary, verdict).length > 0)
    .map(([verdict, text]) =>
      createAlert(
        `${text} ${listPromises(summary, verdict).join(", ")}.`,
        createElement("a", { href: "#accounts" }, "See the accounts."),
      ),
    );
}

export function createPromiseTile(summary: Summary): HTMLElement {
  const failure = ["broken", "unproven"].find((verdict) => listPromises(summary, verdict).length > 0);
  if (failure) {
    return createTile(
      "promises",
      `${listPromises(summary, failure).join(", ")} ${failure}`,
      "see the accounts below",
      COLOURS.red,
    );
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

export function createPromiseCard({ promises }: Summary): HTMLElement {
  const items = Object.entries(promises).map(([id, promise]) =>
    createElement(
      "li",
      {},
      createElement("strong", {}, `${id} ${PROMISE_NAMES[id]}`),
      createBadge(getVerdict(promise)),
      `${formatNumber(promise.checked_count)} checks, ${formatNumber(promise.violation_count)} violations`,
      ...[...promise.examples, ...(promise.missing_evidence ?? []), ...promise.notes].map(createNote),
    ),
  );
  return createCard("The four promises", createElement("ul", { class: "promises" }, ...items));
}
