// Street flooding by node and policy, for the report and the comparison.
import type { StreetWater } from "./data";
import { createCard, createNote } from "./dom";
import { formatCount, formatM3 } from "./format";
import { type NodeLinker, formatAsText } from "./links";
import { SortableTable, type TableColumn } from "./sortable_table";
import { formatTime } from "./time";

/** The flooding of each node in ml, ponds included. */
export function sumStreetWater(parts: StreetWater[]): Map<string, number> {
  const volumesMl = new Map<string, number>();
  for (const { floods_ml, peak_ponds_ml = {} } of parts) {
    for (const [node, volumeMl] of [...Object.entries(floods_ml), ...Object.entries(peak_ponds_ml)]) {
      volumesMl.set(node, (volumesMl.get(node) ?? 0) + volumeMl);
    }
  }
  return volumesMl;
}

/** `volumesByPolicy` maps each policy to the flooding of its nodes in ml, by name. The first policy sets the order. */
export function createFloodCard(
  volumesByPolicy: Record<string, Map<string, number>>,
  linkNode: NodeLinker = formatAsText,
  peakTimesS?: Map<string, number>,
): HTMLElement {
  const entries = Object.entries(volumesByPolicy);
  const getPeakMl = (name: string) => Math.max(...entries.map(([, volumesMl]) => volumesMl.get(name) ?? 0));
  const names = [...new Set(entries.flatMap(([, volumesMl]) => [...volumesMl.keys()]))].sort(
    (first, second) => getPeakMl(second) - getPeakMl(first),
  );
  const columns: TableColumn<string>[] = [
    {
      title: "Node",
      createCell: (name) => linkNode(name, peakTimesS?.get(name)),
      getSortKey: (name) => name,
    },
    ...entries.map(([policy, volumesMl]) => ({
      title: `${policy}, m³`,
      createCell: (name: string) => formatM3(volumesMl.get(name) ?? 0),
      getSortKey: (name: string) => volumesMl.get(name) ?? 0,
    })),
  ];
  if (peakTimesS) {
    columns.push({
      title: "Frame of the peak, UTC",
      createCell: (name) =>
        peakTimesS.has(name) ? linkNode(name, peakTimesS.get(name), formatTime(peakTimesS.get(name)!)) : "–",
      getSortKey: (name) => (peakTimesS.has(name) ? formatTime(peakTimesS.get(name)!) : "none"),
    });
  }
  const counts = entries.map(
    ([policy, volumesMl]) => `${formatCount(volumesMl.size, "node")} under ${policy}`,
  );
  return names.length > 0
    ? createCard(
        "Street flooding by node",
        createNote(`${counts.join(", ")}.`),
        new SortableTable("figures floods", columns, 1).showRows(names).element,
      )
    : createCard("Street flooding by node", createNote("No node flooded."));
}
