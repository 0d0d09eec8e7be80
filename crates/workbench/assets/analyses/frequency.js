// Reach and frequency: users by their number of events, and the conversion rate at each frequency.

import { createColumnChart } from "../charts/columns.js";
import { MAX_SERIES, formatPercentageTick } from "../charts/frame.js";
import { createLineChart } from "../charts/lines.js";
import { createNumberColumn, createTable, createTextColumn } from "../charts/table.js";
import { createSection } from "../controls/form.js";
import { createMatcherField, createOptionalMatcher } from "../controls/matcher.js";
import { createBreakdownSection } from "../controls/sections.js";
import { createCard } from "../controls/widgets.js";
import { html } from "../lib/dom.js";
import { formatAmount, formatCompact, formatGroup, formatNumber, formatPercentage, sumBy } from "../lib/format.js";
import { markPeriod } from "./report.js";

const CONVERSION_NOTE =
  "Reach and exposures count only the events before a user's first conversion. Remove the conversion to count all.";

export const title = "Frequency";
export const summary = "How often users see an event, and how often they then convert";

/** It has no conversion, which would remove exposures. */
export function createQuery(_, [event]) {
  return { type: "frequency", events: { event } };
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

/**
 * Returns one object per frequency of `row`. A converter stops counting, so the rate divides by `exposures`: the events
 * that were a user's n-th, and in the last bucket all later ones too.
 */
function listBuckets(row, labels) {
  let [userCount, eventCount] = [row.reach, row.events];
  return row.users.map((users, index) => {
    const exposures = index === labels.length - 1 ? eventCount : userCount;
    [userCount, eventCount] = [userCount - users, eventCount - exposures];
    const converters = row.converters?.[index];
    const rate = converters !== undefined && exposures > 0 ? converters / exposures : null;
    return { group: row.group, label: labels[index], users, share: users / row.reach, exposures, converters, rate };
  });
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
    values: listBuckets(row, labels).map(({ rate }) => rate),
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
  return createCard(
    { title: label, note: "The share of the exposures at each frequency that a first conversion followed." },
    chart,
  );
}

function createSummary(report, row) {
  return report.createTotalTiles([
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
  const markHeader = (header) => markPeriod(header, rows[0]);
  const columns = [
    report.createGroupColumns(),
    createNumberColumn(markHeader("Reach"), (row) => row.reach, {
      getAction: (row) => report.createSampleAction(describeReach(row)),
      barRows: rows,
    }),
    createNumberColumn(markHeader("Exposures"), (row) => row.events),
    createNumberColumn(markHeader("Mean frequency"), (row) => row.events / row.reach, { format: formatAmount }),
    rows[0].converters &&
      createNumberColumn(markHeader("Conversion rate"), getConversionRate, { format: formatPercentage }),
  ];
  const note = report.describeMarks("The data ends before the date range does, so the numbers can still change.");
  return createCard({ note }, createTable(columns, rows));
}

function createBucketTable(report, labels) {
  const columns = [
    report.createGroupColumns(),
    createTextColumn("Frequency", (bucket) => bucket.label),
    createNumberColumn("Users", (bucket) => bucket.users, { getDetail: (bucket) => formatPercentage(bucket.share) }),
    report.rows[0].converters && [
      createNumberColumn("Exposures", (bucket) => bucket.exposures),
      createNumberColumn("Converters", (bucket) => bucket.converters),
      createNumberColumn("Rate per exposure", (bucket) => bucket.rate, { format: formatPercentage }),
    ],
  ];
  return createCard(
    {},
    createTable(
      columns,
      report.rows.flatMap((row) => listBuckets(row, labels)),
    ),
  );
}

export function createResult(report) {
  const [rows, labels] = [report.rows.slice(0, MAX_SERIES), listFrequencies(report)];
  const isGrouped = report.breakdown.length > 0;
  return [
    rows[0].converters && html.small({}, CONVERSION_NOTE),
    !isGrouped && createSummary(report, rows[0]),
    createHistogram(report, rows, labels),
    rows[0].converters && createRateChart(report, rows, labels),
    isGrouped && createGroupTable(report),
    createBucketTable(report, labels),
  ];
}

export function buildCsv(report) {
  const labels = listFrequencies(report);
  const names = ["label", "users", "share", "exposures", "converters", "rate"];
  const listCells = (row) =>
    listBuckets(row, labels).map((bucket) => [row.reach, ...names.map((name) => bucket[name])]);
  return report.buildCsv(["reach", "frequency", ...names.slice(1, -1), "conversion_rate"], listCells);
}
