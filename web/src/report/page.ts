import { createAnnualCard } from "../annual";
import { AssetIndex } from "../assets";
import type { ReportData } from "../data";
import { createElement, describeRun, mountPage } from "../dom";
import { createFloodCard } from "../floods";
import { createGlossary } from "../glossary";
import { type NodeLinker, formatAsText } from "../links";
import { Selection } from "../selection";
import { setTimeOrigin } from "../time";
import { createAccounts } from "./accounts";
import { createAnswer } from "./answer";
import { listOutcomes, type Outcome } from "./outcomes";
import { createPermitSection } from "./permit_section";
import { createReplayLinker, Playhead } from "./playhead";
import { decodeReplay, type Replay } from "./replay";
import { createSpillSection } from "./spills";
import { mountStorm } from "./storm";

const SECTION_LABELS = {
  answer: "Summary",
  storm: "Replay",
  permits: "Permits",
  spills: "Spills",
  accounts: "Accounts",
  terms: "Terms",
};

function createRunFloodCard(
  outcomes: Outcome[],
  { network, spills, timesS }: Replay,
  linkNode: NodeLinker,
): HTMLElement {
  const peakTimesS = spills.map(
    ({ node, flowsLps }) =>
      [network.nodes[node].name, timesS[flowsLps.indexOf(Math.max(...flowsLps))]] as const,
  );
  const volumes = outcomes.map(({ policy, nodeStreetsMl }) => [policy, nodeStreetsMl] as const);
  return createFloodCard(Object.fromEntries(volumes), linkNode, new Map(peakTimesS));
}

export async function mountReport(report: ReportData): Promise<void> {
  // Unrestricted storage is no policy to choose, so only the section on permits shows it.
  const unrestricted = report.baselines.find(({ policy }) => policy === "unrestricted");
  const data = { ...report, baselines: report.baselines.filter((outcome) => outcome !== unrestricted) };
  setTimeOrigin(data.run.start_unix_s);
  const anchors = Object.entries(SECTION_LABELS)
    .filter(([id]) => id !== "permits" || data.permits)
    .map(([id, label]) => createElement("a", { href: `#${id}` }, label));
  const main = mountPage(describeRun(data.run), createElement("nav", {}, ...anchors));
  const replay =
    data.city && (await decodeReplay(data, data.city, new Selection(new AssetIndex(data.city.network))));
  const playhead = new Playhead(data.timeline);
  const linkNode = replay ? createReplayLinker(replay.selection, playhead) : formatAsText;
  const outcomes = listOutcomes(data, replay);
  main.append(createAnswer(data, outcomes, replay, linkNode));
  mountStorm(main, data, replay, playhead);
  if (data.permits && replay?.permits) {
    main.append(createPermitSection(data, data.permits, replay.permits, unrestricted, playhead, linkNode));
  }
  main.append(
    createSpillSection(
      data,
      linkNode,
      data.annual
        ? createAnnualCard(
            "By year",
            Object.fromEntries(outcomes.map((outcome) => [outcome.policy, outcome])),
            data.summary.control.min_counted_flow_lps,
            linkNode,
          )
        : "",
      replay ? createRunFloodCard(outcomes, replay, linkNode) : "",
    ),
    createAccounts(data, outcomes, replay, linkNode),
    createGlossary([
      "River spill",
      "Street flooding",
      "Still stored",
      "Total spill",
      "Harm",
      "Captured",
      "Passive",
      "Local",
      "Mesh",
      "Site",
      "Limit",
      "Pressure",
      "Grant",
      "Rain permit",
      "Revoking rain",
      "Fallback",
      "Down",
      "Left to the model",
      "Hardware trip",
      "Historian",
      "News age",
      "12/24 count",
      "Coverage",
      "Promises",
    ]),
  );
  // The browser has looked for the address's section before the sections existed.
  const target = location.hash
    ? document.getElementById(location.hash.slice(1))
    : replay?.selection.asset && document.querySelector(".map-card");
  target?.scrollIntoView();
}
