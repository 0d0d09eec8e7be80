// The list of a dataset's tables and audiences.

import { createTable, createTextColumn } from "../charts/table.js";
import { createWarning } from "../controls/status.js";
import { createButton, createCard, createEmptyState, createIconButton, createPageHeader } from "../controls/widgets.js";
import { callApi, formatItemPath } from "../lib/api.js";
import { downloadFile } from "../lib/csv.js";
import { describeDependents } from "../lib/dependents.js";
import { html } from "../lib/dom.js";
import { formatNumber } from "../lib/format.js";
import { ROW_KEY, USER_KEY, isMarkerColumn } from "../lib/properties.js";
import { confirmAction, createActionColumn, createItemList } from "./item_list.js";
import { openUploadDialog } from "./table_upload.js";

/** A list counts the rows of each table. */
const LIST_TIMEOUT_SECONDS = 60;

function listColumnNames({ columns }) {
  return Object.keys(columns).filter((name) => !isMarkerColumn(name));
}

function describeKind({ key, columns }) {
  if (key === ROW_KEY) return "Standalone table";
  if (key !== USER_KEY) return "Lookup table";
  return Object.keys(columns).length > 0 ? "User table" : "Audience";
}

export function createTablesPage({ dataset, signal }) {
  let tables = [];

  function createButtons({ name }) {
    const path = formatItemPath(dataset, "tables", name);
    const downloadTable = () => downloadFile(`${name}.csv`, `${path}/export?format=csv`, signal);
    const dropTable = async () =>
      confirmAction(
        `Drop “${name}”?`,
        await describeDependents(dataset, { kind: "table", name }, "This breaks", signal),
      ) && callApi(path, { method: "DELETE", signal });
    return [
      createIconButton("download", `Download ${name}`, () => runAction(downloadTable)),
      createIconButton("remove", `Drop ${name}`, () => runAction(dropTable)),
    ];
  }

  const columns = [
    createTextColumn("Name", (table) => table.name),
    createTextColumn("Kind", describeKind),
    createTextColumn("Key", ({ key }) => (key === ROW_KEY ? "–" : key)),
    createTextColumn("Columns", (table) => listColumnNames(table).join(", ")),
    createTextColumn("Rows", (table) => table.row_count, formatNumber),
    createTextColumn("Owner", (table) => table.owner ?? "All writers"),
    createActionColumn(createButtons),
  ];

  async function loadTables() {
    ({ tables } = await callApi(`datasets/${dataset.name}/tables`, { signal, extraSeconds: LIST_TIMEOUT_SECONDS }));
    const emptyState = createEmptyState(
      "No tables",
      "Upload one, or click a number in a result and save its users as an audience.",
    );
    return createCard({}, tables.length > 0 ? createTable(columns, tables) : emptyState);
  }

  const { element, runAction } = createItemList(loadTables, signal);
  const showWarnings = (warnings) => runAction(() => {}, warnings.map(createWarning));
  const uploadButton = createButton("Upload", () => openUploadDialog(dataset, tables, showWarnings), {
    icon: "add",
  });
  const header = createPageHeader(
    "Tables and audiences",
    "Each column is a property TABLE.COLUMN in every analysis.",
    uploadButton,
  );
  return html.div({ class: "page" }, header, element);
}
