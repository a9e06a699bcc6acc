import { createAnnualCard } from "../annual";
import { AssetIndex } from "../assets";
import type { ReportData } from "../data";
import { createElement, describeRun, mountPage } from "../dom";
import { createGlossary } from "../glossary";
import { Selection } from "../selection";
import { setTimeOrigin } from "../time";
import { createAccounts } from "./accounts";
import { createAnswer } from "./answer";
import { decodeReplay } from "./replay";
import { createSpillSection } from "./spills";
import { mountStorm } from "./storm";

const SECTION_LABELS = {
  answer: "Summary",
  storm: "Storm",
  spills: "Spills",
  accounts: "Accounts",
  terms: "Terms",
};

export async function mountReport(data: ReportData): Promise<void> {
  setTimeOrigin(data.run.start_unix_s);
  const links = Object.entries(SECTION_LABELS).map(([id, label]) =>
    createElement("a", { href: `#${id}` }, label),
  );
  const main = mountPage(describeRun(data.run), createElement("nav", {}, ...links));
  const replay =
    data.city && (await decodeReplay(data, data.city, new Selection(new AssetIndex(data.city.network))));
  const createName = (name: string) => replay?.selection.createNodeLink(name) ?? name;
  main.append(createAnswer(data, createName));
  mountStorm(main, data, replay);
  main.append(
    createSpillSection(
      data,
      createName,
      data.annual
        ? createAnnualCard("By year", {
            [data.run.policy]: { annual: data.annual, years: data.summary.years },
          })
        : "",
    ),
    createAccounts(data, replay),
    createGlossary([
      "River spill",
      "Street flooding",
      "Still stored",
      "Captured",
      "Passive",
      "Local",
      "Mesh",
      "Site",
      "Limit",
      "Pressure",
      "Grant",
      "Fallback",
      "Down",
      "Hardware trip",
      "Historian",
      "News age",
      "12/24 count",
      "Coverage",
      "Promises",
    ]),
  );
}
