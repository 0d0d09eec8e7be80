// Small elements that every page uses.

import { appendOverlay, html } from "../lib/dom.js";
import { createIcon } from "./icons.js";

const TOAST_MILLISECONDS = 2500;

export function createButton(label, onclick, { icon, variant, disabled } = {}) {
  return html.button(
    { type: "button", class: ["button", variant], onclick, disabled },
    icon && createIcon(icon),
    label,
  );
}

/**
 * Without `onclick`, the button is disabled. It ignores the second click of a double click, since the first may have
 * moved it under the pointer.
 */
export function createIconButton(icon, label, onclick) {
  const attributes = {
    type: "button",
    class: "icon-button",
    title: label,
    "aria-label": label,
    onclick: onclick && ((event) => event.detail < 2 && onclick(event)),
    disabled: !onclick,
  };
  return html.button(attributes, createIcon(icon));
}

/** `options` holds `[value, label]` pairs, whose values may have any type. An unlisted `value` is shown as it is. */
export function createSelect(label, options, value, onChange) {
  const choices = options.some(([option]) => option === value) ? options : [...options, [value, String(value)]];
  return html.select(
    { "aria-label": label, onchange: (event) => onChange(choices[event.target.selectedIndex][0]) },
    choices.map(([option, text]) => html.option({ selected: option === value }, text)),
  );
}

/** A row of buttons, one of which is pressed. `options` is as for `createSelect`. */
export function createSegments(options, value, onChange) {
  const createSegment = ([option, text]) =>
    html.button({ type: "button", "aria-pressed": String(option === value), onclick: () => onChange(option) }, text);
  return html.div({ class: "segments", role: "group" }, options.map(createSegment));
}

/** `note` is a sentence or a list of them, in which false values are skipped. */
export function createCard({ title, actions, note }, ...content) {
  const noteText = [note].flat().filter(Boolean).join(" ");
  return html.section(
    { class: "card" },
    title && html.header({}, html.h2({}, title), html.div({ class: "actions" }, actions)),
    content,
    noteText !== "" && html.p({ class: "note" }, noteText),
  );
}

/** Each tile is `{label, value, detail, tone}`. */
export function createTiles(tiles) {
  const createTile = ({ label, value, detail, tone }) =>
    html.div({ class: ["tile", tone] }, html.span({}, label), html.strong({}, value), html.small({}, detail));
  return html.div({ class: "tiles" }, tiles.filter(Boolean).map(createTile));
}

export function createEmptyState(title, ...explanation) {
  return html.div({ class: "empty" }, html.strong({}, title), html.p({}, explanation));
}

export function createPageHeader(title, subtitle, ...actions) {
  const heading = html.div({ class: "heading" }, html.h1({}, title), html.p({}, subtitle));
  return html.header({ class: "page-header" }, heading, html.div({ class: "actions" }, actions));
}

export function showToast(message) {
  const toast = html.div({ class: "toast", role: "status" }, message);
  appendOverlay(toast);
  setTimeout(() => toast.remove(), TOAST_MILLISECONDS);
}

/** Copies `link`, or shows it where the browser offers no clipboard, as it does without TLS. */
export async function copyLink(link) {
  try {
    await navigator.clipboard.writeText(link);
    showToast("Link copied");
  } catch {
    const input = html.input({ "aria-label": "Link", readonly: true, value: link });
    openDialog("modal", html.div({ class: "prompt" }, html.h2({}, "Copy this link"), input));
    input.select();
  }
}

/** Opens a modal dialog, and returns it with a signal that is aborted when it closes. */
export function openDialog(className, ...content) {
  const controller = new AbortController();
  const dialog = html.dialog({ class: className }, content);
  dialog.addEventListener("mousedown", (event) => event.target === dialog && dialog.close());
  dialog.addEventListener("close", () => {
    controller.abort();
    dialog.remove();
  });
  document.body.append(dialog);
  dialog.showModal();
  return { dialog, signal: controller.signal };
}
