import type { ReportData } from "../data";
import { createElement, describeRun, mountPage } from "../dom";
import { createAccounts } from "./accounts";
import { createAnswer } from "./answer";
import { decodeReplay } from "./replay";
import { mountStorm } from "./storm";

export async function mountReport(data: ReportData): Promise<void> {
  const links = Object.entries({ answer: "Spill", storm: "Storm", accounts: "Accounts" }).map(([id, label]) =>
    createElement("a", { href: `#${id}` }, label),
  );
  const main = mountPage(describeRun(data.run), createElement("nav", {}, ...links));
  main.append(createAnswer(data));
  mountStorm(main, data, data.city && (await decodeReplay(data, data.city)));
  main.append(createAccounts(data));
}
