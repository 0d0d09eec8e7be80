// The list of saved queries, and the dialog that saves one.

import { ANALYSES } from "../analyses/index.js";
import { createTable, createTextColumn } from "../charts/table.js";
import {
  createButton,
  createCard,
  createEmptyState,
  createIconButton,
  createPageHeader,
  openDialog,
} from "../controls/widgets.js";
import { html, setChildren } from "../lib/dom.js";
import { formatRoute } from "../lib/route.js";
import { deleteSavedQuery, isQuerySaved, listSavedQueries, saveQuery } from "../lib/saved_queries.js";

const STORAGE_NOTE = "Saved queries stay in this browser, for this node's address. To share one, copy its link.";

/** Asks for the name of `entry`, saves it, and passes the name to `onSave`. */
export function openSaveDialog(entry, onSave) {
  const input = html.input({
    "aria-label": "Name",
    placeholder: "Name",
    value: entry.name,
    required: true,
    pattern: ".*\\S.*",
  });
  const submitButton = html.button({ class: "button primary" });
  const getEntry = () => ({ ...entry, name: input.value.trim() });
  const updateLabel = () => setChildren(submitButton, isQuerySaved(getEntry()) ? "Replace" : "Save");
  const onsubmit = (event) => {
    event.preventDefault();
    saveQuery(getEntry());
    dialog.close();
    onSave(getEntry().name);
  };
  const actions = html.div(
    { class: "actions" },
    createButton("Cancel", () => dialog.close()),
    submitButton,
  );
  const form = html.form(
    { class: "prompt", onsubmit, oninput: updateLabel },
    html.h2({}, "Save query"),
    input,
    html.p({}, STORAGE_NOTE),
    actions,
  );
  const { dialog } = openDialog("modal", form);
  updateLabel();
}

export function createSavedPage() {
  const body = html.div({ class: "page-body" });
  const createLink = ({ page, dataset, name, query, view }) =>
    html.a({ href: formatRoute(page, { dataset, name, query, view }) }, name);
  const deleteEntry = (entry) => {
    if (confirm(`Delete “${entry.name}”?`)) deleteSavedQuery(entry);
    renderList();
  };
  const columns = [
    {
      header: "Name",
      getValue: (entry) => entry.name,
      createCell: (entry) => html.td({ class: "text" }, createLink(entry)),
    },
    createTextColumn("Analysis", (entry) => ANALYSES.get(entry.page).title),
    createTextColumn("Dataset", (entry) => entry.dataset),
    createTextColumn(
      "Saved",
      (entry) => entry.savedAt,
      (time) => new Date(time).toLocaleString(),
    ),
    {
      header: "",
      createCell: (entry) =>
        html.td(
          { class: "number" },
          createIconButton("remove", `Delete ${entry.name}`, () => deleteEntry(entry)),
        ),
    },
  ];

  function renderList() {
    const entries = listSavedQueries();
    const emptyState = createEmptyState("No saved queries", "Open an analysis and press Save.");
    setChildren(body, createCard({}, entries.length > 0 ? createTable(columns, entries) : emptyState));
  }

  renderList();
  return html.div({ class: "page" }, createPageHeader("Saved queries", STORAGE_NOTE), body);
}
