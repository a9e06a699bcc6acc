import type { LiveState, WatchData } from "../data";
import {
  createBadge,
  createCard,
  createDiv,
  createElement,
  createNote,
  describeRun,
  mountPage,
} from "../dom";
import { formatElapsed } from "../format";
import { NetworkMap } from "../map/network_map";
import { createOrderTable } from "../site_events";
import { fetchJson, getErrorMessage } from "./api";
import {
  createAlarmList,
  createLiveTiles,
  createMapState,
  createSpillList,
  LIVE_HIGHLIGHTS,
} from "./overview";
import { LiveSitePanel } from "./site_panel";

const POLL_PERIOD_MS = 1000;

/** Keeps the scroll position of the table in `container`. */
function replaceTable(container: HTMLElement, ...children: HTMLElement[]): void {
  const scrollTop = container.querySelector(".table-scroller")?.scrollTop ?? 0;
  container.replaceChildren(...children);
  container.querySelector(".table-scroller")?.scrollTo({ top: scrollTop });
}

export async function mountWatch({ run, network }: WatchData): Promise<void> {
  const [clock, notice, tiles, alarms, orders, spills] = [
    "clock",
    "notice",
    "tiles",
    "alarms",
    "orders",
    "spills",
  ].map((id) => createElement("div", { id, class: id }));
  const panel = new LiveSitePanel(network);
  const overview = createDiv("", createElement("h3", {}, "Alarms"), alarms);
  const hint = createNote("Click a site for its status and its records, or to send it an order.");
  const mapCard = createDiv("card map-card");
  mountPage(describeRun(run), clock).append(
    createElement(
      "section",
      {},
      notice,
      tiles,
      createDiv("map-row", mapCard, createDiv("card side-panel", hint, overview, panel.element)),
      createDiv(
        "grid halves",

        createCard("Orders", orders),
        createCard("Logged spills", spills),
      ),
    ),
  );

  let state: LiveState | undefined;
  const map = new NetworkMap(mapCard, network, LIVE_HIGHLIGHTS, (site) => {
    hint.hidden = overview.hidden = site !== undefined;
    panel.selectSite(site);
    if (state) {
      void panel.showState(state);
    }
  });

  const showState = (newState: LiveState) => {
    clock.replaceChildren(
      createElement("strong", {}, formatElapsed(newState.time_s)),
      createBadge(newState.phase),
    );
    map.showState(createMapState(network, newState));
    if (newState.phase === "waiting") {
      notice.textContent = `Waiting for the historian, so nothing is known. ${newState.problem}`;
      [tiles, alarms, orders, spills].forEach((element) => element.replaceChildren());
      return;
    }
    notice.textContent = "";
    tiles.replaceChildren(...createLiveTiles(network, newState));
    replaceTable(alarms, ...createAlarmList(network, newState, (site) => map.focusSite(site)));
    replaceTable(orders, createOrderTable(newState.orders, network));
    replaceTable(spills, createSpillList(network, newState));
  };

  const poll = async () => {
    try {
      state = await fetchJson<LiveState>("api/state");
      showState(state);
      await panel.showState(state);
    } catch (error) {
      clock.replaceChildren(createBadge("disconnected"));
      notice.textContent = `The server does not answer, so this page is out of date. ${getErrorMessage(error)}`;
    }
    setTimeout(() => void poll(), POLL_PERIOD_MS);
  };
  await poll();
}
