import { AssetIndex } from "../assets";
import type { LiveState, WatchData } from "../data";
import {
  type Child,
  createAlert,
  createBadge,
  createCard,
  createDiv,
  createElement,
  createNote,
  describeRun,
  mountPage,
} from "../dom";
import { updateChildren } from "../dom_update";
import { formatCount } from "../format";
import { createGlossary } from "../glossary";
import { createOrderTable } from "../orders";
import { Selection } from "../selection";
import { formatTime, setTimeOrigin } from "../time";
import { Workspace } from "../workspace";
import { createActiveOrderList } from "./active_orders";
import { AlarmList } from "./alarms";
import { fetchJson, getErrorMessage, LoginError } from "./api";
import { LiveAssetDetails } from "./asset_details";
import { ConfirmationDialog } from "./confirmation";
import { mountLogin } from "./login_page";
import { OrderForm } from "./order_form";
import { createLiveTiles, createMapState, markStateOutOfDate, SITE_HIGHLIGHTS } from "./overview";
import { PermitCard } from "./permit_card";
import { createRainTable } from "./rain_table";
import { createSessionMenu, type Session } from "./session";
import { createSpillTable } from "./spill_table";

const POLL_PERIOD_MS = 1000;
/** An update waits this long at most for a pressed pointer, so that no row moves in the middle of a click. */
const MAX_CLICK_DURATION_MS = 1500;

class DashboardPage {
  private readonly clock = createElement("div", { id: "clock" });
  private readonly notices = createElement("div", { id: "notices", role: "alert" });
  private readonly tiles = createElement("div", { id: "tiles", class: "tiles" });
  private readonly activeOrders = createElement("div", { id: "active-orders" });
  private readonly orders = createElement("div", { id: "orders" });
  private readonly spillNote = createNote("");
  private readonly spills: ReturnType<typeof createSpillTable>;
  private readonly rainGauges: ReturnType<typeof createRainTable>;
  private readonly rainCard: HTMLElement;
  private readonly permits: PermitCard;
  private readonly networkId: string;
  private readonly dialog: ConfirmationDialog;
  private readonly selection: Selection;
  private readonly workspace: Workspace;
  private readonly alarmList: AlarmList;
  private readonly details: LiveAssetDetails;
  private state: LiveState = {
    phase: "waiting",
    problem: "",
    missing_sites: [],
    time_s: 0,
    stalled_s: 0,
    clock_speed: 0,
    sites: [],
    spills: [],
    rain_gauges: [],
    orders: [],
    alarms: [],
  };
  private connectionError = "";
  /** By the wall clock, which also runs while the device sleeps. */
  private receivedAtMs = 0;
  private pressedAtMs = -Infinity;

  constructor(
    data: WatchData,
    private readonly session: Session,
  ) {
    const { run, network, network_id, max_override_s, max_author_bytes } = data;
    this.networkId = network_id;
    const dialog = (this.dialog = new ConfirmationDialog(max_author_bytes, session));
    const section = createElement("section", {}, this.notices, this.tiles);
    const glossary = createGlossary([
      "Unreachable",
      "Cut off",
      "Fallback",
      "Hardware trip",
      "Lockout",
      "Override",
      "Unconfirmed",
      "Shelved",
      "Limit",
      "Pressure",
      "Grant",
      "Rain permit",
      "Revoking rain",
    ]);
    mountPage(describeRun(run), this.clock, ...createSessionMenu(session, dialog)).append(
      section,
      glossary,
      dialog.element,
    );
    this.selection = new Selection(new AssetIndex(network));
    this.workspace = new Workspace(section, this.selection, [
      ...SITE_HIGHLIGHTS,
      "lockout",
      "override",
      "unconfirmed_order",
    ]);
    this.spills = createSpillTable(this.selection);
    this.rainGauges = createRainTable(this.selection);
    this.rainCard = createCard(
      "Rain gauges",
      createElement("div", { id: "rain-gauges" }, this.rainGauges.element),
    );
    this.permits = new PermitCard(data, this.selection);
    this.alarmList = new AlarmList(this.selection, dialog);
    this.details = new LiveAssetDetails(
      this.selection,
      new OrderForm(this.selection.assets, dialog, max_override_s, session),
      this.permits,
      this.state,
    );
    this.workspace.details.append(...this.details.elements);
    section.append(
      createDiv(
        "grid halves",
        createCard("Lockouts and overrides now", this.activeOrders),
        createCard(
          "Logged spills",
          createElement("div", { id: "spills" }, this.spillNote, this.spills.element),
        ),
      ),
      this.rainCard,
      this.permits.element,
      createCard("Latest orders", this.orders),
    );
    this.selection.addEventListener("change", () => this.showSelection());
    this.showSelection();
    document.addEventListener("pointerdown", () => (this.pressedAtMs = performance.now()));
    document.addEventListener("click", () => (this.pressedAtMs = -Infinity));
  }

  async pollState(): Promise<void> {
    try {
      const [state, session] = await Promise.all([
        fetchJson<LiveState & { network_id: string }>("api/state"),
        fetchJson<Session>("api/session"),
      ]);
      if (state.network_id !== this.networkId) {
        this.dialog.reloadPage("The list of sites has changed.");
        throw new Error("The list of sites has changed. Reload this page.");
      }
      if (JSON.stringify(session) !== JSON.stringify(this.session)) {
        this.dialog.reloadPage("Your login has changed.");
        throw new Error("Your login has changed. Reload this page.");
      }
      this.state = state;
      this.receivedAtMs = Date.now();
      this.connectionError = "";
    } catch (error) {
      this.connectionError = getErrorMessage(error);
      // An open dialog may show that an order was not sent, or be about to renew the session.
      if (error instanceof LoginError && !this.dialog.element.open) {
        location.reload();
      }
    }
    setTimeout(() => void this.pollState(), POLL_PERIOD_MS);
    if (performance.now() - this.pressedAtMs > MAX_CLICK_DURATION_MS) {
      this.showState();
    }
  }

  private showSelection(): void {
    if (this.selection.asset) {
      this.details.showAsset(this.selection.asset);
    }
    this.showState();
  }

  private showState(): void {
    const { selection } = this;
    const { network } = selection.assets;
    const phase = this.connectionError ? "disconnected" : this.state.phase;
    const isCurrent = ["catching_up", "running", "ended"].includes(phase);
    const state = isCurrent
      ? this.state
      : markStateOutOfDate(this.state, (Date.now() - this.receivedAtMs) / 1000);
    const time = state.phase === "waiting" ? "" : `${formatTime(state.time_s)} UTC`;
    document.body.classList.toggle("out-of-date", !isCurrent);
    updateChildren(this.clock, [createElement("strong", {}, time), createBadge(phase)]);
    updateChildren(this.notices, this.createNotices());
    // The map keeps the last levels, in grey.
    this.workspace.map.showState(createMapState(network, { ...state, sites: this.state.sites }));
    updateChildren(this.workspace.list, this.alarmList.createElements(state, isCurrent));
    const parts: [HTMLElement, () => Child[]][] = [
      [this.tiles, () => createLiveTiles(network, state)],
      [this.activeOrders, () => [createActiveOrderList(selection, state)]],
      [this.orders, () => [createOrderTable(state.orders, selection)]],
      [this.spillNote, () => [state.spills.length > 0 ? "" : "None has reached the historian."]],
    ];
    // Without data a zero would read as no spill and no order.
    parts.forEach(([element, create]) => updateChildren(element, state.sites.length > 0 ? create() : []));
    this.spills.showRows(state.spills.map((spill) => ({ ...spill, state })));
    this.spills.element.hidden = state.spills.length === 0;
    this.rainGauges.showRows(state.rain_gauges.map((gauge) => ({ ...gauge, live: state })));
    this.rainCard.hidden = state.rain_gauges.length === 0;
    this.permits.showState(state);
    if (selection.asset) {
      this.details.showState(selection.asset, state);
    }
  }

  private createNotices(): HTMLElement[] {
    const { phase, problem, time_s, sites, missing_sites } = this.state;
    const asOf = sites.length === 0 ? "" : ` It shows the city as of ${formatTime(time_s)} UTC.`;
    const missingSites = [
      `Records may still be missing from ${formatCount(missing_sites.length, "site")}: `,
      ...this.selection.createSiteLinks(missing_sites),
    ];
    if (this.connectionError || (problem && phase !== "waiting")) {
      return [createAlert("Do not rely on this page.", (this.connectionError || problem) + asOf)];
    }
    if (phase === "waiting") {
      return [createAlert("Nothing is known: the historian cannot be read.", problem)];
    }
    if (phase === "catching_up") {
      const title = "The historian is catching up. Each site shows as soon as it has answered.";
      return [createDiv("notice", createElement("strong", {}, title), " ", ...missingSites)];
    }
    return missing_sites.length > 0 ? [createDiv("notice", ...missingSites)] : [];
  }
}

/** A browser without a login gets no data. */
export async function mountWatch(data: WatchData | { run?: undefined }): Promise<void> {
  if (!data.run) {
    mountLogin();
    return;
  }
  setTimeOrigin(data.run.start_unix_s);
  await new DashboardPage(data, await fetchJson<Session>("api/session")).pollState();
}
