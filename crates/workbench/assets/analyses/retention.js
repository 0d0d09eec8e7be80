// Retention: the average curve of each group, and a heat map of one group's cohorts.

import { MAX_SERIES, formatPercentageTick } from "../charts/frame.js";
import { createLineChart } from "../charts/lines.js";
import { createNumberLink, createTable, createTextColumn } from "../charts/table.js";
import { createSection } from "../controls/form.js";
import { createMatcherField } from "../controls/matcher.js";
import { INTERVAL_OPTIONS, createBreakdownSection } from "../controls/sections.js";
import { createCard, createSelect } from "../controls/widgets.js";
import { addPeriods, parseInstant } from "../lib/dates.js";
import { html } from "../lib/dom.js";
import { findMax, formatIdentifier, formatNumber, formatPercentage, sumBy } from "../lib/format.js";
import { markPeriod } from "./report.js";

const MAX_HEAT_MAP_PERIODS = 120;
const OPEN_NOTE = "Each number is a lower bound: any later return raises every earlier period.";
const MODE_OPTIONS = [
  ["on", "In that period"],
  ["on_or_after", "In it or later"],
];

export const title = "Retention";
export const summary = "Who comes back in the periods after a first event";

export function createQuery(_, [event]) {
  return { type: "retention", start: { event }, return: {}, periods: 10 };
}

export function createBuilder(form, query) {
  return [
    createSection(
      "Users who did",
      "start",
      createMatcherField(form, query, "start"),
      html.p({}, html.small({}, "The first time within the date range gives the cohort.")),
    ),
    createSection("And came back to do", "return", createMatcherField(form, query, "return")),
    createSection(
      "Periods",
      null,
      form.createSelectRow("Length", query, "interval", INTERVAL_OPTIONS),
      form.createNumberRow("Last period", query, "periods", "30"),
      form.createSelectRow("Count a return", query, "mode", MODE_OPTIONS),
      form.createCheckboxRow("Start periods at each user's own event", query, "rolling"),
    ),
    createBreakdownSection(form, query),
  ];
}

function listPeriodNames({ query, rows }) {
  return rows[0].users.map((_, period) => `${formatIdentifier(query.interval ?? "day")} ${period}`);
}

function createReturnAction(report, rows, period) {
  const title = `Returned in ${report.query.interval ?? "day"} ${period}`;
  return report.createSampleAction({
    title,
    count: sumBy(rows, (row) => row.users[period]),
    rows,
    cell: `/users/${period}`,
  });
}

/** A period that can still grow would pull the average down, so each point covers only complete ones. */
function createCurves(report, groups) {
  const [labels, isOpen] = [listPeriodNames(report), report.rows[0].open];
  const series = groups.slice(0, MAX_SERIES).map(({ name, rows }) => {
    const listComplete = (period) => rows.filter((row) => period < row.complete_periods);
    const getAverage = (complete, period) =>
      complete.length === 0
        ? null
        : sumBy(complete, (row) => row.users[period]) / sumBy(complete, (row) => row.cohort_size);
    const onSelect = (period) => createReturnAction(report, listComplete(period), period)?.();
    return { name, values: labels.map((_, period) => getAverage(listComplete(period), period)), onSelect };
  });
  const chart = createLineChart({
    label: "Average retention",
    labels,
    series,
    formatValue: formatPercentage,
    formatTick: formatPercentageTick,
    caveats: labels.map(() => isOpen && "lower bound"),
  });
  const note = [
    "Weighted by cohort size, over complete periods only.",
    isOpen && OPEN_NOTE,
    report.describeChartLimit(groups),
  ];
  return createCard({ title: "Average retention", note }, chart);
}

function isFuturePeriod(row, period) {
  return period > row.complete_periods && row.users[period] === 0;
}

function createHeatColumn(report, header, period, maxRate, unit) {
  const createCell = (row) => {
    const [count, isComplete] = [row.users[period], period < row.complete_periods && !row.open];
    if (isFuturePeriod(row, period)) return html.td({ class: "future" });
    const rate = count / row.cohort_size;
    const heat = Math.min(rate / maxRate, 1);
    const text = (unit === "rate" ? formatPercentage(rate) : formatNumber(count)) + (isComplete ? "" : "*");
    return html.td(
      { class: ["heat", heat > 0.7 && "dark", !isComplete && "incomplete"], style: { "--heat": heat } },
      createNumberLink(text, createReturnAction(report, [row], period)),
    );
  };
  return { header, createCell };
}

/** Returns whether users can still join the cohort of `row`. */
function isCohortOpen({ query: { interval = "day", timezone }, range, completeUntil }, { cohort }) {
  return Math.min(parseInstant(addPeriods(cohort, 1, interval), timezone), range.end) > completeUntil;
}

function createSizeColumn(report) {
  const createCell = (row) => {
    const target = { title: "Cohort", count: row.cohort_size, rows: [row], cell: "/cohort_size" };
    return html.td(
      { class: "number" },
      html.div({}, report.createSampleLink(target), isCohortOpen(report, row) && "*"),
    );
  };
  return { header: "Users", getValue: (row) => row.cohort_size, createCell, isNumeric: true };
}

function createHeatMap(report, groups) {
  const groupOptions = groups.map(({ key, name }) => [key, name]);
  const [groupKey, groupControl] = report.createChoice("group", groupOptions, {
    createControl: createSelect.bind(null, "Group"),
  });
  const [unit, unitControl] = report.createChoice("unit", Object.entries({ rate: "Percent", count: "Users" }));
  const { rows } = groups.find(({ key }) => key === groupKey);
  const names = listPeriodNames(report);
  // Period 0 is often near 100%, and would leave little contrast for the others.
  const maxRate = findMax(rows.map((row) => findMax(row.users.slice(1)) / row.cohort_size)) || 1;
  const columns = [
    createTextColumn("Cohort", (row) => markPeriod(row.cohort, { partial: row.partial })),
    createSizeColumn(report),
    names.slice(0, MAX_HEAT_MAP_PERIODS).map((name, period) => createHeatColumn(report, name, period, maxRate, unit)),
  ];
  const note = [
    rows.some((row) => isCohortOpen(report, row) || (!row.open && row.complete_periods < names.length)) &&
      "* The data ends before the period does, so it can still grow.",
    ...report.describeMarks(OPEN_NOTE),
    names.length > MAX_HEAT_MAP_PERIODS && `The CSV has the periods after the first ${MAX_HEAT_MAP_PERIODS}.`,
  ];
  const card = { title: "Cohorts", actions: [groupControl, unitControl], note };
  return createCard(card, createTable(columns, rows, { className: "heat-map", pageSize: 40 }));
}

export function createResult(report) {
  const groups = report.listGroups();
  return [createCurves(report, groups), createHeatMap(report, groups)];
}

export function buildCsv(report) {
  const names = listPeriodNames(report);
  const headers = ["cohort", "cohort_size", "complete_periods", ...names, ...names.map((name) => `${name} rate`)];
  const listCells = (row) => {
    const counts = row.users.map((count, period) => (isFuturePeriod(row, period) ? null : count));
    const rates = counts.map((count) => (count === null ? null : count / row.cohort_size));
    return [[row.cohort, row.cohort_size, row.open ? 0 : row.complete_periods, ...counts, ...rates]];
  };
  const rows = report.rows.map((row) => ({ ...row, hasOpenPeriod: row.complete_periods < names.length }));
  return report.buildCsv(headers, listCells, rows);
}
