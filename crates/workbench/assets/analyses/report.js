// A response with the query that it answers, and the parts of a result page that several analyses share.

import { MAX_SERIES } from "../charts/frame.js";
import { createLineChart } from "../charts/lines.js";
import { createNumberLink, createTextColumn } from "../charts/table.js";
import { createSegments } from "../controls/widgets.js";
import { addPeriods, formatPeriod, getLocalTime, listPeriods } from "../lib/dates.js";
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

export class Report {
  /** `view` holds the display choices that need no new query; `onViewChange` follows each change to it. */
  constructor(dataset, query, response, view, onViewChange) {
    Object.assign(this, { dataset, query, response, rows: response.rows, view, onViewChange });
    this.breakdown = toList(query.breakdown);
  }

  /** Returns the chosen value among `options`, which are `[value, label]` pairs, and a control that changes it. */
  createChoice(name, options, createControl = createSegments) {
    const [value] = options.find(([option]) => option === this.view[name]) ?? options[0];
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
      const selectors = rows
        ?.slice(0, MAX_SAMPLED_ROWS)
        .map(({ group, period, cohort, path, model }) => ({ group, period, cohort, path, model }));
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

  /** Returns `{group, name, rows}` for each group of `rows`, in their order. */
  listGroups(rows = this.rows) {
    const groups = Map.groupBy(rows, (row) => JSON.stringify(row.group)).values();
    return [...groups].map((members) => ({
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

  createGroupColumns() {
    return this.breakdown.map((name, index) => createTextColumn(name, (row) => row.group[index], formatValue));
  }

  /** The columns that identify a row: its group and its period. */
  createKeyColumns() {
    const { interval } = this.query;
    return [
      ...this.createGroupColumns(),
      interval && createTextColumn(formatIdentifier(interval), (row) => row.period),
    ];
  }

  /** One line per group of `rows` over the query's periods. A period without a row has `emptyValue`. */
  createTrendChart({ label, rows = this.rows, getValue, getAction, emptyValue = 0, formatValue, formatTick }) {
    const { interval, timezone } = this.query;
    const groups = this.listGroups(rows).slice(0, MAX_SERIES);
    const periods = listPeriods(
      groups.flatMap((group) => group.rows.map((row) => row.period)),
      interval,
      MAX_CHARTED_PERIODS,
    );
    const series = groups.map((group) => {
      const rowsByPeriod = new Map(group.rows.map((row) => [row.period, row]));
      const points = periods.map((period) => rowsByPeriod.get(period));
      const onSelect = (index) => points[index] && getAction(points[index])?.();
      return { name: group.name, values: points.map((row) => (row ? getValue(row) : emptyValue)), onSelect };
    });
    const today = getLocalTime(this.response.watermark, timezone).date;
    const completeCount = periods.filter((period) => addPeriods(period, 1, interval) <= today).length;
    const labels = periods.map((period) => formatPeriod(period, interval));
    return createLineChart({ label, labels, series, formatValue, formatTick, completeCount });
  }

  /** Returns CSV rows: the group and period of each row, then `headers` from each list that `listCells(row)` returns. */
  buildCsv(headers, listCells) {
    const hasPeriod = this.rows[0]?.period !== undefined;
    const listKeys = (row) => [...(row.group ?? []), ...(hasPeriod ? [row.period] : [])];
    const records = this.rows.flatMap((row) => listCells(row).map((cells) => [...listKeys(row), ...cells]));
    return [[...this.breakdown, ...(hasPeriod ? ["period"] : []), ...headers], ...records];
  }
}
