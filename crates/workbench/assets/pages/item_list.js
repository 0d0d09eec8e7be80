// The body of a page that lists items of the cluster and changes them.

import { createErrorNotice, loadInto } from "../controls/status.js";
import { html, setChildren } from "../lib/dom.js";

/**
 * Shows what `load()` resolves to. Returns the `element`, and `runAction(action)`, which awaits `action()`, shows its
 * error if it fails, and loads the list again.
 */
export function createItemList(load, signal) {
  const [notice, list] = [html.div({}), html.div({ class: "stack" })];
  const runAction = async (action) => {
    setChildren(notice);
    try {
      await action();
    } catch (error) {
      setChildren(notice, createErrorNotice(error));
    }
    await loadInto(list, signal, load);
  };
  loadInto(list, signal, load);
  return { element: html.div({ class: "page-body" }, notice, list), runAction };
}

/** A table column whose cells hold what `createButtons(item)` returns. */
export function createActionColumn(createButtons) {
  return { header: "", createCell: (item) => html.td({ class: "number" }, createButtons(item)) };
}

/** A table column that sorts by the `name` of its items, and shows what `createContent(item)` returns. */
export function createNameColumn(createContent) {
  return {
    header: "Name",
    getValue: (item) => item.name,
    createCell: (item) => html.td({ class: "text" }, createContent(item)),
  };
}
