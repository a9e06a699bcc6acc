// The viewer's login, and its controls in the page's header.
import { createButton, createElement } from "../dom";
import { getErrorMessage, postJson } from "./api";
import type { ConfirmationDialog } from "./confirmation";
import { createField, createPasswordInput } from "./fields";

/** From /api/session. */
export interface Session {
  name: string;
  role: "viewer" | "operator" | "supervisor";
  /** Without accounts: "key" if the operator key permits orders, and otherwise "none". */
  method: "session" | "proxy" | "token" | "key" | "none";
}

/** Why the session cannot give orders or act on alarms, or an empty string. */
export function describeRestriction({ name, role, method }: Session): string {
  if (role !== "viewer") {
    return "";
  }
  return method === "none"
    ? "Orders and actions on alarms need a login, and there are no accounts yet. Add them with stormmesh account add."
    : `You are logged in as ${name}, a viewer. Orders and actions on alarms need an operator.`;
}

function openPasswordDialog(dialog: ConfirmationDialog, status: HTMLElement): void {
  const password = createPasswordInput("password", "current-password");
  const newPassword = createPasswordInput("new-password", "new-password");
  const repetition = createPasswordInput("repeated-password", "new-password");
  dialog.open({
    title: "Change your password?",
    content: [
      "This ends your sessions in other browsers.",
      createField("Present password", password),
      createField("New password", newPassword),
      createField("New password again", repetition),
    ],
    buttonText: "Change password",
    isOpenToViewers: true,
    send: async () => {
      if (newPassword.value !== repetition.value) {
        throw new Error("Nothing was sent. The two new passwords differ.");
      }
      await postJson("api/password", { password: password.value, new_password: newPassword.value });
      status.textContent = "Your password has been changed.";
    },
  });
  password.focus();
}

async function logOut(status: HTMLElement): Promise<void> {
  try {
    await postJson("api/logout", {});
    location.reload();
  } catch (error) {
    status.textContent = `You are still logged in. ${getErrorMessage(error)}`;
  }
}

/** Empty without accounts. */
export function createSessionMenu(session: Session, dialog: ConfirmationDialog): HTMLElement[] {
  if (!session.name) {
    return [];
  }
  const status = createElement("output");
  const items =
    session.method === "session"
      ? [
          createButton("secondary", "Change password…", () => openPasswordDialog(dialog, status)),
          createButton("secondary", "Log out", () => void logOut(status)),
        ]
      : ["Your organisation's sign-on has logged you in. Log out there."];
  const menu = createElement(
    "details",
    { id: "session" },
    createElement("summary", {}, `${session.name} · ${session.role}`),
    createElement("div", { class: "card" }, ...items, status),
  );
  menu.addEventListener("toggle", () => (status.textContent = ""));
  document.addEventListener("pointerdown", ({ target }) => {
    menu.open &&= (target as Element).closest("#session, dialog") !== null;
  });
  return [menu];
}
