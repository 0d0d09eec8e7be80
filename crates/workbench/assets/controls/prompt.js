// A dialog whose form sends one request.

import { html, setChildren } from "../lib/dom.js";
import { createErrorNotice } from "./status.js";
import { createButton, openDialog } from "./widgets.js";

export function createNameInput(value) {
  return html.input({ "aria-label": "Name", placeholder: "Name", value, required: true, pattern: ".*\\S.*" });
}

/**
 * Opens a dialog with `controls`. Once `submit(signal)` resolves, it closes and passes the result to `onSuccess`.
 * `isReplacement()` tells whether submitting would overwrite something.
 */
export function openPrompt({ title, note, controls, isReplacement, submit, onSuccess }) {
  const [submitButton, notice] = [html.button({ class: "button primary" }), html.div({})];
  const updateLabel = () => setChildren(submitButton, isReplacement() ? "Replace" : "Save");
  const onsubmit = async (event) => {
    event.preventDefault();
    submitButton.disabled = true;
    try {
      const result = await submit(signal);
      dialog.close();
      onSuccess(result);
    } catch (error) {
      setChildren(notice, createErrorNotice(error));
      submitButton.disabled = false;
    }
  };
  const actions = html.div(
    { class: "actions" },
    createButton("Cancel", () => dialog.close()),
    submitButton,
  );
  const form = html.form(
    { class: "prompt", onsubmit, oninput: updateLabel },
    html.h2({}, title),
    controls,
    html.p({}, note),
    notice,
    actions,
  );
  const { dialog, signal } = openDialog("modal", form);
  updateLabel();
}
