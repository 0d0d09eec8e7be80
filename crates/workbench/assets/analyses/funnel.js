// Funnels: the users who reach each step, those who drop off, and the time to convert.

import { createColumnChart } from "../charts/columns.js";
import { MAX_SERIES, formatPercentageTick } from "../charts/frame.js";
import { createNumberColumn, createTable, createTextColumn } from "../charts/table.js";
import { createCard, createTiles } from "../controls/widgets.js";
import {
  describeMatcher,
  formatCompact,
  formatCount,
  formatGroup,
  formatNumber,
  formatPercentage,
  formatSeconds,
} from "../lib/format.js";
import { markPeriod } from "./report.js";

export { createBuilder } from "./funnel_builder.js";
export { loadWarnings } from "./funnel_rules.js";
export const title = "Funnel";
export const summary = "Who goes through a sequence of steps, and where the others drop off";

export function createQuery(_, eventTypes) {
  const steps = eventTypes.map((event) => ({ event }));
  return { type: "funnel", steps: [...steps, {}, {}].slice(0, Math.max(steps.length, 2)), window: "7d" };
}

const OPEN_NOTE = "The data ends before the window of the last attempts does, so the numbers can still grow.";

/** In any order, entry `index` counts the users who did that many steps, whichever they are. */
function describeStep({ order, steps }, index) {
  return order === "any" ? `Any ${index + 1} of ${steps.length}` : `${index + 1}. ${describeMatcher(steps[index])}`;
}

function describeReached(query, row, index) {
  return {
    title: `Reached ${describeStep(query, index)}`,
    count: row.users[index],
    rows: [row],
    cell: `/users/${index}`,
  };
}

function describeDropped(query, row, index) {
  const [cell, minus] = [`/users/${index - 1}`, `/users/${index}`];
  const count = row.users[index - 1] - row.users[index];
  return { title: `Dropped off before ${describeStep(query, index)}`, count, rows: [row], cell, minus };
}

/** A step can grow until the window ends, but the first only while the range is open, unless a later one groups it. */
function isStepOpen(report, index) {
  return index === 0 && !(report.query.breakdown_step > 1) ? report.isRangeOpen : report.response.open;
}

function getConversionRate(row) {
  return row.users.at(-1) / row.users[0];
}

function createStepColumn(report, row, index) {
  const { users } = row;
  const createMark = (target) => ({
    title: [target.title, report.describeRow(row)].filter(Boolean).join(" · "),
    lines: [
      ["Users", formatNumber(target.count)],
      ["Of the first step", formatPercentage(target.count / users[0])],
      ...(index > 0 ? [["Of the previous step", formatPercentage(target.count / users[index - 1])]] : []),
    ],
    onSelect: report.createSampleAction(target),
  });
  const getShare = (step) => users[step] / (users[0] || 1);
  return {
    ...createMark(describeReached(report.query, row, index)),
    value: getShare(index),
    caption: formatPercentage(getShare(index)) + (row.open && index > 0 ? "*" : ""),
    remainder: index > 0 && { ...createMark(describeDropped(report.query, row, index)), top: getShare(index - 1) },
  };
}

function createStepChart(report) {
  const { query, rows } = report;
  const categories = query.steps.map((_, index) => ({
    name: describeStep(query, index),
    detail: rows.length === 1 && formatCount(rows[0].users[index], "user"),
  }));
  const series = rows.slice(0, MAX_SERIES).map((row) => ({
    name: formatGroup(row.group),
    columns: row.users.map((_, index) => createStepColumn(report, row, index)),
  }));
  const chart = createColumnChart({ label: "Users by step", categories, series, formatTick: formatPercentageTick });
  const scope = query.breakdown_step > 1 && `Each group holds only users who reached step ${query.breakdown_step}.`;
  const note = [scope, report.describeChartLimit(rows), ...report.describeMarks(OPEN_NOTE)];
  return createCard({ title: "Users by step", note }, chart);
}

function createRateChart(report) {
  const label = `Conversion rate by ${report.query.interval} of the first step`;
  const chart = report.createTrendChart({
    label,
    getValue: getConversionRate,
    getAction: (row) => report.createSampleAction(describeReached(report.query, row, row.users.length - 1)),
    emptyValue: null,
    formatValue: formatPercentage,
    formatTick: formatPercentageTick,
  });
  return createCard(
    {
      title: label,
      note: [
        report.rows.some((row) => row.open || row.partial) && "A dashed rate is not final.",
        report.describeChartLimit(report.listGroups()),
      ],
    },
    chart,
  );
}

function describeBucket(buckets, index) {
  const [lower, upper] = [buckets[index - 1]?.below_seconds, buckets[index].below_seconds];
  if (upper == null) return `≥ ${formatSeconds(lower ?? 0)}`;
  return lower == null ? `< ${formatSeconds(upper)}` : `${formatSeconds(lower)} to ${formatSeconds(upper)}`;
}

function createDurationChart(report) {
  const rows = report.rows.slice(0, MAX_SERIES);
  const { buckets } = rows[0].time_to_convert;
  const bucketCount =
    1 + buckets.findLastIndex((_, index) => rows.some((row) => row.time_to_convert.buckets[index].users > 0));
  const categories = buckets.slice(0, bucketCount).map((_, index) => ({ name: describeBucket(buckets, index) }));
  const createColumn = (row, index) => {
    const count = row.time_to_convert.buckets[index].users;
    const target = {
      title: `Converted in ${categories[index].name}`,
      count,
      rows: [row],
      cell: `/time_to_convert/buckets/${index}/users`,
    };
    return report.createHistogramColumn(target, "Of those who converted", row.users.at(-1));
  };
  const series = rows.map((row) => ({
    name: formatGroup(row.group),
    columns: categories.map((_, index) => createColumn(row, index)),
  }));
  const label = "Time to convert";
  return (
    bucketCount > 0 &&
    createCard({ title: label }, createColumnChart({ label, categories, series, formatTick: formatCompact }))
  );
}

function createSummary(report, row) {
  const createTile = (label, index) => ({
    label: markPeriod(label, { open: isStepOpen(report, index) }),
    value: report.createSampleLink(describeReached(report.query, row, index)),
    detail: describeStep(report.query, index),
  });
  const meanSeconds = row.time_to_convert?.mean_seconds;
  return createTiles([
    {
      label: "Conversion rate",
      value: formatPercentage(getConversionRate(row)) + (row.open ? "*" : ""),
      detail: `within ${report.query.window ?? "30d"}`,
    },
    createTile("Entered", 0),
    createTile("Converted", row.users.length - 1),
    meanSeconds != null && { label: "Time to convert", value: formatSeconds(meanSeconds), detail: "mean" },
  ]);
}

/** One row per step of the only row of the result. */
function createStepTable(report, row) {
  const { query } = report;
  const indexes = row.users.map((_, index) => index);
  const createCountColumn = (header, describeTarget, firstIndex) =>
    createNumberColumn(header, (index) => (index < firstIndex ? null : describeTarget(query, row, index).count), {
      getAction: (index) => report.createSampleAction(describeTarget(query, row, index)),
    });
  const createRateColumn = (header, getBase) =>
    createNumberColumn(header, (index) => (index > 0 ? row.users[index] / getBase(index) : null), {
      format: formatPercentage,
    });
  const columns = [
    createTextColumn("Step", (index) => describeStep(query, index)),
    createCountColumn(markPeriod("Users", row), describeReached, 0),
    createRateColumn("Of the first step", () => row.users[0]),
    createRateColumn("Of the previous step", (index) => row.users[index - 1]),
    createCountColumn("Dropped off", describeDropped, 1),
  ];
  return createTable(columns, indexes, { pageSize: indexes.length });
}

function createGroupTable(report) {
  const { query, rows } = report;
  const stepColumns = query.steps.map((_, index) =>
    createNumberColumn(
      markPeriod(describeStep(query, index), { open: !query.interval && isStepOpen(report, index) }),
      (row) => row.users[index],
      {
        getAction: (row) => report.createSampleAction(describeReached(query, row, index)),
      },
    ),
  );
  const rateColumn = createNumberColumn(
    markPeriod("Conversion", { open: report.response.open && !query.interval }),
    getConversionRate,
    { format: formatPercentage, barRows: rows },
  );
  const timeColumn =
    query.time_to_convert &&
    createNumberColumn("Mean time", (row) => row.time_to_convert.mean_seconds, { format: formatSeconds });
  return createTable([report.createKeyColumns(), stepColumns, rateColumn, timeColumn], rows);
}

export function createResult(report) {
  const { query, rows } = report;
  if (query.interval)
    return [createRateChart(report), createCard({ note: report.describeMarks(OPEN_NOTE) }, createGroupTable(report))];
  const isGrouped = report.breakdown.length > 0;
  return [
    !isGrouped && createSummary(report, rows[0]),
    createStepChart(report),
    createCard({}, isGrouped ? createGroupTable(report) : createStepTable(report, rows[0])),
    query.time_to_convert && createDurationChart(report),
  ];
}

export function buildCsv(report) {
  const buckets = report.rows[0].time_to_convert?.buckets;
  const stepHeaders = report.query.steps.map((_, index) => describeStep(report.query, index));
  const timeHeaders = buckets ? ["mean_seconds", ...buckets.map((_, index) => describeBucket(buckets, index))] : [];
  const listTimes = (time) => (time ? [time.mean_seconds, ...time.buckets.map((bucket) => bucket.users)] : []);
  const moveHeaders = stepHeaders.slice(1).flatMap((step) => [`Dropped off before ${step}`, `${step} rate`]);
  const listMoves = (users) => users.slice(1).flatMap((count, index) => [users[index] - count, count / users[index]]);
  return report.buildCsv([...stepHeaders, ...timeHeaders, ...moveHeaders, "conversion_rate"], (row) => [
    [...row.users, ...listTimes(row.time_to_convert), ...listMoves(row.users), getConversionRate(row)],
  ]);
}
