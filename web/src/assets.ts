// Everything on the map that has a name: nodes, with or without a controller, and actuators.
import type { Network } from "./data";

export interface Asset {
  /** Unique, and the same in every page of a city. */
  id: string;
  name: string;
  kind: "site" | "gate" | "pump" | "outfall" | "node";
  node: number;
  /** Absent for a node without a controller. */
  site?: number;
  actuator?: number;
}

export function describeAsset({ kind, name }: Asset): string {
  return `${kind} ${name}`;
}

export class AssetIndex {
  /** The nodes in the model's order, and then the actuators. */
  readonly all: Asset[] = [];
  private readonly actuators: Asset[][];
  private readonly assetsById = new Map<string, Asset>();

  constructor(readonly network: Network) {
    const sitesByNode = new Map(network.sites.map(({ node }, site) => [node, site]));
    network.nodes.forEach(({ name, discharge }, node) => {
      const site = sitesByNode.get(node);
      const kind = discharge !== "flood" ? "outfall" : site === undefined ? "node" : "site";
      this.addAsset({ id: `node:${name}`, name, kind, node, site });
    });
    this.actuators = network.sites.map(({ node, actuators }, site) =>
      actuators.map(({ name, is_pump }, actuator) =>
        this.addAsset({ id: `link:${name}`, name, kind: is_pump ? "pump" : "gate", node, site, actuator }),
      ),
    );
  }

  getNode(node: number): Asset {
    return this.all[node];
  }

  getSite(site: number): Asset {
    return this.all[this.network.sites[site].node];
  }

  getActuator({ site, actuator }: { site: number; actuator: number }): Asset {
    return this.actuators[site][actuator];
  }

  listActuators(site: number): Asset[] {
    return this.actuators[site];
  }

  findById(id: string): Asset | undefined {
    return this.assetsById.get(id);
  }

  /** The assets whose names contain `text` in any letter case: whole names first, then prefixes. */
  findMatches(text: string): Asset[] {
    const query = text.toLowerCase();
    const getRank = ({ name, kind }: Asset) =>
      name.toLowerCase() === query
        ? 0
        : (name.toLowerCase().startsWith(query) ? 1 : 2) + (kind === "node" ? 2 : 0);
    return this.all
      .filter(({ name }) => name.toLowerCase().includes(query))
      .sort((first, second) => getRank(first) - getRank(second));
  }

  private addAsset(asset: Asset): Asset {
    this.assetsById.set(asset.id, asset);
    this.all.push(asset);
    return asset;
  }
}
