// Finds the saved items that use a report or a table, directly or through each other.

import { callApi, runSql } from "./api.js";
import { escapeRegex } from "./format.js";
import { findLocalName } from "./namespaces.js";

/** Unlike the dataset's list of views, this is open to a token with a row filter. */
const VIEWS_SQL = `SELECT table_name, definition FROM information_schema.views
  WHERE table_schema = 'public' AND definition IS NOT NULL`;

/** Returns whether `text`, which has the JSON of a query, names a column or the members of `table`. */
function usesTable(text, table) {
  return new RegExp(`"${escapeRegex(table)}\\.|audience"\\s*:\\s*"${escapeRegex(table)}"`).test(text);
}

/** Returns `sql` without comments, and with single quotes in place of dollar quotes. */
function normalizeSql(sql) {
  return sql.replace(/('[^']*'|"[^"]*")|\$(\w*)\$(.*?)\$\2\$|--[^\n]*|\/\*.*?\*\//gs, (_, quoted, tag, text) =>
    tag === undefined ? (quoted ?? " ") : `'${text.replaceAll("'", "''")}'`,
  );
}

/** A column of the same name can also match, after a comma. */
function usesRelation(sql, schemaName, name) {
  const formatPattern = (text) => `(?:"${escapeRegex(text.replaceAll('"', '""'))}"|${escapeRegex(text)}\\b)`;
  const schemaPattern = `(?:(?:"?\\w+"?\\s*\\.\\s*)?(?:${formatPattern(schemaName)}|public)\\s*\\.\\s*)?`;
  return new RegExp(`(?:\\bfrom\\b|\\bjoin\\b|,)[\\s(]*${schemaPattern}${formatPattern(name)}`, "i").test(sql);
}

function usesReport(sql, dataset, name) {
  const [datasetText, nameText] = [dataset.name, name].map((text) => escapeRegex(text.replaceAll("'", "''")));
  return new RegExp(`'${datasetText}'[^,']*,[^,']*'${nameText}'`).test(sql);
}

/** Resolves to `{kind, name, uses}` for each item. `uses` has a predicate of a name for each kind that it can use. */
async function listItems(dataset, signal) {
  const listCollection = async (name) => (await callApi(`datasets/${dataset.name}/${name}`, { signal }))[name];
  const [reports, dashboards, schedules, { rows: views }] = await Promise.all([
    ...["reports", "dashboards", "schedules"].map(listCollection),
    runSql({ sql: VIEWS_SQL }, { signal }),
  ]);
  const normalizedViews = views.map(([name, sql]) => [name, normalizeSql(sql)]);
  return [
    ...reports.map(({ name, query }) => ({
      kind: "saved query",
      name,
      uses: { table: (table) => usesTable(JSON.stringify(query), table) },
    })),
    ...dashboards.map(({ name, reports }) => ({
      kind: "dashboard",
      name,
      uses: { "saved query": (report) => reports.includes(report) },
    })),
    ...schedules.map(({ name, definition: { audience, output } }) => ({
      kind: "schedule",
      name,
      uses: {
        "saved query": (report) => output?.report === report,
        table: (table) => usesTable(JSON.stringify(audience?.query ?? null), table),
      },
    })),
    ...normalizedViews.map(([name, sql]) => ({
      kind: "view",
      name,
      uses: {
        "saved query": (report) => usesReport(sql, dataset, report),
        table: (table) =>
          usesRelation(sql, dataset.name, table) || (sql.includes(`'${dataset.name}'`) && usesTable(sql, table)),
        view: (view) => usesRelation(sql, "public", view),
      },
    })),
  ];
}

/** An item names those of its own namespace without their suffix. */
function isDependent(item, { kind, name }) {
  const localName = findLocalName(name, item.name);
  return localName !== undefined && item.uses[kind]?.(localName);
}

/**
 * Resolves to a sentence that names what uses `target`, which is `{kind, name}` with the kind "saved query" or "table",
 * or to "" if nothing does. `effect` starts it.
 */
export async function describeDependents(dataset, target, effect, signal) {
  let items;
  try {
    items = await listItems(dataset, signal);
  } catch (error) {
    signal.throwIfAborted();
    return `What uses it could not be listed: ${error.message}`;
  }
  // The loop also visits the items that it adds.
  const affectedItems = new Set([target]);
  for (const used of affectedItems)
    items.filter((item) => isDependent(item, used)).forEach((item) => affectedItems.add(item));
  const names = [...affectedItems].slice(1).map(({ kind, name }) => `the ${kind} “${name}”`);
  return names.length > 0 ? `${effect} ${new Intl.ListFormat("en-US").format(names)}.` : "";
}
