// Draws the network on a canvas. Strokes are batched by style, so a frame costs a few dozen draw calls.
import type { Asset } from "../assets";
import type { Network, NetworkLink, Point } from "../data";
import { COLOURS, FILL_CLASSES, getStateColour, UNKNOWN_FILL_COLOUR } from "../palette";

export interface MapState {
  /** NaN where nothing is known. */
  getDepthMm(node: number): number;
  /** From 0 (shut or stopped) to 1, or NaN. */
  getSetting(site: number, actuator: number): number;
  /** The mode or alarm that sets the site apart, if any. */
  getHighlight(site: number): string | undefined;
  /** The lockouts and overrides in force, and those that may be, whose `action` is "unconfirmed_order". */
  orders: { site: number; actuator: number; action: string }[];
  /** The nodes that are spilling, largest first. `size` is from 0 to 1. */
  spills: { node: number; size: number }[];
}

export interface Viewport {
  project(point: Point): Point;
  /** The usual distance between nodes, in pixels. */
  spacing: number;
}

const MAX_LABELLED_OUTFALL_COUNT = 60;
const LABEL_HEIGHT = 10;
const TRUNK_DEPTH_MM = 1000;
const MIN_SPACING_FOR_NAMES = 90;
const MAX_LABELLED_SPILL_COUNT = 30;

const clamp = (value: number, min: number, max: number) => Math.min(Math.max(value, min), max);

const getSymbolRadius = ({ spacing }: Viewport) => clamp(spacing / 6, 1.5, 6);

export const isDrawnAsCross = (highlight?: string) => highlight === "down" || highlight === "unreachable";

export const getRingRadius = (size: number) => 8 + 20 * Math.sqrt(size);

/** The centre of a node's or an actuator's symbol. A site's actuators stand in a row. */
export function locateSymbol(network: Network, viewport: Viewport, node: number, actuator = 0): Point {
  const [x, y] = viewport.project(network.nodes[node].position);
  return [x + 3.2 * getSymbolRadius(viewport) * actuator, y];
}

/** The mean fraction of the full depth at the ends whose depth is known; NaN if neither is. */
function computeFill({ from, to, conduit_mm }: NetworkLink, state: MapState): number {
  if (!conduit_mm?.[0]) {
    return NaN;
  }
  const [fullDepth, fromOffset, toOffset] = conduit_mm;
  const fromFill = clamp((state.getDepthMm(from) - fromOffset) / fullDepth, 0, 1);
  const toFill = clamp((state.getDepthMm(to) - toOffset) / fullDepth, 0, 1);
  return Number.isNaN(fromFill) ? toFill : Number.isNaN(toFill) ? fromFill : (fromFill + toFill) / 2;
}

function addCircle(path: Path2D, [x, y]: Point, radius: number): Path2D {
  path.moveTo(x + radius, y);
  path.arc(x, y, radius, 0, 2 * Math.PI);
  return path;
}

function addPolyline(path: Path2D, points: Point[]): void {
  points.forEach((point, index) => (index === 0 ? path.moveTo(...point) : path.lineTo(...point)));
}

function addCross(path: Path2D, [x, y]: Point, radius: number): void {
  for (const rise of [radius, -radius]) {
    path.moveTo(x - radius, y - rise);
    path.lineTo(x + radius, y + rise);
  }
}

function addActuatorSymbol(path: Path2D, [x, y]: Point, radius: number, isPump: boolean): void {
  if (isPump) {
    addPolyline(path, [
      [x, y - 1.4 * radius],
      [x + 1.3 * radius, y + radius],
      [x - 1.3 * radius, y + radius],
    ]);
    path.closePath();
  } else {
    path.rect(x - radius, y - radius, 2 * radius, 2 * radius);
  }
}

/** The colour of an actuator's symbol: a gate that holds water back and a pump that runs stand out. */
export function getActuatorColour(setting: number, isPump: boolean): string {
  if (Number.isNaN(setting)) {
    return UNKNOWN_FILL_COLOUR;
  }
  if (isPump) {
    return setting > 0 ? COLOURS.green : "#ffffff";
  }
  return setting > 0.95 ? "#ffffff" : setting > 0.05 ? "#f3d27a" : "#7a4b00";
}

/** Paths by colour. */
class PathBatch extends Map<string, Path2D> {
  obtainPath(colour: string): Path2D {
    const path = this.get(colour) ?? new Path2D();
    this.set(colour, path);
    return path;
  }
}

export class Painter {
  private readonly points: Point[];
  private readonly symbolRadius: number;
  /** What a new label must not overlap. */
  private readonly labels: { left: number; right: number; y: number; height: number }[] = [];

  constructor(
    private readonly context: CanvasRenderingContext2D,
    private readonly network: Network,
    private readonly viewport: Viewport,
    private readonly state: MapState,
  ) {
    this.points = network.nodes.map((node) => viewport.project(node.position));
    this.symbolRadius = getSymbolRadius(viewport);
  }

  paint(selected: Asset | undefined): void {
    this.context.lineJoin = "bevel";
    this.paintLinks();
    this.paintSites();
    this.paintSpills();
    this.paintOutfalls();
    if (this.viewport.spacing >= MIN_SPACING_FOR_NAMES) {
      this.network.sites.forEach(({ node }) => this.paintLabel(node, "#566575", 400));
    }
    if (selected) {
      const point = locateSymbol(this.network, this.viewport, selected.node, selected.actuator);
      this.strokePath(addCircle(new Path2D(), point, this.symbolRadius + 6), COLOURS.ink, 2);
    }
  }

  private strokePath(path: Path2D, colour: string, width: number): void {
    this.context.strokeStyle = colour;
    this.context.lineWidth = width;
    this.context.stroke(path);
  }

  private fillPath(path: Path2D, colour: string): void {
    this.context.fillStyle = colour;
    this.context.fill(path);
  }

  /** Puts the name on the left of its node, clear of a row of actuators; or else on its right, or nowhere. */
  private paintLabel(node: number, colour: string, weight: number): void {
    const text = this.network.nodes[node].name;
    const [x, y] = this.points[node];
    const { context } = this;
    const { clientWidth, clientHeight } = context.canvas;
    if (x < 0 || y < 0 || x > clientWidth || y > clientHeight) {
      return;
    }
    context.font = `${weight} 11px system-ui, sans-serif`;
    const { width } = context.measureText(text);
    const offset = this.symbolRadius + 7;
    const isFree = (left: number) =>
      !this.labels.some(
        (label) =>
          2 * Math.abs(label.y - y) < LABEL_HEIGHT + label.height &&
          left < label.right &&
          label.left < left + width,
      );
    const left = [x - offset - width, x + offset].find(
      (start) => start >= 0 && start + width <= clientWidth && isFree(start),
    );
    if (left !== undefined) {
      this.labels.push({ left, right: left + width, y, height: LABEL_HEIGHT });
      Object.assign(context, { lineWidth: 3, strokeStyle: "#ffffff", fillStyle: colour });
      context.strokeText(text, left, y + 4);
      context.fillText(text, left, y + 4);
    }
  }

  private paintLinks(): void {
    const [branches, trunks] = [new PathBatch(), new PathBatch()];
    for (const link of this.network.links) {
      const fill = computeFill(link, this.state);
      const colour = FILL_CLASSES.findLast(({ from }) => fill >= from)?.colour ?? UNKNOWN_FILL_COLOUR;
      const batch = (link.conduit_mm?.[0] ?? 0) >= TRUNK_DEPTH_MM ? trunks : branches;
      const vertices = link.vertices?.map((vertex) => this.viewport.project(vertex)) ?? [];
      addPolyline(batch.obtainPath(colour), [this.points[link.from], ...vertices, this.points[link.to]]);
    }
    // Browsers have a fast path for lines of one pixel, which is most lines of a large city.
    const width = clamp(Math.floor(this.viewport.spacing / 9), 1, 4);
    branches.forEach((path, colour) => this.strokePath(path, colour, width));
    trunks.forEach((path, colour) => this.strokePath(path, colour, 2 * width));
  }

  private paintSites(): void {
    const [symbols, halos] = [new PathBatch(), new PathBatch()];
    const [sensors, crosses] = [new Path2D(), new Path2D()];
    this.network.sites.forEach((site, index) => {
      const point = this.points[site.node];
      const highlight = this.state.getHighlight(index);
      if (isDrawnAsCross(highlight)) {
        addCross(crosses, point, this.symbolRadius + 3);
      } else if (highlight !== undefined) {
        addCircle(halos.obtainPath(getStateColour(highlight)), point, this.symbolRadius + 3.5);
      }
      if (site.actuators.length === 0 && this.symbolRadius >= 4) {
        addCircle(sensors, point, 2);
      }
      site.actuators.forEach(({ is_pump }, actuator) => {
        const path = symbols.obtainPath(getActuatorColour(this.state.getSetting(index, actuator), is_pump));
        const centre = locateSymbol(this.network, this.viewport, site.node, actuator);
        addActuatorSymbol(path, centre, this.symbolRadius, is_pump);
      });
    });
    for (const { site, actuator, action } of this.state.orders) {
      const centre = locateSymbol(this.network, this.viewport, this.network.sites[site].node, actuator);
      addCircle(halos.obtainPath(getStateColour(action)), centre, this.symbolRadius + 5);
    }
    halos.forEach((path, colour) => this.fillPath(path, `${colour}90`));
    this.fillPath(sensors, COLOURS.grey);
    symbols.forEach((path, colour) => {
      this.fillPath(path, colour);
      this.strokePath(path, "#566575", this.symbolRadius / 4);
    });
    this.strokePath(crosses, COLOURS.ink, 2.5);
  }

  private paintSpills(): void {
    for (const { node, size } of this.state.spills) {
      const path = addCircle(new Path2D(), this.points[node], getRingRadius(size));
      this.fillPath(path, `${this.getSpillColour(node)}50`);
      this.strokePath(path, this.getSpillColour(node), 1.5);
    }
    for (const { node } of this.state.spills.slice(0, MAX_LABELLED_SPILL_COUNT)) {
      this.paintLabel(node, this.getSpillColour(node), 700);
    }
    // Any other name on a ring would read as that of the spill.
    for (const { node, size } of this.state.spills) {
      const [[x, y], radius] = [this.points[node], getRingRadius(size) + 6];
      this.labels.push({ left: x - radius, right: x + radius, y, height: 2 * getRingRadius(size) });
    }
  }

  private getSpillColour(node: number): string {
    return this.network.nodes[node].discharge === "river" ? COLOURS.red : COLOURS.purple;
  }

  private paintOutfalls(): void {
    const outfalls = [...this.network.nodes.entries()].filter(([, node]) => node.discharge !== "flood");
    const hasLabels = outfalls.length <= MAX_LABELLED_OUTFALL_COUNT || this.symbolRadius >= 4;
    for (const [index, { discharge }] of outfalls) {
      const colour =
        discharge === "treatment" ? COLOURS.green : discharge === "river" ? COLOURS.ink : COLOURS.grey;
      const path = addCircle(new Path2D(), this.points[index], discharge === "treatment" ? 6 : 4);
      this.fillPath(path, colour);
      this.strokePath(path, "#ffffff", 1.5);
      if (hasLabels || discharge === "treatment") {
        this.paintLabel(index, COLOURS.ink, 600);
      }
    }
  }
}
