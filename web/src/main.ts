// The entry point of every page. src/analysis/page/page.cpp writes the document that loads it.
import "leaflet-style";
import "./style.css";
import { mountComparison } from "./comparison";
import { createDiv } from "./dom";
import { mountReport } from "./report/page";
import { mountWatch } from "./watch/page";

const MOUNT_FUNCTIONS: Record<string, (data: never) => void | Promise<void>> = {
  report: mountReport,
  comparison: mountComparison,
  watch: mountWatch,
};

async function mountDocument(): Promise<void> {
  const data = JSON.parse(document.getElementById("data")!.textContent!) as never;
  await MOUNT_FUNCTIONS[document.body.dataset.kind!](data);
  await new Promise(requestAnimationFrame);
  // Tests and benchmarks wait for this mark.
  performance.mark("ready");
}

mountDocument().catch((error: unknown) => {
  console.error(error);
  document.body.append(createDiv("notice", `This page could not be drawn: ${String(error)}`));
});
