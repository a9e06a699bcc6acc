// The dialog in which an operator confirms and signs an order or an action on an alarm.
import { type Child, createButton, createDiv, createElement } from "../dom";
import { getErrorMessage } from "./api";
import { createField } from "./fields";
import { describeRestriction, type Session } from "./session";

export interface Confirmation {
  title: string;
  content: Child[];
  buttonText: string;
  /** Starts with the focus on Cancel, so that a repeated Enter key confirms nothing. */
  isHazardous?: boolean;
  isOpenToViewers?: boolean;
  /** If it throws, the dialog shows the message and stays open. */
  send(author: string, operatorKey: string): Promise<unknown>;
}

function findAuthorProblem(author: string, maxBytes: number): string {
  if (!/[\p{L}\p{N}\p{P}\p{S}]/u.test(author)) {
    return "Enter your name, which the historian keeps with this.";
  }
  const { read } = new TextEncoder().encodeInto(author, new Uint8Array(maxBytes));
  return read < author.length
    ? `Your name is too long: only "${author.slice(0, read)}" fits. Shorten it, for example to initials.`
    : "";
}

/** Without accounts it asks for a name and the operator key. They stay filled in, and are never stored. */
export class ConfirmationDialog {
  private readonly title = createElement("h2", { id: "confirmation-title" });
  private readonly content = createDiv("wide");
  private readonly author = createElement("input", { name: "author" });
  private readonly key = createElement("input", { name: "key", type: "password", autocomplete: "off" });
  private readonly error = createElement("p", { class: "error wide", role: "alert" });
  private readonly cancelButton = createButton("secondary", "Cancel", () => this.element.close());
  private readonly confirmButton = createElement("button", { type: "submit" });
  private readonly keyFields = [createField("Your name", this.author), createField("Operator key", this.key)];
  private readonly signature = createElement("p", { class: "note wide" });
  private readonly form = createElement(
    "form",
    {},
    this.content,
    ...this.keyFields,
    this.signature,
    this.error,
    this.cancelButton,
    this.confirmButton,
  );
  readonly element = createElement(
    "dialog",
    { "aria-labelledby": "confirmation-title" },
    this.title,
    this.form,
  );

  constructor(
    private readonly maxAuthorBytes: number,
    private readonly session: Session,
  ) {
    this.keyFields.forEach((field) => (field.hidden = session.method !== "key"));
    this.author.value = session.name;
  }

  /** Reloads the page once the dialog is closed, since a dialog that vanishes reads as a stored order. */
  reloadPage(cause: string): void {
    if (this.confirmButton.disabled) {
      return; // The result of the request in flight has yet to show.
    }
    if (!this.element.open) {
      location.reload();
    } else if (!this.confirmButton.hidden) {
      this.error.textContent = `${this.error.textContent || "Nothing was sent."} ${cause} Cancel to reload the page.`;
      this.confirmButton.hidden = true;
      this.form.onsubmit = (event) => event.preventDefault();
    }
  }

  open(confirmation: Confirmation): void {
    // While a request is in flight the dialog stays with it, so that its result shows under its own title.
    if (!this.confirmButton.disabled) {
      this.title.textContent = confirmation.title;
      this.content.replaceChildren(...confirmation.content);
      this.confirmButton.textContent = confirmation.buttonText;
      const { isOpenToViewers } = confirmation;
      const restriction = isOpenToViewers ? "" : describeRestriction(this.session);
      this.error.textContent = restriction;
      this.confirmButton.hidden = restriction !== "";
      this.signature.textContent =
        isOpenToViewers || restriction || !this.session.name
          ? ""
          : `This is logged under your name, ${this.session.name}.`;
      this.form.onsubmit = (event) => {
        event.preventDefault();
        void this.submit(confirmation);
      };
    }
    this.element.showModal();
    const button =
      confirmation.isHazardous || this.confirmButton.hidden ? this.cancelButton : this.confirmButton;
    const inputs = this.session.method === "key" ? [this.author, this.key] : [];
    (inputs.find(({ value }) => value.trim() === "") ?? button).focus();
  }

  private async submit(confirmation: Confirmation): Promise<void> {
    const author = this.author.value.trim();
    const problem = this.session.name ? "" : findAuthorProblem(author, this.maxAuthorBytes);
    if (problem) {
      this.error.textContent = `Nothing was sent. ${problem}`;
      this.author.focus();
      return;
    }
    this.error.textContent = "";
    this.confirmButton.textContent = "Sending…";
    this.confirmButton.disabled = this.cancelButton.disabled = true;
    try {
      await confirmation.send(author, this.key.value.trim());
    } catch (error) {
      this.error.textContent = getErrorMessage(error);
    }
    this.confirmButton.textContent = confirmation.buttonText;
    this.confirmButton.disabled = this.cancelButton.disabled = false;
    this.element.close();
    // The Escape key may have closed the dialog meanwhile, and an error must be seen.
    if (this.error.textContent) {
      this.element.showModal();
    } else {
      this.content.replaceChildren(); // It may hold a password.
    }
  }
}
