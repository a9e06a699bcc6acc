// The dialog in which an operator confirms and signs an order or an action on an alarm.
import { type Child, createButton, createDiv, createElement } from "../dom";
import { getErrorMessage } from "./api";

export interface Confirmation {
  title: string;
  content: Child[];
  buttonText: string;
  /** Starts with the focus on Cancel, so that a repeated Enter key confirms nothing. */
  isHazardous?: boolean;
  /** If it throws, the dialog shows the message and stays open. */
  send(author: string, operatorKey: string): Promise<unknown>;
}

export function createField(label: string, control: HTMLElement): HTMLLabelElement {
  return createElement("label", {}, label, control);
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

/** The operator's name and key stay filled in until the page is closed. They are never stored. */
export class ConfirmationDialog {
  private readonly title = createElement("h2", { id: "confirmation-title" });
  private readonly content = createDiv("wide");
  private readonly author = createElement("input", { name: "author" });
  private readonly key = createElement("input", { name: "key", type: "password", autocomplete: "off" });
  private readonly error = createElement("p", { class: "error wide", role: "alert" });
  private readonly cancelButton = createButton("secondary", "Cancel", () => this.element.close());
  private readonly confirmButton = createElement("button", { type: "submit" });
  private readonly form = createElement(
    "form",
    {},
    this.content,
    createField("Your name", this.author),
    createField("Operator key", this.key),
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

  constructor(private readonly maxAuthorBytes: number) {}

  open(confirmation: Confirmation): void {
    // While a request is in flight the dialog stays with it, so that its result shows under its own title.
    if (!this.confirmButton.disabled) {
      this.title.textContent = confirmation.title;
      this.content.replaceChildren(...confirmation.content);
      this.confirmButton.textContent = confirmation.buttonText;
      this.error.textContent = "";
      this.form.onsubmit = (event) => {
        event.preventDefault();
        void this.submit(confirmation);
      };
    }
    this.element.showModal();
    const button = confirmation.isHazardous ? this.cancelButton : this.confirmButton;
    ([this.author, this.key].find(({ value }) => value.trim() === "") ?? button).focus();
  }

  private async submit(confirmation: Confirmation): Promise<void> {
    const author = this.author.value.trim();
    const problem = findAuthorProblem(author, this.maxAuthorBytes);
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
    }
  }
}
