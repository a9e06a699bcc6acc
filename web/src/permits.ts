// Rain permits in words: each site's storage class, and the states of its permit.
import type { SiteStorage, StoragePlan } from "./data";
import { type Child, createDiv, createNote, createTile } from "./dom";
import { formatCount, formatNumber } from "./format";
import type { NodeLinker } from "./links";
import { getStateColour } from "./palette";
import type { TableColumn } from "./sortable_table";

const CLASS_LABELS = { always: "always", under_permit: "under a permit", never: "never" };

/** By the names of `PermitState` in src/core/protocol/rain_map.h. */
const PERMIT_EXPLANATIONS = new Map(
  Object.entries({
    not_needed: "It may store water, and needs no permit.",
    held: "It may store water: its gauges have tipped lately, and none shows its revoking rain.",
    pending: "It has just started, and takes nothing over until its gauges' levels arrive.",
    dry: "Its gauges have been dry for hours. It drains, and takes nothing over.",
    expired: "Its gauges are silent, or dry while its runoff shows rain. It stores nothing new.",
    revoked_by_rain: "A gauge has shown its revoking rain, so it releases its stored water.",
    revoked_by_runoff: "The runoff nears what floods its route, so it releases its stored water.",
    resting: "The weather is dry, so it has left its actuators to the PLC. Rain or a high level wakes it.",
  }),
);

export const REVOKED_STATES = ["revoked_by_rain", "revoked_by_runoff"];

export function explainPermit(state: string): string {
  return PERMIT_EXPLANATIONS.get(state) ?? "";
}

/** A site logs no state until it differs from the one in which it starts. */
export function getInitialPermit({ storage_class }: SiteStorage): string {
  return storage_class === "under_permit" ? "pending" : "not_needed";
}

/** Returns the entry of `plan` for each of `siteNames`. A site without actuators has none. */
export function alignStorage(
  plan: StoragePlan | undefined,
  siteNames: string[],
): (SiteStorage | undefined)[] {
  const entries = new Map(plan?.sites.map((storage) => [storage.site, storage]));
  return siteNames.map((name) => entries.get(name));
}

function describeRevokingRain({ revoking_mm_per_h, gauges }: SiteStorage): string {
  return revoking_mm_per_h === 0 ? "none" : `${revoking_mm_per_h} mm/h at ${gauges.join(", ")}`;
}

/** For the panel of a selected site. */
export function listStorageRows(storage: SiteStorage): Child[][] {
  const { storage_class, reason, volume_m3 } = storage;
  const isStoring = storage_class !== "never";
  const volume = isStoring ? `, up to ${formatNumber(volume_m3)} m³` : "";
  return [
    ["Stores water", createDiv("", CLASS_LABELS[storage_class] + volume, createNote(reason))],
    ...(isStoring ? [["Revoking rain", createDiv("", describeRevokingRain(storage))]] : []),
  ];
}

/** `permitColumns` go between a site's class and the reason for it. */
export function listStorageColumns<Row extends { storage: SiteStorage }>(
  linkNode: NodeLinker,
  permitColumns: TableColumn<Row>[],
): TableColumn<Row>[] {
  return [
    {
      title: "Site",
      createCell: ({ storage }) => linkNode(storage.site),
      getSortKey: ({ storage }) => storage.site,
    },
    {
      title: "Stores",
      createCell: ({ storage }) => CLASS_LABELS[storage.storage_class],
      getSortKey: ({ storage }) => storage.storage_class,
    },
    {
      title: "Volume, m³",
      createCell: ({ storage }) => formatNumber(storage.volume_m3 || null),
      getSortKey: ({ storage }) => storage.volume_m3,
    },
    ...permitColumns,
    {
      title: "Revoking rain",
      createCell: ({ storage }) => describeRevokingRain(storage),
      getSortKey: ({ storage }) => storage.revoking_mm_per_h,
    },
    {
      title: "Reason",
      createCell: ({ storage }) => storage.reason,
      getSortKey: ({ storage }) => storage.reason,
    },
  ];
}

/** The index in the result of `listStorageColumns` by which a table sorts at first. */
export const VOLUME_COLUMN_INDEX = 2;

/** The sites and the volume of each class. */
export function listStorageTotals({ sites }: StoragePlan) {
  return Object.entries(CLASS_LABELS).map(([storageClass, label]) => {
    const members = sites.filter(({ storage_class }) => storage_class === storageClass);
    const volumeM3 = members.reduce((sum, { volume_m3 }) => sum + volume_m3, 0);
    const volume = `${formatNumber(volumeM3)} m³${storageClass === "never" ? " that a permit would free" : ""}`;
    return { storageClass, label, count: formatCount(members.length, "site"), volume };
  });
}

export function describeGaugeGains({ gauge_gains }: StoragePlan): string {
  return gauge_gains.length > 0
    ? `What gauges would gain: ${gauge_gains.join("; ")}.`
    : "More gauges would let no further site store water.";
}

export function createStorageSummary(plan: StoragePlan): HTMLElement[] {
  const tiles = listStorageTotals(plan).map(({ storageClass, label, count, volume }) =>
    createTile(`store ${label}`, count, `capacity ${volume}`, getStateColour(storageClass)),
  );
  return [createDiv("tiles", ...tiles), createNote(describeGaugeGains(plan))];
}
