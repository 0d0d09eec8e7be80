// The page that runs SQL: an editor, the tables and their columns, and the result as a table and a chart.

import { MAX_SERIES } from "../charts/frame.js";
import { createLineChart } from "../charts/lines.js";
import { createNumberColumn, createTable, createTextColumn } from "../charts/table.js";
import { createNameInput, openPrompt } from "../controls/prompt.js";
import { createWarning, formatInstant, loadInto } from "../controls/status.js";
import { copyLink, createButton, createCard, createEmptyState, createPageHeader } from "../controls/widgets.js";
import { RequestSlot, runSql } from "../lib/api.js";
import { downloadCsv } from "../lib/csv.js";
import { html, setChildren } from "../lib/dom.js";
import { formatCompact, formatCount, formatValue } from "../lib/format.js";
import { pushRoute, replaceRoute } from "../lib/route.js";
import { formatQueryFunction, quoteName } from "../lib/sql.js";

const MAX_CHART_ROW_COUNT = 1000;
const REMEDIES = { timeout: "Filter on timestamp or event_type, or aggregate by user_id first." };
const COLUMNS_SQL = `SELECT table_schema, table_name, column_name, data_type FROM information_schema.columns
  WHERE table_schema NOT IN ('pg_catalog', 'information_schema') ORDER BY 1, 2, ordinal_position`;

function sendStatement(sql, signal) {
  return runSql({ sql }, { signal, remedies: REMEDIES });
}

/** Returns the statement whose rows are the result of the native `query`. */
export function formatAnalysisSql(dataset, query) {
  return `SELECT * FROM ${formatQueryFunction("analysis", dataset, query)}`;
}

function isNumeric({ type }) {
  return /^(U?Int\d|Float|Decimal)/.test(type);
}

function formatCell(value) {
  return Array.isArray(value) || value?.constructor === Object ? JSON.stringify(value) : formatValue(value);
}

/** Draws the numeric columns over the first, if its values are distinct. */
function createResultChart({ columns, rows }) {
  const labels = rows.map(([label]) => formatCell(label));
  const series = columns
    .map(
      (column, index) => index > 0 && isNumeric(column) && { name: column.name, values: rows.map((row) => row[index]) },
    )
    .filter(Boolean)
    .slice(0, MAX_SERIES);
  const canDraw = rows.length > 1 && rows.length <= MAX_CHART_ROW_COUNT && new Set(labels).size === rows.length;
  if (!canDraw || series.length === 0) return null;
  const label = `By ${columns[0].name}`;
  return createCard(
    { title: label },
    createLineChart({ label, labels, series, formatValue: String, formatTick: formatCompact }),
  );
}

function createResult(response) {
  const { command, columns, rows, read } = response;
  if (columns.length === 0) return createCard({}, createEmptyState(command, "The statement has succeeded."));
  const createColumn = (column, index) =>
    isNumeric(column)
      ? createNumberColumn(column.name, (row) => row[index], { format: String })
      : createTextColumn(column.name, (row) => row[index], formatCell);
  const toCsvRow = (row) =>
    row.map((value, index) => (value === null || isNumeric(columns[index]) ? value : formatCell(value)));
  const download = () => downloadCsv("result.csv", [columns.map(({ name }) => name), ...rows.map(toCsvRow)]);
  const header = {
    title: formatCount(rows.length, "row"),
    actions: createButton("CSV", download, { icon: "download" }),
    note: read && `Snapshot ${read.snapshot}, watermark ${formatInstant(read.watermark)}.`,
  };
  return [
    read?.warnings.map(createWarning),
    createResultChart(response),
    createCard(header, createTable(columns.map(createColumn), rows)),
  ];
}

/** Extends the word before the cursor to the longest prefix that its matches among `names` share. */
function completeName(editor, names) {
  const [word] = /\w*$/.exec(editor.value.slice(0, editor.selectionStart).slice(-256));
  const matches = names.filter((name) => word && name.startsWith(word));
  let prefix = matches[0] ?? word;
  while (!matches.every((name) => name.startsWith(prefix))) prefix = prefix.slice(0, -1);
  editor.setRangeText(prefix.slice(word.length), editor.selectionStart, editor.selectionEnd, "end");
  return prefix !== word;
}

export function createSqlPage({ dataset, parameters, signal }) {
  const [schema, results, slot] = [
    html.aside({ class: "sql-schema" }),
    html.div({ class: "stack" }),
    new RequestSlot(signal),
  ];
  const getParameters = () => ({ dataset: dataset.name, sql: editor.value });
  let names = [];

  function handleKey(event) {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) runStatement();
    else if (event.key === "Tab" && !event.shiftKey && completeName(editor, names)) event.preventDefault();
  }

  const editor = html.textarea(
    { class: "sql-editor", "aria-label": "SQL", spellcheck: "false", onkeydown: handleKey },
    parameters.sql ??
      `SELECT event_type, count(*) AS events\nFROM ${quoteName(dataset.name)}\nGROUP BY 1 ORDER BY 2 DESC`,
  );
  editor.addEventListener("change", () => signal.aborted || replaceRoute("sql", getParameters()));

  function createNameButton(name, title) {
    const insertName = () => {
      editor.setRangeText(name, editor.selectionStart, editor.selectionEnd, "end");
      editor.focus();
    };
    return html.button({ type: "button", title, onclick: insertName }, name);
  }

  function loadSchema() {
    loadInto(schema, signal, async () => {
      const { rows } = await sendStatement(COLUMNS_SQL, signal);
      const qualify = ([schemaName, name]) =>
        (schemaName === "public" ? "" : `${quoteName(schemaName)}.`) + quoteName(name);
      names = rows.flatMap(([, table, column]) => [table, column]);
      return [...Map.groupBy(rows, qualify)].map(([table, columns]) =>
        html.details(
          { open: table === quoteName(dataset.name) },
          html.summary({}, table),
          columns.map(([, , column, type]) => createNameButton(quoteName(column), type)),
        ),
      );
    });
  }

  function runStatement() {
    const runSignal = slot.start();
    pushRoute("sql", getParameters());
    setChildren(
      results,
      createCard({}, createEmptyState("Running…", createButton("Cancel", cancelStatement, { icon: "stop" }))),
    );
    loadInto(results, runSignal, async () => {
      const response = await sendStatement(editor.value, runSignal);
      if (response.command.endsWith("VIEW")) loadSchema();
      return createResult(response);
    });
  }

  function cancelStatement() {
    slot.abort();
    results.removeAttribute("aria-busy");
    setChildren(results, createCard({}, createEmptyState("Statement cancelled", "Press Run, or change it.")));
  }

  function saveView() {
    const nameInput = createNameInput();
    openPrompt({
      title: "Save as a view",
      note: "Everybody who can read its datasets can then select from it, in any SQL client.",
      nameInput,
      controls: [nameInput],
      knownNames: [],
      submit: ({ name }) => sendStatement(`CREATE VIEW ${quoteName(name)} AS ${editor.value}`, signal),
      onSuccess: loadSchema,
    });
  }

  const copyPageLink = () => {
    replaceRoute("sql", getParameters());
    copyLink(location.href);
  };
  const header = createPageHeader(
    "SQL",
    "Ctrl+Enter runs the statement, and Tab completes a name.",
    createButton("Save as view", saveView, { icon: "saved" }),
    createButton("Copy link", copyPageLink, { icon: "link" }),
    createButton("Run", runStatement, { icon: "run", variant: "run primary" }),
  );
  // A statement from a link is not run at once, since it may drop a view.
  loadSchema();
  return html.div(
    { class: "sql" },
    schema,
    html.div({ class: "page" }, header, html.div({ class: "page-body" }, editor, results)),
  );
}
