// The body of a page that lists items of the cluster and changes them.

import { createErrorNotice, loadInto } from "../controls/status.js";
import { callApi, formatItemPath } from "../lib/api.js";
import { html, setChildren } from "../lib/dom.js";

/** The `remedies` of the request that saves a renamed item under its new name. */
export const RENAME_REMEDIES = {
  unreachable: "It may now exist under both names. Save it again to finish renaming it.",
};

/** The second half of a rename: deletes the item `oldName` of `collection`, which has been saved as `newName`. */
export async function deleteRenamedItem(dataset, collection, oldName, newName) {
  try {
    await callApi(formatItemPath(dataset, collection, oldName), { method: "DELETE" });
  } catch (error) {
    const message = `“${newName}” was saved, but “${oldName}” may still exist: ${error.message}`;
    throw Object.assign(new Error(message), { remedy: `Delete “${oldName}” to finish renaming it.` });
  }
}

/** Asks `question`, followed by those of `consequences` that are not empty. */
export function confirmAction(question, ...consequences) {
  return confirm([question, ...consequences].filter(Boolean).join("\n"));
}

/**
 * Shows what `load()` resolves to. Returns the `element`, and `runAction(action, notices)`, which shows `notices` if
 * given, awaits `action()`, shows its error if it fails, and loads the list again.
 */
export function createItemList(load, signal) {
  const [notice, list] = [html.div({ class: "stack" }), html.div({ class: "stack" })];
  const runAction = async (action, notices) => {
    setChildren(notice, notices);
    try {
      await action();
    } catch (error) {
      setChildren(notice, createErrorNotice(error));
    }
    await loadInto(list, signal, load);
    // The button that failed may be far down the list.
    notice.firstChild?.scrollIntoView({ block: "nearest" });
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
