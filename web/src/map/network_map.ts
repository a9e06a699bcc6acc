// The map of the report and the dashboard. Leaflet pans and zooms; a canvas above it shows the network.
import * as Leaflet from "leaflet";
import type { Network, Point } from "../data";
import { createDiv, createElement } from "../dom";
import { createLegend } from "./legend";
import { type MapState, Painter, type Viewport } from "./painter";

const HIT_RADIUS_PX = 14;
const FOCUS_SPACING_PX = 60;

const toLatLng = ([x, y]: Point) => Leaflet.latLng(y, x);

export class NetworkMap {
  private readonly canvas = createElement("canvas");
  private readonly tooltip = createDiv("map-tooltip");
  private readonly map: Leaflet.Map;
  /** The distance between nodes if they were spread evenly, in map units. */
  private readonly nodeSpacing: number;
  private state?: MapState;
  private selectedSite?: number;
  private isPaintScheduled = false;

  /** `parent` must be in the document, since Leaflet measures it. */
  constructor(
    parent: HTMLElement,
    private readonly network: Network,
    highlights: string[],
    private readonly handleSelection: (site: number | undefined) => void,
  ) {
    const container = createElement("div", { id: "map" }, this.canvas, this.tooltip);
    const caption = network.is_schematic
      ? [createDiv("map-caption", "Schematic: the model has no coordinates")]
      : [];
    parent.prepend(
      createDiv("map-frame", container, this.createSearchBox(), ...caption),
      createLegend(highlights),
    );

    this.map = Leaflet.map(container, {
      crs: Leaflet.CRS.Simple,
      attributionControl: false,
      zoomAnimation: false,
      zoomSnap: 0,
      minZoom: -10,
      maxZoom: 2,
      // The wheel scrolls the page until the map has the focus.
      scrollWheelZoom: false,
    });
    const bounds = Leaflet.latLngBounds(network.nodes.map((node) => toLatLng(node.position)));
    this.map.fitBounds(bounds, { padding: [44, 28] });
    const [width, height] = [bounds.getEast() - bounds.getWest(), bounds.getNorth() - bounds.getSouth()];
    this.nodeSpacing = Math.max(
      Math.sqrt((width * height) / network.nodes.length),
      (width + height) / network.nodes.length,
    );

    this.map.on("focus", () => this.map.scrollWheelZoom.enable());
    this.map.on("blur", () => this.map.scrollWheelZoom.disable());
    this.map.on("move resize", () => this.schedulePaint());
    this.map.on("click", (event: Leaflet.LeafletMouseEvent) =>
      this.selectSite(this.findSite(event.containerPoint)),
    );
    this.map.on("mousemove", (event: Leaflet.LeafletMouseEvent) => this.moveTooltip(event.containerPoint));
    this.map.on("mouseout", () => this.tooltip.replaceChildren());
  }

  showState(state: MapState): void {
    this.state = state;
    this.schedulePaint();
  }

  /** Selects `site`, and zooms in on it. */
  focusSite(site: number): void {
    const zoom = Math.max(this.map.getZoom(), Math.log2(FOCUS_SPACING_PX / this.nodeSpacing));
    this.map.setView(toLatLng(this.network.nodes[this.network.sites[site].node].position), zoom, {
      animate: false,
    });
    this.selectSite(site);
  }

  private selectSite(site: number | undefined): void {
    this.selectedSite = site;
    this.schedulePaint();
    this.handleSelection(site);
  }

  private createSearchBox(): HTMLElement {
    const input = createElement("input", {
      id: "search",
      type: "search",
      placeholder: "Find a site, gate or pump",
      "aria-label": "Find a site, gate or pump",
    });
    input.addEventListener("input", () => input.setCustomValidity(""));
    input.addEventListener("keydown", (event) => {
      if (event.key !== "Enter") {
        return;
      }
      const isMatch = ({ name }: { name: string }) => name.toLowerCase() === input.value.trim().toLowerCase();
      const site = this.network.sites.findIndex(
        ({ node, actuators }) => isMatch(this.network.nodes[node]) || actuators.some(isMatch),
      );
      if (site >= 0) {
        this.focusSite(site);
      } else {
        input.setCustomValidity("No site, gate or pump has this name");
        input.reportValidity();
      }
    });
    return input;
  }

  private getViewport(): Viewport {
    const scale = 2 ** this.map.getZoom();
    const origin = this.map.latLngToContainerPoint([0, 0]);
    return {
      project: ([x, y]) => [origin.x + scale * x, origin.y - scale * y],
      spacing: scale * this.nodeSpacing,
    };
  }

  private findSite(pointer: Leaflet.Point): number | undefined {
    const viewport = this.getViewport();
    let nearest: { site?: number; distance: number } = { distance: HIT_RADIUS_PX };
    this.network.sites.forEach(({ node }, site) => {
      const distance = pointer.distanceTo(viewport.project(this.network.nodes[node].position));
      if (distance < nearest.distance) {
        nearest = { site, distance };
      }
    });
    return nearest.site;
  }

  private moveTooltip(pointer: Leaflet.Point): void {
    const site = this.findSite(pointer);
    this.tooltip.textContent =
      site === undefined ? "" : this.network.nodes[this.network.sites[site].node].name;
    this.tooltip.style.transform = `translate(${pointer.x + 12}px, ${pointer.y + 12}px)`;
    this.map.getContainer().style.cursor = site === undefined ? "" : "pointer";
  }

  private schedulePaint(): void {
    if (!this.isPaintScheduled) {
      this.isPaintScheduled = true;
      requestAnimationFrame(() => this.paint());
    }
  }

  private paint(): void {
    this.isPaintScheduled = false;
    const size = this.map.getSize().multiplyBy(devicePixelRatio).round();
    if (this.canvas.width !== size.x || this.canvas.height !== size.y) {
      Object.assign(this.canvas, { width: size.x, height: size.y });
    }
    const context = this.canvas.getContext("2d");
    if (context && this.state) {
      context.setTransform(devicePixelRatio, 0, 0, devicePixelRatio, 0, 0);
      context.clearRect(0, 0, this.map.getSize().x, this.map.getSize().y);
      new Painter(context, this.network, this.getViewport(), this.state).paint(this.selectedSite);
    }
  }
}
