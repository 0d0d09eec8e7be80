// A dialog whose form sends one request.

import { isAlreadyExistsError } from "../lib/api.js";
import { html, setChildren } from "../lib/dom.js";
import { createErrorNotice } from "./status.js";
import { createButton, openDialog } from "./widgets.js";

export function createNameInput(value) {
  return html.input({ "aria-label": "Name", placeholder: "Name", value, required: true, pattern: ".*\\S.*" });
}

/**
 * Opens a dialog with `controls`, among them `nameInput`. Once `submit({name, isCreateOnly, signal})` resolves, it closes
 * and passes the result to `onSuccess`. Only a button that reads Replace may overwrite an item. It does so for
 * `knownNames`, and for a name that the server has refused because it exists.
 */
export function openPrompt({ title, note, nameInput, controls = nameInput, knownNames, submit, onSuccess }) {
  const [submitButton, notice] = [html.button({ class: "button primary" }), html.div({})];
  const [usedNames, getName] = [new Set(knownNames), () => nameInput.value.trim()];
  const updateLabel = () => setChildren(submitButton, usedNames.has(getName()) ? "Replace" : "Save");
  const refusedNames = new Set();
  // After a refusal, a held or second Enter would submit Replace, so only the button itself does.
  const onkeydown = (event) => {
    const isImplicitReplace = event.target instanceof HTMLInputElement && refusedNames.has(getName());
    if (event.key === "Enter" && (event.repeat || isImplicitReplace)) event.preventDefault();
  };
  const onsubmit = async (event) => {
    event.preventDefault();
    const name = getName();
    submitButton.disabled = true;
    try {
      const result = await submit({ name, isCreateOnly: !usedNames.has(name), signal });
      dialog.close();
      onSuccess(result);
    } catch (error) {
      if (isAlreadyExistsError(error)) {
        usedNames.add(name);
        refusedNames.add(name);
        nameInput.focus();
        error.remedy = "Choose another name, or press Replace.";
      }
      updateLabel();
      setChildren(notice, createErrorNotice(error));
      submitButton.disabled = false;
    }
  };
  const actions = html.div(
    { class: "actions" },
    createButton("Cancel", () => dialog.close()),
    submitButton,
  );
  // After a refusal, the second click of a double click on Save would land on Replace.
  submitButton.addEventListener("click", (event) => event.detail > 1 && event.preventDefault());
  const form = html.form(
    { class: "prompt", onsubmit, onkeydown, oninput: updateLabel },
    html.h2({}, title),
    controls,
    html.p({}, note),
    notice,
    actions,
  );
  const { dialog, signal } = openDialog("modal", form);
  updateLabel();
}
