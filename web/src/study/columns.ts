// Table columns that set the two policies side by side.
import { type Child, createElement } from "../dom";
import type { TableColumn } from "../sortable_table";
import { type ByPolicy, POLICIES } from "./data";

/** A column for each policy. With `marksRise`, a value of `mesh` that shows as higher is marked. */
export function createPolicyColumns<Row>(
  title: string,
  getValues: (row: Row) => ByPolicy<number>,
  format: (value: number) => string,
  marksRise = true,
): TableColumn<Row>[] {
  return POLICIES.map((policy) => ({
    title: `${title}, ${policy}`,
    getSortKey: (row) => getValues(row)[policy],
    createCell: (row): Child => {
      const { passive, [policy]: value } = getValues(row);
      return marksRise && value > passive && format(value) !== format(passive)
        ? createElement("mark", { class: "worse" }, format(value))
        : format(value);
    },
  }));
}

export function createNameColumn<Row extends { name: string }>(title: string): TableColumn<Row> {
  return { title, createCell: ({ name }) => name, getSortKey: ({ name }) => name };
}

export function mapPolicies<Source, Value>(
  source: ByPolicy<Source>,
  convert: (entry: Source) => Value,
): ByPolicy<Value> {
  return { passive: convert(source.passive), mesh: convert(source.mesh) };
}
