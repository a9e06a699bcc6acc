// The selected asset. It lives in the page's URL, so a reload, a copied link and Back keep it.
import type { Asset, AssetIndex } from "./assets";
import { type Child, createButton, createElement, joinChildren } from "./dom";
import { formatNumber } from "./format";

const MAX_INLINE_LINK_COUNT = 6;

export function readUrlParameter(name: string): string | null {
  return new URL(location.href).searchParams.get(name);
}

/** The address then names no section, since the reader is at the map. */
export function writeUrlParameter(name: string, value: string | undefined): void {
  const url = new URL(location.href);
  url.hash = "";
  if (value === undefined) {
    url.searchParams.delete(name);
  } else {
    url.searchParams.set(name, value);
  }
  history.replaceState(null, "", url);
}

/** Dispatches "change", and then "reveal" if the asset was not chosen on the map. */
export class Selection extends EventTarget {
  asset?: Asset;

  constructor(readonly assets: AssetIndex) {
    super();
    const readAsset = () => assets.findById(readUrlParameter("asset") ?? "");
    this.asset = readAsset();
    addEventListener("popstate", () => {
      if (readAsset() !== this.asset) {
        this.asset = readAsset();
        this.dispatchEvent(new Event("change"));
      }
    });
  }

  selectAsset(asset: Asset | undefined): void {
    this.asset = asset;
    writeUrlParameter("asset", asset?.id);
    this.dispatchEvent(new Event("change"));
  }

  /** Adds an entry to the browser's history, so that Back returns to the link. */
  revealAsset(asset: Asset): void {
    history.pushState(null, "");
    this.selectAsset(asset);
    this.dispatchEvent(new Event("reveal"));
  }

  createLink(asset: Asset): HTMLElement {
    const link = createButton("link", asset.name, () => this.revealAsset(asset));
    link.dataset.key = asset.id;
    return link;
  }

  /** Names every site; those after the first few open on request. */
  createSiteLinks(sites: number[]): Child[] {
    const links = sites.map((site) => this.createLink(this.assets.getSite(site)));
    const rest = links.splice(MAX_INLINE_LINK_COUNT);
    const summary = createElement("summary", {}, `and ${formatNumber(rest.length)} more`);
    return rest.length === 0
      ? joinChildren(links)
      : [
          ...joinChildren(links),
          " ",
          createElement("details", { class: "more" }, summary, ...joinChildren(rest)),
        ];
  }
}
