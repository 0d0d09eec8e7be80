// Trends: events, users and a sum, over time or by group.

import { createNumberColumn, createTable } from "../charts/table.js";
import { createSection } from "../controls/form.js";
import { createMatcherField } from "../controls/matcher.js";
import { NUMERIC_TYPES, createBreakdownSection, createIntervalRow } from "../controls/sections.js";
import { createCard, createTiles } from "../controls/widgets.js";
import { describeMatcher, formatAmount, formatCompact, formatNumber } from "../lib/format.js";

export const title = "Trends";
export const summary = "How many events and users, over time or by group";

export function createQuery() {
  return { type: "count", events: {}, interval: "day", breakdown: ["event_type"] };
}

export function createBuilder(form, query) {
  return [
    createSection(
      "Events",
      "events",
      createMatcherField(form, query, "events"),
      createIntervalRow(form, query),
      form.createPropertyRow("Sum of", query, "sum", { types: NUMERIC_TYPES }),
    ),
    createBreakdownSection(form, query),
  ];
}

export function createResult(report) {
  const { query, rows } = report;
  const metrics = Object.entries({
    events: "Events",
    users: "Users",
    ...(query.sum && { sum: `Sum of ${query.sum}` }),
  });
  const getFormat = (name) =>
    name === "sum" && report.dataset.properties[query.sum] === "decimal" ? formatAmount : formatNumber;
  const describeTarget = (row) => ({
    title: describeMatcher(query.events),
    count: row.events,
    rows: [row],
    cell: "/events",
  });
  const getAction = (row) => report.createSampleAction(describeTarget(row));
  if (!query.interval && report.breakdown.length === 0) {
    const createValue = (name) =>
      name === "sum"
        ? getFormat(name)(rows[0].sum)
        : report.createSampleLink({ ...describeTarget(rows[0]), count: rows[0][name] });
    return createTiles(metrics.map(([name, label]) => ({ label, value: createValue(name) })));
  }
  const columns = metrics.map(([name, label]) =>
    createNumberColumn(label, (row) => row[name], { format: getFormat(name), getAction, barRows: rows }),
  );
  const table = createCard({}, createTable([report.createKeyColumns(), columns], rows));
  if (!query.interval) return table;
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
  return [createCard({ title: label, actions, note: report.describeChartLimit(report.listGroups()) }, chart), table];
}

export function buildCsv(report) {
  const names = ["events", "users", ...(report.query.sum ? ["sum"] : [])];
  return report.buildCsv(names, (row) => [names.map((name) => row[name])]);
}
