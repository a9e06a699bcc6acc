// The list of alarms, with acknowledging and shelving. src/operations/dashboard/alarms.h groups and ranks them.
import type { Alarm, AlarmOccurrence, LiveState } from "../data";
import {
  type Child,
  createBadge,
  createButton,
  createDiv,
  createElement,
  createNote,
  joinChildren,
} from "../dom";
import { formatCount, formatDuration, formatIdentifier, formatNumber, SECONDS_PER_HOUR } from "../format";
import type { Selection } from "../selection";
import { formatRecentTime } from "../time";
import { postJson } from "./api";
import type { ConfirmationDialog } from "./confirmation";
import { createField } from "./fields";
import { formatAge } from "./overview";

const ALARM_TITLES = new Map(
  Object.entries({
    flood: "Street flooding",
    spill: "River spill",
    down: "Unreachable",
    cut_off: "Cut off",
    silent: "No recent status",
    plc_failure: "PLC failure",
    plc_defect: "PLC defect",
    fallback: "In fallback",
  }),
);
const ACTION_VERBS = { acknowledge: "Acknowledge", shelve: "Shelve", unshelve: "Unshelve" };
const SHELVING_DURATIONS_S = [1, 4, 8, 24].map((hours) => hours * SECONDS_PER_HOUR);

export function getAlarmTitle(alarm: string): string {
  return ALARM_TITLES.get(alarm) ?? alarm[0].toUpperCase() + formatIdentifier(alarm.slice(1));
}

function listSites(occurrences: AlarmOccurrence[]): number[] {
  return occurrences.flatMap(({ site }) => site ?? []);
}

/** An outage began at some time after the site's last report. */
function describeAge(state: LiveState, { alarm, start_s }: Alarm): string {
  return (["down", "silent"].includes(alarm) ? "last heard " : "") + formatAge(state, start_s);
}

export class AlarmList {
  constructor(
    private readonly selection: Selection,
    private readonly dialog: ConfirmationDialog,
  ) {}

  /** Unless `isCurrent`, the list may lack alarms, and says so. */
  createElements(state: LiveState, isCurrent: boolean): HTMLElement[] {
    const listAlarms = (...states: Alarm["state"][]) =>
      state.alarms.filter((alarm) => states.includes(alarm.state));
    const createList = (id: string, alarms: Alarm[]) =>
      createElement("ul", { id, class: "alarms" }, ...alarms.map((alarm) => this.createItem(state, alarm)));
    const createAcknowledgeAll = (alarms: Alarm[]) =>
      alarms.length > 1 ? this.createActionButtons(state, alarms, ["acknowledge"]) : [];
    const active = listAlarms("unacknowledged", "acknowledged");
    const unknownCount = state.sites.filter(({ mode }) => mode === "unknown").length;
    const emptyNote = active.length === 0 ? "No active alarms." : "";
    const note =
      unknownCount > 0 ? `The alarms of ${formatCount(unknownCount, "site")} are unknown.` : emptyNote;
    const returned = listAlarms("returned");
    return [
      createDiv(
        "panel-heading",
        createElement("h3", {}, "Alarms"),
        ...createAcknowledgeAll(listAlarms("unacknowledged")),
      ),
      createNote(isCurrent ? note : "The present alarms are unknown. This list is not up to date."),
      createList("active-alarms", active),
      createElement(
        "div",
        { class: "panel-heading", ...(returned.length === 0 && { hidden: "" }) },
        createElement("h4", {}, "Returned to normal, unacknowledged"),
        ...createAcknowledgeAll(returned),
      ),
      createList("returned-alarms", returned),
      createElement(
        "details",
        {},
        createElement("summary", {}, `Shelved: ${formatNumber(listAlarms("shelved").length)}`),
        createList("shelved-alarms", listAlarms("shelved")),
      ),
    ];
  }

  private createItem(state: LiveState, alarm: Alarm): HTMLElement {
    const [first] = alarm.occurrences;
    const count = alarm.occurrences.length;
    const consequences = alarm.consequences.map(({ alarm: name, sites }) =>
      createElement(
        "details",
        { "data-key": name },
        createElement(
          "summary",
          {},
          `${getAlarmTitle(name)}, as a result: ${formatCount(sites.length, "site")}`,
        ),
        ...joinChildren(sites.map((site) => this.selection.createLink(this.selection.assets.getSite(site)))),
      ),
    );
    const actions = {
      unacknowledged: ["acknowledge", "shelve"],
      acknowledged: ["shelve"],
      returned: ["acknowledge"],
      shelved: ["unshelve"],
    } as const;
    return createElement(
      "li",
      { class: `${alarm.priority} ${alarm.state}`, "data-key": `${alarm.alarm} ${first.site}` },
      createDiv(
        "alarm-title",
        createBadge(alarm.priority),
        createElement(
          "strong",
          {},
          getAlarmTitle(alarm.alarm) + (count > 1 ? `: ${formatCount(count, "site")}` : ""),
        ),
        createElement("time", {}, describeAge(state, alarm)),
      ),
      createDiv("alarm-assets", ...this.createAssetLinks(state, alarm)),
      createNote(alarm.is_current ? "" : "As last reported. The present state is unknown."),
      ...consequences,
      createDiv(
        "alarm-actions",
        createNote(describeAction(state, alarm)),
        ...this.createActionButtons(state, [alarm], actions[alarm.state]),
      ),
    );
  }

  /** A spill is named by its outfall, and then by the site that logs it. */
  private createAssetLinks({ spills, silent_historians = [] }: LiveState, alarm: Alarm): Child[] {
    const { assets } = this.selection;
    const sites = listSites(alarm.occurrences);
    if (alarm.alarm === "historian_down") {
      return [silent_historians.join(", ") || "Another historian"];
    }
    if (sites.length === 0) {
      return ["The historian"];
    }
    const discharge = alarm.alarm === "spill" ? "river" : alarm.alarm;
    const candidates = spills.filter(
      ({ site, node }) => assets.network.nodes[node].discharge === discharge && sites.includes(site),
    );
    // Once a spill has ended, the state does not say at which of a site's nodes it was.
    const spilling = candidates.filter(({ is_spilling }) => is_spilling && alarm.cleared_s === undefined);
    const nodes = (spilling.length > 0 ? spilling : candidates).map(({ node }) => assets.getNode(node));
    const siteLinks = this.selection.createSiteLinks(sites);
    if (nodes.every(({ site }) => site !== undefined && sites.includes(site))) {
      return siteLinks;
    }
    const nodeLinks = nodes.map((node) => this.selection.createLink(node));
    return [...joinChildren(nodeLinks, spilling.length > 0 ? ", " : " or "), ", logged by ", ...siteLinks];
  }

  private createActionButtons(
    { phase }: LiveState,
    alarms: Alarm[],
    actions: readonly (keyof typeof ACTION_VERBS)[],
  ): HTMLElement[] {
    return (phase === "ended" ? [] : actions).map((action) =>
      createButton(`secondary ${action}`, ACTION_VERBS[action] + (alarms.length > 1 ? " all" : ""), () =>
        this.confirmAction(action, alarms),
      ),
    );
  }

  private getSourceName({ site }: AlarmOccurrence): string {
    return site === null ? "the historian" : this.selection.assets.getSite(site).name;
  }

  private describeShelving({ alarm, occurrences, consequences }: Alarm): HTMLElement[] {
    const sites = occurrences.map((occurrence) => this.getSourceName(occurrence));
    const others = consequences.map(
      ({ alarm: name, sites: { length } }) => `"${getAlarmTitle(name)}" at ${formatCount(length, "site")}`,
    );
    const sentences = [
      `This sets aside "${getAlarmTitle(alarm)}", and any new occurrence of it, at ${sites.join(", ")}.`,
      others.length > 0 ? `It does not shelve what is listed as its result: ${others.join(", ")}.` : "",
    ];
    return [createElement("p", { class: "wide" }, sentences.join(" "))];
  }

  private confirmAction(action: keyof typeof ACTION_VERBS, alarms: Alarm[]): void {
    const occurrences = alarms.flatMap((alarm) => alarm.occurrences);
    const others = occurrences.length > 1 ? ` and ${formatCount(occurrences.length - 1, "other site")}` : "";
    const subject =
      alarms.length > 1
        ? formatCount(alarms.length, "alarm")
        : `"${getAlarmTitle(alarms[0].alarm)}" at ${this.getSourceName(occurrences[0])}${others}`;
    const duration = createElement(
      "select",
      { name: "duration" },
      ...SHELVING_DURATIONS_S.map((durationS) => new Option(formatDuration(durationS), String(durationS))),
    );
    this.dialog.open({
      title: `${ACTION_VERBS[action]} ${subject}?`,
      content:
        action === "shelve"
          ? [...this.describeShelving(alarms[0]), createField("It comes back after", duration)]
          : [],
      buttonText: ACTION_VERBS[action],
      send: (author, operatorKey) =>
        postJson(
          "api/alarms",
          {
            action,
            author,
            duration_s: Number(duration.value),
            occurrences,
          },
          operatorKey,
        ),
    });
  }
}

function describeAction({ time_s }: LiveState, { action, state, cleared_s }: Alarm): string {
  if (!action) {
    return cleared_s === undefined ? "" : `Cleared at ${formatRecentTime(cleared_s, time_s)} UTC`;
  }
  return state === "shelved"
    ? `${cleared_s === undefined ? "" : "Not raised now. "}Shelved by ${action.author} until ${formatRecentTime(action.until_s, time_s)} UTC`
    : `Acknowledged by ${action.author} at ${formatRecentTime(action.time_s, time_s)} UTC`;
}
