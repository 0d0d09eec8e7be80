// The result of an SQL statement, as a table and a chart.

import { MAX_SERIES } from "../charts/frame.js";
import { createLineChart } from "../charts/lines.js";
import { compareValues, createNumberColumn, createTable, createTextColumn } from "../charts/table.js";
import { createWarning, formatInstant } from "../controls/status.js";
import { createCard, createEmptyState } from "../controls/widgets.js";
import { downloadCsv } from "../lib/csv.js";
import { parseInstant } from "../lib/dates.js";
import { formatCompact, formatCount, formatNumber, formatValue } from "../lib/format.js";

const MAX_CHART_ROW_COUNT = 1000;
const SESSION_WARNING =
  "This has no effect on later runs, since each has a session of its own. Put it before the statement that needs it, and end it with a semicolon.";

function isNumeric({ type }) {
  return /^(U?Int\d|Float|Decimal)/.test(type);
}

function formatCell(value) {
  return Array.isArray(value) || value?.constructor === Object ? JSON.stringify(value) : formatValue(value);
}

/** Returns `rows` in ascending order of the first column, or undefined unless that has numbers or times. */
function sortByFirstColumn([column], rows) {
  // The periods of an analysis, and those of `to_char`, are text.
  const hasTimes = /^Time/.test(column.type) || rows.every(([value]) => value === null || /^\d{4}-W?\d/.test(value));
  if (!isNumeric(column) && !hasTimes) return undefined;
  // The text of an instant does not sort across a change of the offset.
  const compareInstants = (left, right) => hasTimes && parseInstant(left, "UTC") - parseInstant(right, "UTC");
  return rows.toSorted(([left], [right]) => compareInstants(left, right) || compareValues(left, right));
}

/** Draws the numeric columns over the first. Returns the `chart`, or else the `reason` if there is something to draw. */
function createResultChart({ columns, rows }) {
  const indexes = [...columns.keys()].filter((index) => index > 0 && isNumeric(columns[index]));
  const [{ name }] = columns;
  if (rows.length < 2 || indexes.length === 0) return {};
  if (rows.length > MAX_CHART_ROW_COUNT)
    return { reason: `There is no chart of over ${formatCount(MAX_CHART_ROW_COUNT, "row")}.` };
  const sortedRows = sortByFirstColumn(columns, rows);
  const chartedRows = sortedRows ?? rows;
  const labels = chartedRows.map(([label]) => formatCell(label));
  if (new Set(labels).size < labels.length)
    return { reason: `There is no chart, since the first column, ${name}, has a value twice.` };
  const series = indexes
    .slice(0, MAX_SERIES)
    .map((index) => ({ name: columns[index].name, values: chartedRows.map((row) => row[index]) }));
  const omittedNames = indexes.slice(MAX_SERIES).map((index) => columns[index].name);
  const note = [
    sortedRows
      ? `The rows are in order of ${name}, and evenly spaced whatever the gaps between them.`
      : "The rows are in the order of the result.",
    omittedNames.length > 0 &&
      `It has room for ${formatNumber(MAX_SERIES)} lines, and omits ${omittedNames.join(", ")}.`,
  ];
  const label = `By ${name}`;
  const lines = createLineChart({ label, labels, series, formatValue: String, formatTick: formatCompact });
  return { chart: createCard({ title: label, note }, lines) };
}

export function downloadResult({ columns, rows }) {
  const toCsvRow = (row) =>
    row.map((value, index) => (value === null || isNumeric(columns[index]) ? value : formatCell(value)));
  downloadCsv("result.csv", [columns.map(({ name }) => name), ...rows.map(toCsvRow)]);
}

/** `actions` are the buttons above the table. */
export function createResult(response, actions) {
  const { command, columns, rows, read } = response;
  if (/^(SET|RESET)/.test(command)) return createWarning(SESSION_WARNING);
  if (columns.length === 0) return createCard({}, createEmptyState(command, "The statement has succeeded."));
  const createColumn = (column, index) =>
    isNumeric(column)
      ? createNumberColumn(column.name, (row) => row[index], { format: String })
      : createTextColumn(column.name, (row) => row[index], formatCell);
  const { chart, reason } = createResultChart(response);
  const note = [read && `Snapshot ${read.snapshot}, watermark ${formatInstant(read.watermark)}.`, reason];
  return [
    read?.warnings.map(createWarning),
    chart,
    createCard({ title: formatCount(rows.length, "row"), actions, note }, createTable(columns.map(createColumn), rows)),
  ];
}
