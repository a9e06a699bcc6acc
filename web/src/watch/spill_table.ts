// The newest logged total of each outfall and manhole that has spilled.
import type { LiveState } from "../data";
import { formatDuration, formatNumber } from "../format";
import type { Selection } from "../selection";
import { SortableTable } from "../sortable_table";
import { createSpillingBadge, formatAge, formatSpillTotal, isSpillingNow } from "./overview";

type SpillRow = LiveState["spills"][number] & { state: LiveState };

const VOLUME_COLUMN_INDEX = 3;

/** Empty unless the outfall has spilled without a meter. */
function describeLevelSpills({ level_spill_s = 0, level_count_12_24 = 0 }: SpillRow): string {
  return level_spill_s > 0
    ? `; ${formatDuration(level_spill_s)} over the crest, 12/24 count ${formatNumber(level_count_12_24)}`
    : "";
}

export function createSpillTable(selection: Selection): SortableTable<SpillRow> {
  const { assets } = selection;
  const getDestination = ({ node }: SpillRow) =>
    assets.network.nodes[node].discharge === "river" ? "river" : "street";
  const getHeardS = ({ state, site }: SpillRow) => state.sites[site].heard_s;
  return new SortableTable<SpillRow>(
    "figures",
    [
      {
        title: "Node",
        createCell: ({ node }) => selection.createLink(assets.getNode(node)),
        getSortKey: ({ node }) => assets.getNode(node).name,
      },
      {
        title: "Now",
        createCell: (row) => createSpillingBadge(row.state, row),
        getSortKey: (row) =>
          Number(isSpillingNow(row.state, row)) + Number(createSpillingBadge(row.state, row) !== ""),
      },
      { title: "To", createCell: getDestination, getSortKey: getDestination },
      {
        title: "All its spills, m³",
        createCell: (row) =>
          formatSpillTotal(row.state, row) +
          describeLevelSpills(row) +
          (row.is_provisional ? "; provisional" : ""),
        getSortKey: ({ total_ml }) => total_ml,
      },
      {
        title: "Site",
        createCell: ({ site }) => selection.createLink(assets.getSite(site)),
        getSortKey: ({ site }) => assets.getSite(site).name,
      },
      {
        title: "Last heard",
        createCell: (row) => formatAge(row.state, getHeardS(row)),
        getSortKey: (row) => -(getHeardS(row) ?? 0),
      },
    ],
    VOLUME_COLUMN_INDEX,
  );
}
