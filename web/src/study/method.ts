// The wear of the equipment, and how far the study's figures can be trusted.
import {
  createAlert,
  createBadge,
  createCard,
  createDiv,
  createNote,
  createSection,
  createTable,
} from "../dom";
import { formatCount, formatDuration, formatM3, formatNumber, formatPercent, ML_PER_M3 } from "../format";
import { SortableTable } from "../sortable_table";
import { formatTime } from "../time";
import { createNameColumn, createPolicyColumns, mapPolicies } from "./columns";
import { POLICIES, type StudyData, type StudyPolicy } from "./data";
import type { RecordPeriod } from "./period";

type Actuator = StudyData["actuators"][number];
type PolicyRow = [label: string, createCell: (policy: StudyPolicy) => Node | string];

function createPolicyTable(className: string, { policies }: StudyData, rows: PolicyRow[]): HTMLElement {
  return createTable(
    `figures ${className}`,
    ["", ...POLICIES],
    rows.map(([label, createCell]) => [label, ...POLICIES.map((policy) => createCell(policies[policy]))]),
  );
}

export function createWearSection(data: StudyData, period: RecordPeriod): HTMLElement {
  const formatRate = (total: number) => formatNumber(period.computeRate(total));
  const getKind = ({ is_pump }: Actuator) => (is_pump ? "pump starts" : "gate moves");
  const columns = [
    createNameColumn<Actuator>("Asset"),
    { title: "Of", createCell: getKind, getSortKey: getKind },
    ...createPolicyColumns<Actuator>(
      "Count",
      (actuator) => mapPolicies(actuator, (count) => count),
      formatRate,
      false,
    ),
  ];
  const totals = createPolicyTable("wear", data, [
    [`Gate moves ${period.suffix}`, ({ control }) => formatRate(control.gate_move_count)],
    [`Pump starts ${period.suffix}`, ({ control }) => formatRate(control.pump_start_count)],
    [
      `Hardware trips ${period.suffix}`,
      ({ control }) => formatNumber(period.computeRate(control.hardware_trip_count), 1),
    ],
    [
      "Most reversals of a gate in an hour",
      ({ control }) => formatNumber(control.max_gate_reversals_per_hour),
    ],
    ["Highest duty of a gate in an hour", ({ control }) => formatPercent(control.max_gate_duty_fraction)],
    ["Most starts of a pump in an hour", ({ control }) => formatNumber(control.max_pump_starts_per_hour)],
  ]);
  const moved = data.actuators.filter(({ passive, mesh }) => passive + mesh > 0);
  return createSection(
    "wear",
    "Wear",
    createDiv(
      "grid halves",
      createCard("All gates and pumps", totals),
      createCard(
        `Each gate and pump, ${period.suffix}`,
        new SortableTable("figures actuators", columns, 3).showRows(moved).element,
      ),
    ),
  );
}

function describeRainStep({ rain }: StudyData): string {
  const stepS = Math.max(...rain.years.map(({ step_s }) => step_s));
  return stepS > 0 ? `The rain's time step is ${formatDuration(stepS)}.` : "The model's gauges have no rain.";
}

export function createMethodSection(data: StudyData): HTMLElement {
  const createPromiseRow = (name: string): PolicyRow => [
    name,
    ({ promises }) =>
      promises[name].verdict === "-" ? "–" : createBadge(promises[name].verdict.toLowerCase()),
  ];
  const formatShare = ({ cuts, water }: StudyPolicy) =>
    formatPercent(water.river_spill_ml > 0 ? cuts.absolute_mismatch_ml / water.river_spill_ml : null, 2);
  return createSection(
    "method",
    "How the record was run",
    createDiv(
      "grid halves",
      createCard(
        "Within the segments",
        createNote(
          `The record was cut in dry weather, and each segment was run and audited by itself. The controllers boot at each cut, so no fault of a long uptime can show. ${describeRainStep(data)}`,
        ),
        createPolicyTable("audits", data, [
          ["Segments", ({ cuts }) => formatNumber(cuts.count + 1)],
          ...Object.keys(data.policies.mesh.promises).map(createPromiseRow),
          ["Largest imbalance of a segment, ml", (policy) => formatNumber(policy.max_segment_imbalance_ml)],
        ]),
      ),
      createCard(
        "Mismatch at the cuts",
        createNote(
          "Unless a cut is joined, a segment starts with a little more or less water in the sewer than the one before ended with. P3 does not cover this water. " +
            "At a joined cut, the later segment continues from the whole state of the earlier one. " +
            (data.cut_tolerance_percent > 0
              ? `A cut is always joined if any node, soil or aquifer differs by over ${data.cut_tolerance_percent}% of its own range${data.pump_phase_ml > 0 ? ", beyond the phase of the pumps' cycles" : ""}.`
              : "Every cut is joined."),
        ),
        createPolicyTable("cuts", data, [
          ["Cuts", ({ cuts }) => formatNumber(cuts.count)],
          ["Of those, joined", ({ cuts }) => formatNumber(cuts.joined_count)],
          ["Net, m³", ({ cuts }) => formatNumber(cuts.net_mismatch_ml / ML_PER_M3)],
          ["Largest, m³", ({ cuts }) => formatM3(cuts.largest_mismatch_ml)],
          ["Sum of magnitudes, m³", ({ cuts }) => formatM3(cuts.absolute_mismatch_ml)],
          ["That sum, of the river spill", formatShare],
        ]),
      ),
    ),
  );
}

export function createPromiseAlerts({ policies }: StudyData): HTMLElement[] {
  return POLICIES.flatMap((policy) =>
    Object.entries(policies[policy].promises)
      .filter(([, { segments }]) => segments.length > 0)
      .map(([name, { violation_count, segments }]) =>
        createAlert(
          `${name} ${violation_count > 0 ? "was broken" : "is unproven"} under ${policy}, in ${formatCount(segments.length, "segment")}.`,
          `The first is ${segments[0].name}, from ${formatTime(segments[0].start_s)} UTC: ${segments[0].example}`,
        ),
      ),
  );
}

export function createRainAlerts({ rain }: StudyData): HTMLElement[] {
  const years = rain.years.filter(({ is_coarse }) => is_coarse);
  const step = formatDuration(Math.max(...years.map(({ step_s }) => step_s)));
  const alerts = rain.warnings.map((warning) => createAlert("The rain record lacks data.", warning));
  return years.length === 0
    ? alerts
    : [
        ...alerts,
        createAlert(
          "The rain is too coarse to show cloudbursts.",
          `Its time step is up to ${step} in ${years.map(({ year }) => year).join(", ")}. That averages the peaks away, so flooding and harm are likely to be too low, and the saving may be too high. ` +
            `Use rain at steps of ${formatDuration(rain.max_fine_step_s)} or less.`,
        ),
      ];
}
