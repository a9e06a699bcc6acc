// The entry point of every page. src/operations/page/page.cpp writes the document that loads it.
import "leaflet-style";
import "./style/base.css";
import "./style/workspace.css";
import "./style/watch.css";
import "./style/print.css";
import { mountComparison } from "./comparison/page";
import { createAlert } from "./dom";
import { mountReplay } from "./replay/page";
import { mountDeploymentReport } from "./report/deployment_page";
import { mountReport } from "./report/page";
import { mountStudy } from "./study/page";
import { mountWatch } from "./watch/page";

const MOUNT_FUNCTIONS: Record<string, (data: never) => void | Promise<void>> = {
  report: mountReport,
  deployment: mountDeploymentReport,
  comparison: mountComparison,
  study: mountStudy,
  replay: mountReplay,
  watch: mountWatch,
};

/** A page whose script has failed must not look like one that works. */
function showPageError(error: unknown): void {
  const alert = createAlert(
    "This page has failed, and may be incomplete or out of date. Reload it.",
    String(error),
  );
  alert.id = "page-error";
  document.getElementById(alert.id)?.remove();
  document.body.prepend(alert);
}

async function mountDocument(): Promise<void> {
  const data = JSON.parse(document.getElementById("data")!.textContent!) as never;
  await MOUNT_FUNCTIONS[document.body.dataset.kind!](data);
  await new Promise(requestAnimationFrame);
  // Tests and benchmarks wait for this mark.
  performance.mark("ready");
}

// An event without an error is a notice of the browser, as when it defers a resize observer.
addEventListener("error", ({ error }) => error instanceof Error && showPageError(error));
addEventListener("unhandledrejection", ({ reason }) => showPageError(reason));
void mountDocument();
