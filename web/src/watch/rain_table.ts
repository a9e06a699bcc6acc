// Each rain gauge's state, and the rain that it has logged in the last hour.
import type { LiveState, RainGauge } from "../data";
import { createBadge } from "../dom";
import type { Selection } from "../selection";
import { SortableTable } from "../sortable_table";
import { formatAge, isReporting } from "./overview";

type RainRow = RainGauge & { live: LiveState };

const RAIN_COLUMN_INDEX = 2;

/** The page marks every site as not reporting when it loses its own connection. */
function getGaugeState({ live, site, state }: RainRow): string {
  return isReporting(live.sites[site]) ? state : "unknown";
}

function formatRain(row: RainRow): string {
  const { last_hour_mm = 0, is_lower_bound = true } = row;
  if (!is_lower_bound && getGaugeState(row) === "counting") {
    return last_hour_mm.toFixed(1);
  }
  return last_hour_mm > 0 ? `at least ${last_hour_mm.toFixed(1)}` : "unknown";
}

export function createRainTable(selection: Selection): SortableTable<RainRow> {
  const { assets } = selection;
  return new SortableTable<RainRow>(
    "figures",
    [
      {
        title: "Site",
        createCell: ({ site }) => selection.createLink(assets.getSite(site)),
        getSortKey: ({ site }) => assets.getSite(site).name,
      },
      { title: "Gauge", createCell: (row) => createBadge(getGaugeState(row)), getSortKey: getGaugeState },
      {
        title: "mm in the last hour",
        createCell: formatRain,
        getSortKey: ({ last_hour_mm = 0 }) => last_hour_mm,
      },
      {
        title: "Last record",
        createCell: ({ live, logged_s }) => formatAge(live, logged_s),
        getSortKey: ({ logged_s = 0 }) => -logged_s,
      },
    ],
    RAIN_COLUMN_INDEX,
  );
}
