import type { EventColumns, LiveState, Network, SiteStatus } from "../data";
import { type Child, createBadge, createDiv, createElement, createNote, createTable } from "../dom";
import { formatDuration, formatNumber } from "../format";
import { createEventTable, createSiteHeading, decodeSiteEvents } from "../site_events";
import { fetchJson, getErrorMessage } from "./api";
import { OrderForm } from "./order_form";

export function formatAge(state: LiveState, timeS: number | undefined): string {
  return timeS === undefined ? "never" : `${formatDuration(state.time_s - timeS)} ago`;
}

/** The selected site's last status and records, and the form for orders to it. */
export class LiveSitePanel {
  private readonly heading = createDiv("");
  private readonly status = createElement("div", { id: "site-status" });
  private readonly form = new OrderForm();
  private readonly log = createDiv("site-log");
  private siteIndex?: number;
  readonly element = createDiv("site", this.heading, this.status, this.form.element, this.log);

  constructor(private readonly network: Network) {
    this.element.hidden = true;
  }

  selectSite(siteIndex: number | undefined): void {
    this.siteIndex = siteIndex;
    this.element.hidden = siteIndex === undefined;
    this.log.replaceChildren();
    if (siteIndex !== undefined) {
      this.heading.replaceChildren(...createSiteHeading(this.network, this.network.sites[siteIndex]));
      this.form.showSite(siteIndex, this.network.sites[siteIndex]);
    }
  }

  async showState(state: LiveState): Promise<void> {
    const { siteIndex } = this;
    if (siteIndex === undefined || state.phase === "waiting") {
      this.status.replaceChildren();
      return;
    }
    this.status.replaceChildren(
      createTable("figures", [], this.listFigures(state, siteIndex, state.sites[siteIndex])),
    );
    const log = await this.fetchLog(siteIndex);
    if (siteIndex === this.siteIndex && log.textContent !== this.log.textContent) {
      this.log.replaceChildren(log);
    }
  }

  private listFigures(state: LiveState, siteIndex: number, status: SiteStatus): Child[][] {
    const level =
      status.depth_mm === undefined
        ? "–"
        : `${formatNumber(status.depth_mm / 1000, 2)} m, ${formatAge(state, status.sampled_s)}`;
    return [
      ["Mode", createBadge(status.mode)],
      ["Last heard", formatAge(state, status.heard_s)],
      ["Level", level],
      ...this.network.sites[siteIndex].actuators.map(({ name }, actuator) => [
        name,
        `${formatNumber(status.position_percents?.[actuator])}%`,
      ]),
      ["Unacknowledged records", formatNumber(status.backlog_count)],
      ["Alarms", createDiv("", ...(status.alarms?.map(createBadge) ?? ["none"]))],
    ];
  }

  private async fetchLog(siteIndex: number): Promise<HTMLElement> {
    try {
      const columns = await fetchJson<EventColumns>(`api/events/${siteIndex}`);
      const events = await decodeSiteEvents(columns, this.network.sites.length);
      return createEventTable(events[siteIndex], this.network.sites[siteIndex]);
    } catch (error) {
      return createNote(getErrorMessage(error));
    }
  }
}
