import type { Asset } from "../assets";
import type { LiveState, SiteHistory } from "../data";
import { type Child, createBadge, createDiv, createElement, createNote, createTable } from "../dom";
import { updateChildren } from "../dom_update";
import { formatLevel, formatNumber } from "../format";
import { resolveLiveMode } from "../modes";
import { isOrderInForce } from "../orders";
import type { Selection } from "../selection";
import { SiteCharts } from "../site_charts";
import { createEventList, decodeSiteEvents, type SiteEvent } from "../site_events";
import { createActiveOrderList } from "./active_orders";
import { fetchJson, getErrorMessage } from "./api";
import type { OrderForm } from "./order_form";
import {
  createSpillingBadge,
  createStatusBadge,
  formatAge,
  formatSpillTotal,
  hasSuspectSensor,
  isLogIncomplete,
  isReporting,
} from "./overview";
import type { PermitCard } from "./permit_card";

const OUTAGE_EXPLANATIONS = new Map(
  Object.entries({
    down: "This site is unreachable: its controller or its radio has failed. If it is the controller, its gates and pumps return to their own operation after 60 s, unless they are locked out.",
    cut_off: "This site is cut off: its path to the historian is broken. It may well be working.",
    silent: "This site's status is overdue, and no neighbour says why.",
    plc_failure: "The controller gets no answer from this site's PLC, so it can neither measure nor command.",
    retired: "This site has been removed or revoked, so it no longer reports.",
    unknown: "This site has not reported since the historian started.",
  }),
);

/** The selected asset's spill, and its site's status, history, orders and records. */
export class LiveAssetDetails {
  private readonly status = createElement("div", { id: "asset-status" });
  private readonly charts = new SiteCharts();
  private readonly log = createDiv("site-log");
  readonly elements: HTMLElement[];
  /** Of the selected site. */
  private events: SiteEvent[] = [];
  private readonly fetchingSites = new Set<number>();

  constructor(
    private readonly selection: Selection,
    private readonly form: OrderForm,
    private readonly permits: PermitCard,
    private state: LiveState,
  ) {
    this.elements = [this.form.element, this.status, this.charts.element, this.log];
  }

  showAsset(asset: Asset): void {
    this.events = [];
    this.charts.element.hidden = true;
    this.log.replaceChildren();
    this.form.showAsset(asset);
  }

  showState(asset: Asset, state: LiveState): void {
    this.state = state;
    this.form.showState(state);
    this.showStatus(asset);
    if (asset.site !== undefined && state.sites.length > 0 && !this.fetchingSites.has(asset.site)) {
      void this.fetchHistory(asset.site);
    }
  }

  private showStatus(asset: Asset): void {
    const { site } = asset;
    if (this.state.sites.length === 0) {
      updateChildren(this.status, []);
      return;
    }
    const rows = [...(site === undefined ? [] : this.listSiteRows(site)), ...this.listSpillRows(asset)];
    const hasActuators = site !== undefined && this.selection.assets.listActuators(site).length > 0;
    updateChildren(this.status, [
      createDiv("notice", ...(site === undefined ? [] : this.explainOutage(site))),
      createTable("readings", [], rows),
      hasActuators ? createActiveOrderList(this.selection, this.state, site) : "",
    ]);
  }

  private explainOutage(site: number): Child[] {
    const { mode, witnesses } = this.state.sites[site];
    const explanation = OUTAGE_EXPLANATIONS.get(mode);
    const evidence = witnesses ? [" Reported by ", ...this.selection.createSiteLinks(witnesses), "."] : [];
    return explanation ? [explanation, ...evidence] : [];
  }

  private listSiteRows(site: number): Child[][] {
    const { state } = this;
    const status = state.sites[site];
    const createReading = (text: string | undefined, ...notes: Child[]) => {
      const age = formatAge(state, status.sampled_s);
      return text && isReporting(status)
        ? createDiv("", createElement("strong", {}, text), `, ${age}`, ...notes)
        : createDiv("", createElement("strong", {}, "unknown"), text ? `; was ${text}, ${age}` : "");
    };
    const level = status.depth_mm === undefined ? undefined : formatLevel(status.depth_mm);
    const levelReading =
      level && hasSuspectSensor(status)
        ? createDiv("", createElement("strong", {}, "unknown"), `; the suspect sensor last read ${level}`)
        : createReading(level);
    const positions = this.selection.assets.listActuators(site).map(({ name }, actuator) => {
      const percent = status.position_percents?.[actuator] ?? undefined;
      const note = createNote(this.explainPosition(site, actuator, percent));
      const label = status.are_left_to_model?.[actuator] ? `${name}, left to the model` : name;
      return [label, createReading(percent === undefined ? undefined : `${percent}%`, note)];
    });
    return [
      [
        "Mode",
        createDiv(
          "",
          ...(status.is_out_of_date ? [createElement("strong", {}, "unknown"), "; was "] : []),
          createStatusBadge(this.selection.assets.network.sites[site], status),
          isReporting(status) || status.is_out_of_date ? ` ${formatAge(state, status.sampled_s)}` : "",
        ),
      ],
      ["Level", levelReading],
      ...positions,
      ...this.permits.listSiteRows(state, site),
      [
        "Alarms",
        createDiv(
          "",
          ...(status.alarms?.map((alarm) => createBadge(resolveLiveMode(alarm))) ?? [
            isReporting(status) ? "none" : "unknown",
          ]),
        ),
      ],
      [
        "Last heard",
        formatAge(state, status.heard_s) +
          (status.backlog_count ? `, ${formatNumber(status.backlog_count)} records to come` : ""),
      ],
    ];
  }

  /** What the orders and the log know that the measured position does not show. */
  private explainPosition(site: number, actuator: number, percent: number | undefined): string {
    const { state } = this;
    const lockout = state.orders.find(
      (order) =>
        order.site === site &&
        order.actuator === actuator &&
        order.action === "lockout" &&
        !order.obstacle &&
        isOrderInForce(order),
    );
    if (lockout) {
      return `locked out ${formatAge(state, lockout.acknowledged_s)}`;
    }
    const command = this.events.findLast((event) => event.kind === "command" && event.actuator === actuator);
    // A log that is behind lacks the last command.
    if (!command || Math.round(command.value) === percent || isLogIncomplete(state.sites[site])) {
      return "";
    }
    const age = formatAge(state, command.timeS);
    return command.detail === "hardware"
      ? `handed over to its own logic ${age}`
      : `newest command received: ${command.value}%, ${age}`;
  }

  /** The node's own spill, and those that its controller logs. */
  private listSpillRows({ node, site }: Asset): Child[][] {
    const { selection, state } = this;
    const { discharge, logger } = selection.assets.network.nodes[node];
    const spills = state.spills.filter((spill) => spill.node === node || spill.site === site);
    if (
      logger !== undefined &&
      (discharge === "river" || site === undefined) &&
      !spills.some((spill) => spill.node === node)
    ) {
      spills.push({ site: logger, node, total_ml: 0, is_spilling: false, has_unknown_volume: false });
    }
    return spills.map((spill) => [
      spill.node === node
        ? "Logged spill"
        : createDiv("", "Spill at ", selection.createLink(selection.assets.getNode(spill.node))),
      createDiv(
        "",
        createElement("strong", {}, `${formatSpillTotal(state, spill)} m³ `),
        createSpillingBadge(state, spill),
        createNote(
          `the total of all its spills; site last heard: ${formatAge(state, state.sites[spill.site].heard_s)}`,
        ),
      ),
    ]);
  }

  private async fetchHistory(siteIndex: number): Promise<void> {
    const { selection } = this;
    const { sites } = selection.assets.network;
    this.fetchingSites.add(siteIndex);
    try {
      const history = await fetchJson<SiteHistory>(`api/events/${siteIndex}`);
      const events = (await decodeSiteEvents(history, sites.length))[siteIndex];
      if (selection.asset?.site === siteIndex) {
        this.events = events;
        this.showStatus(selection.asset);
        this.showHistory(siteIndex, history);
      }
    } catch (error) {
      if (selection.asset?.site === siteIndex) {
        updateChildren(this.log, [createNote(getErrorMessage(error))]);
      }
    }
    this.fetchingSites.delete(siteIndex);
  }

  private showHistory(siteIndex: number, { statuses, provisional_count }: SiteHistory): void {
    const site = this.selection.assets.network.sites[siteIndex];
    const isIncomplete = isLogIncomplete(this.state.sites[siteIndex]);
    this.charts.element.hidden = statuses.time_s.length === 0;
    // A point without a value breaks the line.
    const insertGaps = (values: number[], getGapValue: (index: number) => number = () => NaN) =>
      values.flatMap((value, index) =>
        statuses.gap_indices.includes(index) ? [getGapValue(index), value] : [value],
      );
    this.charts.showSite(site, {
      timesS: insertGaps(statuses.time_s, (index) => statuses.time_s[index] - 1),
      depthsMm: insertGaps(statuses.depth_mm.map((depthMm) => depthMm ?? NaN)),
      positionPercents: statuses.position_percents.map((percents) =>
        insertGaps(percents.map((percent) => percent ?? NaN)),
      ),
      hasPoints: true,
      endS: this.state.time_s + this.state.stalled_s,
    });
    updateChildren(this.log, [
      createElement("h4", {}, "Commands and events"),
      createNote(isIncomplete ? "This site's log is behind, so its newest events may be missing." : ""),
      createNote(
        provisional_count > 0 ? `Provisional, with no replica yet: the newest ${provisional_count}.` : "",
      ),
      createEventList(this.events, site, isIncomplete ? "" : "It has logged no command, mode or alarm."),
    ]);
  }
}
