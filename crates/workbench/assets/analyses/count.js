// Trends: events, users and a sum, over time or by group.

import { createNumberColumn, createTable } from "../charts/table.js";
import { createRow, createSection } from "../controls/form.js";
import { createMatcherField } from "../controls/matcher.js";
import { NUMERIC_TYPES, createBreakdownSection, createIntervalRow } from "../controls/sections.js";
import { createSnapshotWarning, loadInto } from "../controls/status.js";
import { createCard } from "../controls/widgets.js";
import { runQueryAt } from "../lib/api.js";
import { html } from "../lib/dom.js";
import { describeMatcher, formatAmount, formatCompact, formatIdentifier, formatNumber, toList } from "../lib/format.js";
import { getPropertyType } from "../lib/properties.js";

const MAX_FILLED_ROW_COUNT = 100_000;
const STATISTICS = ["count", "sum", "mean", "user_mean", "user_variance"];

export const title = "Trends";
export const summary = "How many events and users, over time or by group";

export function createQuery() {
  return { type: "count", events: {}, interval: "day", breakdown: ["event_type"] };
}

/** One picker for each of `measures`, and an empty one that adds another. */
function createMeasureRows(form, query) {
  const names = toList(query.measures);
  return [...names, undefined].map((name, index) => {
    const onPick = (picked) =>
      form.setList(query, "measures", [...new Set(names.toSpliced(index, 1, ...toList(picked)))]);
    return createRow("Statistics of", "measures", form.createPropertyPicker(name, { types: NUMERIC_TYPES }, onPick));
  });
}

/** Returns `{name, label, getValue}` for each statistic of each of `measures`. */
function listStatistics(query) {
  return toList(query.measures).flatMap((property, index) =>
    STATISTICS.map((key) => ({
      name: `${key}_of_${property}`,
      label: `${formatIdentifier(key)} of ${property}`,
      getValue: (row) => row.measures?.[index][key] ?? (["count", "sum"].includes(key) ? 0 : undefined),
    })),
  );
}

function formatStatistic(value) {
  return value === undefined ? "–" : formatNumber(value);
}

export function createBuilder(form, query) {
  return [
    createSection(
      "Events",
      "events",
      createMatcherField(form, query, "events"),
      createIntervalRow(form, query),
      form.createPropertyRow("Sum of", query, "sum", { types: NUMERIC_TYPES }),
      createMeasureRows(form, query),
    ),
    createBreakdownSection(form, query),
  ];
}

/** Returns the rows, with zeros for the periods in which a group has no event, or undefined if those are too many. */
function listFilledRows(report) {
  if (!report.query.interval) return report.rows;
  const groups = report.listGroups();
  if (report.estimatePeriodCount() * groups.length > MAX_FILLED_ROW_COUNT) return undefined;
  const periods = report.listAllPeriods(Infinity);
  return groups.flatMap(({ group, rows }) => {
    const rowsByPeriod = new Map(rows.map((row) => [row.period, row]));
    return periods.map((marks) => rowsByPeriod.get(marks.period) ?? { group, ...marks, events: 0, users: 0, sum: 0 });
  });
}

/** Users do not add up over rows and the limit removes some, so the totals take a query of their own. */
function fetchTotals({ dataset, resolvedQuery, response, signal }) {
  const totalQuery = { ...resolvedQuery, breakdown: undefined, interval: undefined };
  return runQueryAt(dataset, totalQuery, response.snapshot, signal);
}

export function createResult(report) {
  const [{ query }, filledRows] = [report, listFilledRows(report)];
  const rows = filledRows ?? report.rows;
  const metrics = Object.entries({
    events: "Events",
    users: "Users",
    ...(query.sum && { sum: `Sum of ${query.sum}` }),
  });
  const statistics = listStatistics(query);
  const getFormat = (name) =>
    name === "sum" && getPropertyType(report.dataset, query.sum) === "decimal" ? formatAmount : formatNumber;
  const describeTarget = (row) => ({
    title: describeMatcher(query.events),
    count: row.events,
    rows: [row],
    cell: "/events",
  });
  const getAction = (row) => report.createSampleAction(describeTarget(row));
  const createTotals = (row) => {
    const createValue = (name) =>
      name === "sum" ? getFormat(name)(row.sum) : report.createSampleLink({ ...describeTarget({}), count: row[name] });
    return report.createTotalTiles([
      ...metrics.map(([name, label]) => ({ label, value: createValue(name) })),
      ...statistics.map(({ label, getValue }) => ({ label, value: formatStatistic(getValue(row)) })),
    ]);
  };
  if (!query.interval && report.breakdown.length === 0) return createTotals(rows[0]);
  const totals = html.div({ class: "totals" });
  loadInto(totals, report.signal, async () => {
    const response = await fetchTotals(report);
    return [createSnapshotWarning(report.response.snapshot, response, "the totals"), createTotals(response.rows[0])];
  });
  const columns = metrics.map(([name, label]) =>
    createNumberColumn(label, (row) => row[name], { format: getFormat(name), getAction, barRows: rows }),
  );
  columns.push(
    ...statistics.map(({ label, getValue }) => createNumberColumn(label, getValue, { format: formatStatistic })),
  );
  const note = [...report.describeMarks(undefined, rows), !filledRows && "Periods without an event are not listed."];
  const table = createCard({ note }, createTable([report.createKeyColumns(), columns], rows));
  if (!query.interval) return [totals, table];
  const [metric, actions] = report.createChoice("metric", metrics);
  const label = `${describeMatcher(query.events)} by ${query.interval}`;
  const getValue = (row) => row[metric];
  const chart = report.createTrendChart({
    label,
    getValue,
    getAction,
    formatValue: getFormat(metric),
    formatTick: formatCompact,
  });
  return [
    totals,
    createCard({ title: label, actions, note: report.describeChartLimit(report.listGroups()) }, chart),
    table,
  ];
}

export function buildCsv(report) {
  const names = ["events", "users", ...(report.query.sum ? ["sum"] : [])];
  const columns = [...names.map((name) => ({ name, getValue: (row) => row[name] })), ...listStatistics(report.query)];
  const listCells = (row) => [columns.map(({ getValue }) => getValue(row))];
  return report.buildCsv(
    columns.map(({ name }) => name),
    listCells,
    listFilledRows(report),
  );
}
