// The list of a dataset's tables and audiences, and the dialog that uploads one.

import { createTable, createTextColumn } from "../charts/table.js";
import { createNameInput, openPrompt } from "../controls/prompt.js";
import {
  createButton,
  createCard,
  createEmptyState,
  createIconButton,
  createPageHeader,
  createSelect,
} from "../controls/widgets.js";
import { TRANSFER_TIMEOUT_SECONDS, callApi, formatItemPath } from "../lib/api.js";
import { downloadFile } from "../lib/csv.js";
import { html } from "../lib/dom.js";
import { formatNumber } from "../lib/format.js";
import { ROW_KEY, USER_KEY } from "../lib/properties.js";
import { createActionColumn, createItemList } from "./item_list.js";

/** A list counts the rows of each table. */
const LIST_TIMEOUT_SECONDS = 60;
const UPLOAD_OPTIONS = {
  method: "PUT",
  extraSeconds: TRANSFER_TIMEOUT_SECONDS,
  remedies: { too_large: "If the file is too large for one request, load it with userseq table put." },
};

/**
 * If a file has changed since it was chosen, Chromium reports its upload as a network error, and Firefox cuts it to its
 * former size.
 */
async function checkUnchanged(file) {
  let byteCount = 0;
  const counter = new WritableStream({ write: (chunk) => void (byteCount += chunk.length) });
  const isUnchanged = await file
    .stream()
    .pipeTo(counter)
    .then(
      () => byteCount === file.size,
      () => false,
    );
  if (!isUnchanged) throw new Error(`${file.name} has changed or moved since it was chosen. Choose the file again.`);
}

function describeKind({ key, columns }) {
  if (key === ROW_KEY) return "Standalone table";
  if (key !== USER_KEY) return "Lookup table";
  return Object.keys(columns).length > 0 ? "User table" : "Audience";
}

function openUploadDialog(dataset, tables, onUpload) {
  const [nameInput, fileInput] = [
    createNameInput(),
    html.input({ type: "file", "aria-label": "File", required: true }),
  ];
  const keys = [USER_KEY, "event_type", ...dataset.storedPropertyNames];
  let key = USER_KEY;
  const keySelect = createSelect(
    "Key",
    [...keys.map((name) => [name, `Key: ${name}`]), ["", "No key: for SQL"]],
    key,
    (name) => (key = name),
  );
  openPrompt({
    title: "Upload a table",
    note: "A CSV, NDJSON, Parquet or Arrow file with a column named like the key. For a large file, use userseq table put.",
    nameInput,
    controls: [nameInput, keySelect, fileInput],
    knownNames: tables.map(({ name }) => name),
    submit: async ({ name, ...options }) => {
      const [file] = fileInput.files;
      await checkUnchanged(file);
      const path = `${formatItemPath(dataset, "tables", name)}?${new URLSearchParams({ key })}`;
      await callApi(path, { ...options, ...UPLOAD_OPTIONS, body: file });
    },
    onSuccess: onUpload,
  });
}

export function createTablesPage({ dataset, signal }) {
  let tables = [];

  function createButtons({ name }) {
    const path = formatItemPath(dataset, "tables", name);
    const downloadTable = () => downloadFile(`${name}.csv`, `${path}/export?format=csv`, signal);
    const dropTable = () => confirm(`Drop “${name}”?`) && callApi(path, { method: "DELETE", signal });
    return [
      createIconButton("download", `Download ${name}`, () => runAction(downloadTable)),
      createIconButton("remove", `Drop ${name}`, () => runAction(dropTable)),
    ];
  }

  const columns = [
    createTextColumn("Name", (table) => table.name),
    createTextColumn("Kind", describeKind),
    createTextColumn("Key", (table) => table.key),
    createTextColumn("Columns", (table) => Object.keys(table.columns).join(", ")),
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
  const uploadButton = createButton("Upload", () => openUploadDialog(dataset, tables, () => runAction(() => {})), {
    icon: "add",
  });
  const header = createPageHeader(
    "Tables and audiences",
    "Each column is a property TABLE.COLUMN in every analysis.",
    uploadButton,
  );
  return html.div({ class: "page" }, header, element);
}
