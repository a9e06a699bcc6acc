// Each site's storage class, and the state of its rain permit as its log has it.
import type { LiveState, SiteStorage, StorageFile, StoragePlan } from "../data";
import {
  type Child,
  createBadge,
  createCard,
  createDiv,
  createElement,
  createNote,
  joinChildren,
} from "../dom";
import { updateChildren } from "../dom_update";
import { formatCount, formatNumber } from "../format";
import type { NodeLinker } from "../links";
import {
  alignStorage,
  describeGaugeGains,
  explainPermit,
  getInitialPermit,
  listStorageColumns,
  listStorageRows,
  listStorageTotals,
  VOLUME_COLUMN_INDEX,
} from "../permits";
import type { Selection } from "../selection";
import { SortableTable } from "../sortable_table";
import { formatAge, isLogIncomplete } from "./overview";

interface SiteRow {
  storage: SiteStorage;
  /** Empty for a site that never stores. */
  permit: string;
}

/** The modes in which the permit does not decide what the site does. */
const MODE_EXPLANATIONS = new Map(
  Object.entries({
    override: "An operator's override holds equipment here, whatever the permit.",
    lockout: "A lockout holds equipment here, whatever the permit.",
    fallback: "It has no data from downstream, so the permit alone does not let it store water.",
    shadow: "It is in shadow mode, so it moves nothing and stores nothing, whatever the permit.",
    safety: "The PLC runs its equipment, whatever the permit.",
  }),
);

function describePlan(plan: StoragePlan): string {
  const totals = listStorageTotals(plan).map(
    ({ label, count, volume }) => `${label}, ${count} with ${volume}`,
  );
  return `Capacity to store water: ${totals.join("; ")}. ${describeGaugeGains(plan)}`;
}

export class PermitCard {
  readonly element: HTMLElement;
  /** By site. */
  private readonly storage: (SiteStorage | undefined)[];
  private readonly counts = createElement("div", { id: "permit-counts" });
  private readonly table: SortableTable<SiteRow>;
  private shownPermits = "";

  constructor({ storage: plan, storage_error }: StorageFile, selection: Selection) {
    const { assets } = selection;
    this.storage = alignStorage(
      plan,
      assets.network.sites.map((_, site) => assets.getSite(site).name),
    );
    const linkNode: NodeLinker = (name) => {
      const asset = assets.findById(`node:${name}`);
      return asset ? selection.createLink(asset) : name;
    };
    const columns = listStorageColumns<SiteRow>(linkNode, [
      {
        title: "Permit",
        createCell: ({ permit }) => (permit ? createBadge(permit) : "–"),
        getSortKey: ({ permit }) => permit,
      },
    ]);
    this.table = new SortableTable("storage-sites", columns, VOLUME_COLUMN_INDEX);
    this.element = createCard(
      "Storage and rain permits",
      ...(plan ? [createNote(describePlan(plan)), this.counts, this.table.element] : [storage_error ?? ""]),
    );
    this.element.id = "permits";
    this.element.hidden = !plan?.sites.length && !storage_error;
  }

  showState(state: LiveState): void {
    const rows = this.storage.flatMap((storage, site) =>
      storage ? [{ storage, permit: this.getPermit(state, site) }] : [],
    );
    // A large city has a thousand rows, and they seldom change.
    const permits = rows.map(({ permit }) => permit);
    if (permits.join() === this.shownPermits) {
      return;
    }
    this.shownPermits = permits.join();
    const counts = [...new Set(permits.filter(Boolean))].sort().map((permit) => {
      const members = rows.filter((row) => row.permit === permit);
      const volumeM3 = members.reduce((sum, { storage }) => sum + storage.volume_m3, 0);
      const total = ` ${formatCount(members.length, "site")} with ${formatNumber(volumeM3)} m³`;
      return createElement("span", {}, createBadge(permit), total);
    });
    updateChildren(this.counts, joinChildren(counts, " · "));
    this.table.showRows(rows);
  }

  /** For the panel of a selected site. */
  listSiteRows(state: LiveState, site: number): Child[][] {
    const storage = this.storage[site];
    const permit = this.getPermit(state, site);
    const { permit: loggedPermit, permit_logged_s } = state.sites[site];
    const explanation = MODE_EXPLANATIONS.get(state.sites[site].mode) ?? explainPermit(permit);
    const logged = `logged ${formatAge(state, permit_logged_s)}`;
    const age = !loggedPermit
      ? []
      : permit === loggedPermit
        ? [` ${logged}`]
        : [" was ", createBadge(loggedPermit), `, ${logged}`];
    return [
      ...(permit
        ? [["Rain permit", createDiv("", createBadge(permit), ...age, createNote(explanation))]]
        : []),
      ...(storage ? listStorageRows(storage) : []),
    ];
  }

  private getPermit({ sites }: LiveState, site: number): string {
    const storage = this.storage[site];
    if (!storage || storage.storage_class === "never") {
      return "";
    }
    return !sites[site] || isLogIncomplete(sites[site])
      ? "unknown"
      : (sites[site].permit ?? getInitialPermit(storage));
  }
}
