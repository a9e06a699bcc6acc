// What `stormmesh watch` serves in place of the dashboard to a browser without a login.
import { createElement, createNote, mountPage } from "../dom";
import { fetchJson, getErrorMessage, LoginError, postJson } from "./api";
import { createField, createPasswordInput } from "./fields";

export function mountLogin(): void {
  const name = createElement("input", {
    name: "name",
    autocomplete: "username",
    autocapitalize: "none",
    spellcheck: "false",
    required: "",
  });
  const password = createPasswordInput("password", "current-password");
  const error = createElement("p", { class: "error", role: "alert" });
  const button = createElement("button", { type: "submit" }, "Log in");
  const form = createElement(
    "form",
    { id: "login", class: "card" },
    createElement("h2", {}, "Log in to the control room"),
    createField("Name", name),
    createField("Password", password),
    error,
    button,
    createNote("Lockouts stay in force while you are logged out."),
  );

  async function logIn(): Promise<void> {
    error.textContent = "";
    button.textContent = "Checking…";
    button.disabled = true;
    try {
      await postJson("api/login", { name: name.value, password: password.value });
      await fetchJson("api/session").catch((failure: unknown) => {
        throw failure instanceof LoginError
          ? new Error("Allow this site's cookies, and try again.")
          : failure;
      });
      // The address keeps the asset that a link has selected.
      location.reload();
    } catch (failure) {
      error.textContent = getErrorMessage(failure);
      button.textContent = "Log in";
      button.disabled = false;
      password.select();
    }
  }

  form.addEventListener("submit", (event) => {
    event.preventDefault();
    void logIn();
  });
  mountPage("").append(form);
  name.focus();
}
