// A response with the query that it answers, and the parts of a result page that several analyses share.

import { MAX_SERIES } from "../charts/frame.js";
import { createLineChart } from "../charts/lines.js";
import { createNumberLink, createTextColumn } from "../charts/table.js";
import { createSegments } from "../controls/widgets.js";
import {
  addPeriods,
  formatPeriod,
  getLocalTime,
  getPeriodStart,
  isAbsolute,
  isDate,
  listHours,
  listPeriods,
} from "../lib/dates.js";
import {
  formatCompact,
  formatGroup,
  formatIdentifier,
  formatNumber,
  formatPercentage,
  formatValue,
  toList,
} from "../lib/format.js";
import { openSample } from "../users/sample.js";

const MAX_CHARTED_PERIODS = 1000;
/** The most row selectors that a query's `sample` takes. */
const MAX_SAMPLED_ROWS = 256;
const PARTIAL_NOTE = "~ The date range covers only part of the period.";

/** Returns at most `count` of `items`, evenly spaced. */
function selectEvenly(items, count) {
  const length = Math.min(items.length, count);
  return Array.from({ length }, (_, index) => items[Math.floor((index * items.length) / length)]);
}

/** Appends `*` to the name of a period that can still grow, and `~` to that of one which the range cuts. */
export function markPeriod(name, { open, partial }) {
  return name + (open ? "*" : "") + (partial ? "~" : "");
}

export class Report {
  /** `view` holds the display choices, and `onViewChange` follows each change to it. `signal` ends with the report. */
  constructor({ dataset, query, response, view, onViewChange, signal }) {
    // Rows without a period have the mark of the whole response.
    const rows =
      response.open && !query.interval ? response.rows.map((row) => ({ ...row, open: true })) : response.rows;
    Object.assign(this, { dataset, query, response, rows, view, onViewChange, signal });
    this.breakdown = toList(query.breakdown);
  }

  /** Returns the chosen value among `options`, which are `[value, label]` pairs, and a control that changes it. */
  createChoice(name, options, { createControl = createSegments, defaultValue } = {}) {
    const [value] = options.find(([option]) => option === (this.view[name] ?? defaultValue)) ?? options[0];
    const onChange = (option) => {
      this.view[name] = option;
      this.onViewChange();
    };
    return [value, options.length > 1 && createControl(options, value, onChange)];
  }

  /**
   * Returns a function that lists users behind the number at the JSON pointer `cell`, less that at `minus`, in `rows`
   * or else in the response itself. Returns nothing if `count` is zero.
   */
  createSampleAction({ title, count, rows, cell, minus }) {
    if (!(count > 0)) return undefined;
    return () => {
      const selectors =
        rows &&
        selectEvenly(rows, MAX_SAMPLED_ROWS).map(({ group, period, cohort, path, steps, model }) => ({
          group,
          period,
          cohort,
          path,
          steps,
          model,
        }));
      const context = rows?.length === 1 ? this.describeRow(rows[0]) : "";
      const description = [title, context].filter(Boolean).join(" · ");
      openSample(
        this,
        { rows: selectors, cell, minus },
        { description, coversAllRows: selectors?.length === rows?.length },
      );
    };
  }

  /** A number that lists its users when clicked; `target` is as for `createSampleAction`. */
  createSampleLink(target) {
    return createNumberLink(formatNumber(target.count), this.createSampleAction(target));
  }

  /** A column of `createColumnChart` for a count of users, whose tooltip shows its share of `total`. */
  createHistogramColumn(target, shareLabel, total) {
    const { title, count } = target;
    const lines = [
      ["Users", formatNumber(count)],
      [shareLabel, formatPercentage(count / total)],
    ];
    return { title, value: count, caption: formatCompact(count), lines, onSelect: this.createSampleAction(target) };
  }

  describeRow({ group = [], period, cohort }) {
    return [group.length > 0 && formatGroup(group), period ?? cohort].filter(Boolean).join(" · ");
  }

  /** Returns `{key, group, name, rows}` for each group of `rows`, in their order. */
  listGroups(rows = this.rows) {
    const groups = Map.groupBy(rows, (row) => JSON.stringify(row.group));
    return [...groups].map(([key, members]) => ({
      key,
      group: members[0].group,
      name: formatGroup(members[0].group),
      rows: members,
    }));
  }

  /** Returns a note if a chart cannot show all of `groups`. */
  describeChartLimit(groups) {
    return (
      groups.length > MAX_SERIES &&
      `The chart shows the ${MAX_SERIES} largest of ${formatNumber(groups.length)} groups.`
    );
  }

  /** Returns the notes that explain the marks of the rows. */
  describeMarks(openNote = "The data ends before the period does, so it can still grow.") {
    return [this.rows.some((row) => row.open) && `* ${openNote}`, this.rows.some((row) => row.partial) && PARTIAL_NOTE];
  }

  /**
   * Returns `{period, open, partial}` for the last `limit` periods from the start of the range to its end or that of the
   * data, those without rows included. Hours run from the first row to the last.
   */
  listAllPeriods(limit, rows = this.rows) {
    const { from, to, interval, timezone } = this.query;
    const rowsByPeriod = new Map(rows.map((row) => [row.period, row]));
    if (interval === "hour") {
      const hours = listHours([...rowsByPeriod.keys()], timezone, limit);
      return hours.map((period) => ({
        period,
        open: rowsByPeriod.get(period)?.open,
        partial: rowsByPeriod.get(period)?.partial,
      }));
    }
    const lastDataDate = this.response.complete_until && getLocalTime(this.response.complete_until, timezone).date;
    const lastDate = isDate(to) && lastDataDate ? [addPeriods(to, -1), lastDataDate].sort()[0] : lastDataDate;
    const bounds = [from, (!to || isDate(to)) && lastDate].filter(
      (date) => isDate(date) && !(isAbsolute(from) && date < from),
    );
    const dates = [...rowsByPeriod.keys(), ...bounds.map((date) => getPeriodStart(date, interval))];
    let open = false;
    return listPeriods(dates, interval, limit).map((period) => {
      const row = rowsByPeriod.get(period);
      open = row ? row.open : open || !(addPeriods(period, 1, interval) <= lastDataDate);
      return { period, open, partial: row?.partial };
    });
  }

  createGroupColumns() {
    return this.breakdown.map((name, index) => createTextColumn(name, (row) => row.group[index], formatValue));
  }

  /** The columns that identify a row: its group and its period. */
  createKeyColumns() {
    const { interval } = this.query;
    return [
      ...this.createGroupColumns(),
      interval && createTextColumn(formatIdentifier(interval), (row) => markPeriod(row.period, row)),
    ];
  }

  /** One line per group of `rows` over the query's periods. A period without a row has `emptyValue`. */
  createTrendChart({ label, rows = this.rows, getValue, getAction, emptyValue = 0, formatValue, formatTick }) {
    const groups = this.listGroups(rows).slice(0, MAX_SERIES);
    // An event in a far future would push all others out of the chart.
    const horizon = addPeriods(new Date(), MAX_CHARTED_PERIODS / 2);
    const nearRows = this.rows.filter((row) => row.period < horizon);
    const periods = this.listAllPeriods(MAX_CHARTED_PERIODS, nearRows.length > 0 ? nearRows : this.rows);
    const series = groups.map((group) => {
      const rowsByPeriod = new Map(group.rows.map((row) => [row.period, row]));
      const points = periods.map(({ period }) => rowsByPeriod.get(period));
      const onSelect = (index) => points[index] && getAction(points[index])?.();
      return { name: group.name, values: points.map((row) => (row ? getValue(row) : emptyValue)), onSelect };
    });
    const labels = periods.map(({ period }) => formatPeriod(period, this.query.interval));
    const caveats = periods.map(({ open, partial }) => (open ? "incomplete" : partial && "cut by the date range"));
    return createLineChart({ label, labels, series, formatValue, formatTick, caveats });
  }

  /**
   * Returns CSV records: the group and period of each of `rows`, then `headers` from each list that `listCells(row)`
   * returns, then the marks.
   */
  buildCsv(headers, listCells, rows = this.rows) {
    const hasPeriod = rows[0]?.period !== undefined;
    const keyColumns = Object.entries(hasPeriod ? { period: (row) => row.period } : {});
    const markColumns = Object.entries({
      ...((hasPeriod || this.query.type === "funnel") && { is_complete: (row) => !row.open }),
      ...((hasPeriod || this.query.type === "retention") && { is_partial: (row) => Boolean(row.partial) }),
    });
    const listNames = (columns) => columns.map(([name]) => name);
    const listValues = (columns, row) => columns.map(([, getValue]) => getValue(row));
    const createRecord = (row, cells) => [
      ...(row.group ?? []),
      ...listValues(keyColumns, row),
      ...cells,
      ...listValues(markColumns, row),
    ];
    const records = rows.flatMap((row) => listCells(row).map((cells) => createRecord(row, cells)));
    return [[...this.breakdown, ...listNames(keyColumns), ...headers, ...listNames(markColumns)], ...records];
  }
}
