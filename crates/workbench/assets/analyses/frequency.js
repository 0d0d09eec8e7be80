// Reach and frequency: users by their number of events, and the conversion rate at each frequency.

import { createColumnChart } from "../charts/columns.js";
import { MAX_SERIES, formatPercentageTick } from "../charts/frame.js";
import { createLineChart } from "../charts/lines.js";
import { createNumberColumn, createTable } from "../charts/table.js";
import { createSection } from "../controls/form.js";
import { createMatcherField, createOptionalMatcher } from "../controls/matcher.js";
import { createBreakdownSection } from "../controls/sections.js";
import { createCard, createTiles } from "../controls/widgets.js";
import { formatAmount, formatCompact, formatGroup, formatNumber, formatPercentage, sumBy } from "../lib/format.js";

export const title = "Frequency";
export const summary = "How often users see an event, and how often they then convert";

export function createQuery(_, eventTypes) {
  const conversion = eventTypes.length > 1 ? { event: eventTypes.at(-1) } : undefined;
  return { type: "frequency", events: { event: eventTypes[0] }, conversion };
}

export function createBuilder(form, query) {
  return [
    createSection(
      "Exposure",
      "events",
      createMatcherField(form, query, "events"),
      form.createNumberRow("Last bucket", query, "max_frequency", "10"),
    ),
    createSection("Conversion", "conversion", createOptionalMatcher(form, query, "conversion", "Add conversion")),
    createBreakdownSection(form, query),
  ];
}

function listFrequencies({ rows: [{ users }] }) {
  return users.map((_, index) => `${index + 1}${index === users.length - 1 ? "+" : ""}`);
}

function getConversionRate(row) {
  return sumBy(row.converters, Number) / row.reach;
}

function describeReach(row) {
  return { title: "Reached", count: row.reach, rows: [row], cell: "/reach" };
}

function createHistogram(report, rows, labels) {
  const createColumn = (row, count, index) =>
    report.createHistogramColumn(
      { title: `Frequency ${labels[index]}`, count, rows: [row], cell: `/users/${index}` },
      "Of the reach",
      row.reach,
    );
  const series = rows.map((row) => ({
    name: formatGroup(row.group),
    columns: row.users.map((count, index) => createColumn(row, count, index)),
  }));
  const chart = createColumnChart({
    label: "Users by frequency",
    categories: labels.map((name) => ({ name })),
    series,
    formatTick: formatCompact,
  });
  return createCard({ title: "Users by frequency", note: report.describeChartLimit(report.rows) }, chart);
}

function createRateChart(report, rows, labels) {
  const series = rows.map((row) => ({
    name: formatGroup(row.group),
    values: row.users.map((count, index) => (count > 0 ? row.converters[index] / count : null)),
    onSelect: (index) =>
      report.createSampleAction({
        title: `Converted at frequency ${labels[index]}`,
        count: row.converters[index],
        rows: [row],
        cell: `/converters/${index}`,
      })?.(),
  }));
  const label = "Conversion rate by frequency";
  const chart = createLineChart({
    label,
    labels,
    series,
    formatValue: formatPercentage,
    formatTick: formatPercentageTick,
  });
  return createCard({ title: label, note: "A user's count stops at their conversion." }, chart);
}

function createSummary(report, row) {
  return createTiles([
    { label: "Reach", value: report.createSampleLink(describeReach(row)), detail: "users" },
    { label: "Exposures", value: formatNumber(row.events), detail: "events" },
    row.reach > 0 && {
      label: "Mean frequency",
      value: formatAmount(row.events / row.reach),
      detail: "events per user",
    },
    row.converters && {
      label: "Conversion rate",
      value: formatPercentage(getConversionRate(row)),
      detail: "of the reach",
    },
  ]);
}

function createGroupTable(report) {
  const { rows } = report;
  const columns = [
    report.createGroupColumns(),
    createNumberColumn("Reach", (row) => row.reach, {
      getAction: (row) => report.createSampleAction(describeReach(row)),
      barRows: rows,
    }),
    createNumberColumn("Exposures", (row) => row.events),
    createNumberColumn("Mean frequency", (row) => row.events / row.reach, { format: formatAmount }),
    rows[0].converters && createNumberColumn("Conversion rate", getConversionRate, { format: formatPercentage }),
  ];
  return createCard({}, createTable(columns, rows));
}

export function createResult(report) {
  const [rows, labels] = [report.rows.slice(0, MAX_SERIES), listFrequencies(report)];
  const isGrouped = report.breakdown.length > 0;
  return [
    !isGrouped && createSummary(report, rows[0]),
    createHistogram(report, rows, labels),
    rows[0].converters && createRateChart(report, rows, labels),
    isGrouped && createGroupTable(report),
  ];
}

export function buildCsv(report) {
  const labels = listFrequencies(report);
  const listCells = (row) => labels.map((label, index) => [label, row.users[index], row.converters?.[index]]);
  return report.buildCsv(["frequency", "users", "converters"], listCells);
}
