// The page that runs SQL: an editor, the tables and their columns, and the result.

import { createNameInput, openPrompt } from "../controls/prompt.js";
import { createWarning, loadInto } from "../controls/status.js";
import { copyLink, createButton, createCard, createEmptyState, createPageHeader } from "../controls/widgets.js";
import { RequestSlot, runSql } from "../lib/api.js";
import { html, setChildren } from "../lib/dom.js";
import { describeVisibility } from "../lib/namespaces.js";
import { pushRoute } from "../lib/route.js";
import { formatQueryFunction, quoteName } from "../lib/sql.js";
import { createSqlEditor, replaceText } from "./sql_editor.js";
import { createResult, downloadResult } from "./sql_result.js";

const REMEDIES = { timeout: "Filter on timestamp or event_type, or aggregate by user_id first." };
const STALE_RESULT_WARNING = "The result is not that of the statement above. Press Run.";
/** A view that fails has no columns. */
const COLUMNS_SQL = `SELECT t.table_schema, t.table_name, c.column_name, c.data_type FROM information_schema.tables t
  LEFT JOIN information_schema.columns c ON c.table_schema = t.table_schema AND c.table_name = t.table_name
  WHERE t.table_schema NOT IN ('pg_catalog', 'information_schema') ORDER BY 1, 2, c.ordinal_position`;

/** The text that was last typed or run, by dataset, so that leaving the page does not lose it. */
const drafts = new Map();

function sendStatement(sql, signal) {
  return runSql({ sql }, { signal, remedies: REMEDIES });
}

/** Returns the statement whose rows are the result of the native `query`. */
export function formatAnalysisSql(dataset, query) {
  return `SELECT * FROM ${formatQueryFunction("analysis", dataset, query)}`;
}

function formatFirstStatement(dataset) {
  return `SELECT event_type, count(*) AS events\nFROM ${quoteName(dataset.name)}\nGROUP BY 1 ORDER BY 2 DESC`;
}

/** Returns the tables and the columns among the `rows` of `COLUMNS_SQL`. A click on a column calls `onInsert(text)`. */
function createSchemaList(dataset, rows, onInsert) {
  const qualify = ([schemaName, name]) =>
    (schemaName === "public" ? "" : `${quoteName(schemaName)}.`) + quoteName(name);
  const createNameButton = ([, , column, type]) =>
    html.button({ type: "button", title: type, onclick: () => onInsert(quoteName(column)) }, quoteName(column));
  return [...Map.groupBy(rows, qualify)].map(([table, columns]) => {
    const isBroken = columns[0][2] === null;
    return html.details(
      { open: table === quoteName(dataset.name) },
      html.summary({}, table, isBroken && [" ", html.span({ class: "state bad" }, "fails")]),
      isBroken ? html.small({}, "Select from it to see the error.") : columns.map(createNameButton),
    );
  });
}

export function createSqlPage({ dataset, parameters, signal }) {
  const [schema, staleNotice, results, slot] = [
    html.aside({ class: "sql-schema" }),
    html.div({ class: "stack" }),
    html.div({ class: "stack" }),
    new RequestSlot(signal),
  ];
  let names = new Set();
  /** The statement of the result on screen and its `response`, or null. */
  let lastRun = null;
  const csvButton = createButton("CSV", () => downloadResult(lastRun.response), { icon: "download" });
  const editor = createSqlEditor(parameters.sql ?? drafts.get(dataset.name) ?? formatFirstStatement(dataset), {
    listNames: () => names,
    onRun: runStatement,
  });
  editor.addEventListener("input", () => {
    drafts.set(dataset.name, editor.value);
    updateStaleState();
  });
  editor.addEventListener("change", () => signal.aborted || addHistoryEntry());

  /** An edit never replaces the entry of an earlier statement, so Back returns to that. */
  function addHistoryEntry() {
    pushRoute("sql", { dataset: dataset.name, sql: editor.value });
  }

  function updateStaleState() {
    const isStale = lastRun !== null && lastRun.sql.trim() !== editor.value.trim();
    setChildren(staleNotice, isStale && createWarning(STALE_RESULT_WARNING));
    csvButton.disabled = isStale;
  }

  function setLastRun(run) {
    lastRun = run;
    updateStaleState();
  }

  function loadSchema() {
    loadInto(schema, signal, async () => {
      const { rows } = await sendStatement(COLUMNS_SQL, signal);
      names = new Set(rows.flatMap(([, table, column]) => [table, column ?? table]));
      return createSchemaList(dataset, rows, (text) => replaceText(editor, text));
    });
  }

  function runStatement() {
    const runSignal = slot.start();
    drafts.set(dataset.name, editor.value);
    addHistoryEntry();
    setLastRun(null);
    setChildren(
      results,
      createCard({}, createEmptyState("Running…", createButton("Cancel", cancelStatement, { icon: "stop" }))),
    );
    loadInto(results, runSignal, async () => {
      const sql = editor.value;
      const response = await sendStatement(sql, runSignal);
      if (response.command.endsWith("VIEW")) loadSchema();
      if (response.columns.length > 0) setLastRun({ sql, response });
      return createResult(response, csvButton);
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
      note: `Any SQL client can then select from it. ${describeVisibility("it")}`,
      nameInput,
      controls: [nameInput],
      knownNames: [],
      submit: ({ name }) => sendStatement(`CREATE VIEW ${quoteName(name)} AS ${editor.value}`, signal),
      onSuccess: loadSchema,
    });
  }

  const copyPageLink = () => {
    addHistoryEntry();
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
    html.div({ class: "page" }, header, html.div({ class: "page-body" }, editor, staleNotice, results)),
  );
}
