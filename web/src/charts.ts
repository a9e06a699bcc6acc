import {
  BarController,
  BarElement,
  CategoryScale,
  Chart,
  Filler,
  Legend,
  LinearScale,
  LineController,
  LineElement,
  PointElement,
  Tooltip,
} from "chart.js";
import { createDiv, createElement } from "./dom";
import { formatElapsed, formatNumber, SECONDS_PER_HOUR } from "./format";

Chart.register(
  BarController,
  BarElement,
  CategoryScale,
  Filler,
  Legend,
  LinearScale,
  LineController,
  LineElement,
  PointElement,
  Tooltip,
);
Chart.defaults.animation = false;
Chart.defaults.maintainAspectRatio = false;
Chart.defaults.locale = "en-GB";
Chart.defaults.font.family = "system-ui, sans-serif";
Chart.defaults.color = "#566575";
Chart.defaults.borderColor = "#e9edf1";

const LEGEND = { align: "end", labels: { boxWidth: 7, boxHeight: 7, usePointStyle: true } } as const;
const MAX_LABEL_LENGTH = 18;

export interface Series {
  label: string;
  colour: string;
  values: ArrayLike<number>;
  isFilled?: boolean;
  isDashed?: boolean;
}

/** Groups of bars, one group for each category. */
export function createBarChart(categories: string[], series: Series[], unit: string): HTMLElement {
  const canvas = createElement("canvas", { role: "img", "aria-label": `Bar chart in ${unit}` });
  const container = createDiv("chart tall", canvas);
  const shorten = (name: string) =>
    name.length > MAX_LABEL_LENGTH ? `${name.slice(0, MAX_LABEL_LENGTH)}…` : name;
  new Chart(canvas, {
    type: "bar",
    data: {
      labels: categories.map(shorten),
      datasets: series.map(({ label, colour, values }) => ({
        label,
        backgroundColor: colour,
        data: Array.from(values),
        maxBarThickness: 64,
      })),
    },
    options: {
      interaction: { mode: "index", intersect: false },
      plugins: { legend: LEGEND },
      scales: {
        x: { grid: { display: false } },
        y: { beginAtZero: true, title: { display: true, text: unit } },
      },
    },
  });
  return container;
}

/** Lines over the time of the run, with a cursor that moves without redrawing them. */
export class TimeChart {
  readonly element: HTMLElement;
  private readonly cursor = createDiv("cursor");
  private readonly chart: Chart<"line">;
  private cursorTimeS?: number;

  constructor(timesS: number[], series: Series[], unit: string) {
    const canvas = createElement("canvas", { role: "img", "aria-label": `Time series in ${unit}` });
    this.element = createDiv("chart", canvas, this.cursor);
    const datasets = series.map(({ label, colour, values, isFilled, isDashed }) => ({
      label,
      data: timesS.map((timeS, index) => ({ x: timeS / SECONDS_PER_HOUR, y: values[index] })),
      borderColor: colour,
      backgroundColor: isFilled ? `${colour}40` : colour,
      borderWidth: 1.5,
      borderDash: isDashed ? [4, 3] : [],
      fill: isFilled ?? false,
      pointRadius: 0,
    }));
    this.chart = new Chart(canvas, {
      type: "line",
      data: { datasets },
      plugins: [{ id: "cursor", afterRender: (chart) => this.positionCursor(chart) }],
      options: {
        parsing: false,
        interaction: { mode: "index", intersect: false },
        plugins: {
          legend: LEGEND,
          tooltip: { callbacks: { title: ([item]) => formatElapsed(timesS[item.dataIndex]) } },
        },
        scales: {
          x: {
            type: "linear",
            min: 0,
            max: timesS[timesS.length - 1] / SECONDS_PER_HOUR,
            ticks: {
              maxRotation: 0,
              maxTicksLimit: 7,
              callback: (hours) => `${formatNumber(Number(hours), Number.isInteger(hours) ? 0 : 1)} h`,
            },
          },
          y: { beginAtZero: true, title: { display: true, text: unit }, ticks: { maxTicksLimit: 5 } },
        },
      },
    });
  }

  moveCursor(timeS: number): void {
    this.cursorTimeS = timeS;
    this.positionCursor(this.chart);
  }

  destroy(): void {
    this.chart.destroy();
  }

  // A chart has no area until it is in the document.
  private positionCursor({ chartArea, scales }: Pick<Chart, "chartArea" | "scales">): void {
    if (this.cursorTimeS !== undefined && chartArea) {
      const x = scales.x.getPixelForValue(this.cursorTimeS / SECONDS_PER_HOUR);
      this.cursor.style.transform = `translate(${x}px, ${chartArea.top}px)`;
      this.cursor.style.height = `${chartArea.height}px`;
    }
  }
}
