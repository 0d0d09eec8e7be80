// A response with the query that it answers, and the parts of a result page that several analyses share.

import { MAX_SERIES } from "../charts/frame.js";
import { createLineChart } from "../charts/lines.js";
import { createNumberLink, createTextColumn } from "../charts/table.js";
import { createSegments, createTiles } from "../controls/widgets.js";
import { callApi, hasLostEvents, runQuery, runQueryAt } from "../lib/api.js";
import { findPeriod, formatPeriod, parseInstant, resolveBound, shiftPeriod } from "../lib/dates.js";
import { html } from "../lib/dom.js";
import {
  formatCompact,
  formatCount,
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
/** The mean length of each kind of period. */
const PERIOD_MILLISECONDS = { hour: 3_600_000, day: 86_400_000, week: 604_800_000, month: 2_629_746_000 };
const OPEN_TOTAL_NOTE = "* The data ends before the date range does, so the totals can still grow.";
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

/** Returns undefined for an absent or unreadable `bound`. */
function parseBound(bound, timeZone) {
  const instant = bound ? parseInstant(bound, timeZone) : NaN;
  return Number.isNaN(instant) ? undefined : instant;
}

/** Returns the lower bound of a computed `bucket` such as `< 10`, `[10, 50)` or `>= 50`, or null for null. */
function parseLowerBound(bucket) {
  return bucket && (bucket.startsWith("<") ? -Infinity : parseFloat(bucket.replace(/^(\[|>= )/, "")));
}

/** Returns `query` with the bounds that its relative times have at `now`. */
function resolveQuery(query, now) {
  const resolveRange = (object) => ({
    ...object,
    from: resolveBound(object.from, query.timezone, now),
    to: resolveBound(object.to, query.timezone, now),
  });
  return { ...resolveRange(query), user_filters: query.user_filters?.map(resolveRange) };
}

/**
 * Resolves to the `response` to `query`, and to a `resolvedQuery` with fixed bounds that has the same result. A response
 * does not state the node's exact `now`, so a query that depends on it runs again with the estimated bounds.
 */
export async function fetchResult(dataset, query, signal) {
  const bounds = [query, ...toList(query.user_filters)].flatMap(({ from, to }) => [from, to]);
  const isRelative = bounds.some((bound) => resolveBound(bound, "UTC", 0) !== bound);
  const [response, status] = await Promise.all([
    runQuery(dataset, query, signal),
    isRelative && callApi("cluster/snapshot", { signal }),
  ]);
  const resolvedQuery = resolveQuery(query, Date.parse(status.now));
  if (!bounds.some((bound) => bound?.startsWith("now"))) return { response, resolvedQuery };
  return { response: await runQueryAt(dataset, resolvedQuery, response.snapshot, signal), resolvedQuery };
}

export class Report {
  /**
   * `view` holds the display choices, and `onViewChange` follows each change to it. `onQueryChange(name, value)` sets a
   * field of the query. `signal` ends with the report.
   */
  constructor({ dataset, query, resolvedQuery, response, view, onViewChange, onQueryChange, signal }) {
    Object.assign(this, { dataset, query, response, view, onViewChange, onQueryChange, signal });
    /** The property of each value of a row's `group`, and the name of its column, as in a flat result. */
    this.groupProperties = [...toList(query.breakdown), ...toList(query.conversion_breakdown)];
    this.breakdown = [
      ...toList(query.breakdown),
      ...toList(query.conversion_breakdown).map((name) => `conversion_${name}`),
    ];
    /** Further queries about this result use it, so that their range does not move with the clock. */
    this.resolvedQuery = resolvedQuery;
    const { from, to } = this.resolvedQuery;
    /** In milliseconds, like `completeUntil`. */
    this.range = {
      start: parseBound(from, query.timezone) ?? -Infinity,
      end: parseBound(to, query.timezone) ?? Infinity,
    };
    this.completeUntil = response.complete_until ? Date.parse(response.complete_until) : -Infinity;
    this.isRangeOpen = this.range.end > this.completeUntil;
    // Rows without a period have the mark of the whole response.
    const isOpen = response.open || (["count", "attribution", "frequency"].includes(query.type) && this.isRangeOpen);
    this.rows = isOpen && !query.interval ? response.rows.map((row) => ({ ...row, open: true })) : response.rows;
    /** An attribution whose conversions have no touch has totals, but no rows. */
    this.hasContent = response.rows.length > 0 || response.total?.conversions > 0;
  }

  /** Returns the chosen value among `options`, which are `[value, label]` pairs, and a control that changes it. */
  createChoice(name, options, { createControl = createSegments } = {}) {
    const [value] = options.find(([option]) => option === this.view[name]) ?? options[0];
    const onChange = (option) => {
      this.view[name] = option;
      this.onViewChange();
    };
    return [value, options.length > 1 && createControl(options, value, onChange)];
  }

  /** Like `createChoice`, for the field `name` of the query. */
  createQueryChoice(name, options, defaultValue) {
    const [value, onChange] = [this.query[name] ?? defaultValue, (option) => this.onQueryChange(name, option)];
    return [value, options.length > 1 && createSegments(options, value, onChange)];
  }

  /** Like `createTiles`, for numbers that cover the whole range. */
  createTotalTiles(tiles) {
    const markTile = (tile) => tile && { ...tile, label: markPeriod(tile.label, { open: this.isRangeOpen }) };
    const note = this.isRangeOpen && html.small({}, OPEN_TOTAL_NOTE);
    return html.div({ class: "stack" }, createTiles(tiles.map(markTile)), note);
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

  /** Returns the notes that explain the marks of `rows`. */
  describeMarks(openNote = "The data ends before the period does, so it can still grow.", rows = this.rows) {
    return [rows.some((row) => row.open) && `* ${openNote}`, rows.some((row) => row.partial) && PARTIAL_NOTE];
  }

  /** Returns the first and the last instant of the range, up to the end of the data, or of `rows` where those reach further. */
  #findSpan(rows) {
    // Two hours can share a local time, but only an hour apart.
    const periods = [...new Set(rows.map((row) => row.period))].sort();
    const instants = [...periods.slice(0, 2), ...periods.slice(-2)].map((name) =>
      parseInstant(name, this.query.timezone),
    );
    const { start, end } = this.range;
    const [first, last] = [Math.min(...instants), Math.max(...instants)];
    if (this.query.interval === "hour" && !this.query.from && !this.query.to) return [first, last];
    return [
      Number.isFinite(start) ? Math.min(start, first) : first,
      Math.max(last, Math.min(end - 1, this.completeUntil)),
    ];
  }

  /** Returns about how many periods `listAllPeriods` has without a limit. */
  estimatePeriodCount() {
    const [first, last] = this.#findSpan(this.rows);
    return (last - first) / PERIOD_MILLISECONDS[this.query.interval];
  }

  /**
   * Returns `{period, open, partial}` for the last `limit` periods from the start of the range to its end or that of the
   * data, those without rows included. Without a range, hours run from the first row to the last.
   */
  listAllPeriods(limit, rows = this.rows) {
    const { interval, timezone } = this.query;
    // The name of an hour has several spellings, and does not sort as text.
    const getKey = (period) => Date.parse(period);
    const findKey = (instant) => (Number.isFinite(instant) ? getKey(findPeriod(instant, interval, timezone)) : instant);
    const rowsByKey = new Map(rows.map((row) => [getKey(row.period), row]));
    const cuttingBounds = Object.values(this.range).filter((bound) => findKey(bound - 1) === findKey(bound));
    const partialKeys = cuttingBounds.map(findKey);
    const firstOpenKey = this.isRangeOpen ? findKey(this.completeUntil) : Infinity;
    const [first, last] = this.#findSpan(rows);
    const [firstKey, periods] = [findKey(first), []];
    let period = findPeriod(last, interval, timezone);
    for (let key = getKey(period); key >= firstKey && periods.length < limit; key = getKey(period)) {
      const row = rowsByKey.get(key) ?? { period, open: key >= firstOpenKey, partial: partialKeys.includes(key) };
      periods.push({ period: row.period, open: row.open, partial: row.partial });
      period = shiftPeriod(period, -1, interval, timezone);
    }
    return periods.reverse();
  }

  createGroupColumns() {
    return this.breakdown.map((name, index) => {
      const column = createTextColumn(name, (row) => row.group[index], formatValue);
      const hasBuckets = this.query.computed?.some(
        (entry) => entry.name === this.groupProperties[index] && entry.buckets,
      );
      return hasBuckets ? { ...column, getValue: (row) => parseLowerBound(row.group[index]) } : column;
    });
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
    const horizon =
      Date.now() + (MAX_CHARTED_PERIODS / 2) * PERIOD_MILLISECONDS[this.query.interval === "hour" ? "hour" : "day"];
    const nearRows = this.rows.filter((row) => Date.parse(row.period) < horizon);
    const chartedRows = nearRows.length > 0 ? nearRows : this.rows;
    const listedPeriods = this.listAllPeriods(MAX_CHARTED_PERIODS + 1, chartedRows);
    const periods = listedPeriods.slice(-MAX_CHARTED_PERIODS);
    const isCut = periods.length < listedPeriods.length || chartedRows.length < this.rows.length;
    const series = groups.map((group) => {
      const rowsByPeriod = new Map(group.rows.map((row) => [row.period, row]));
      const points = periods.map(({ period }) => rowsByPeriod.get(period));
      const onSelect = (index) => points[index] && getAction(points[index])?.();
      return { name: group.name, values: points.map((row) => (row ? getValue(row) : emptyValue)), onSelect };
    });
    const labels = periods.map(({ period }) => formatPeriod(period, this.query.interval));
    const caveats = periods.map(({ open, partial }) => (open ? "incomplete" : partial && "cut by the date range"));
    const note =
      isCut &&
      `The chart shows only the ${formatCount(periods.length, "period")} from ${periods[0].period} to ${periods.at(-1).period}. The CSV has all.`;
    return [
      createLineChart({ label, labels, series, formatValue, formatTick, caveats }),
      note && html.p({ class: "note" }, note),
    ];
  }

  /**
   * Returns CSV records: the group and period of each of `rows`, then `headers` from each list that `listCells(row)`
   * returns, then the marks.
   */
  buildCsv(headers, listCells, rows = this.rows) {
    const hasPeriod = rows[0]?.period !== undefined;
    const keyColumns = Object.entries(hasPeriod ? { period: (row) => row.period } : {});
    const markColumns = Object.entries({
      is_complete: (row) => !row.open && !row.hasOpenPeriod,
      ...((hasPeriod || this.query.type === "retention") && { is_partial: (row) => Boolean(row.partial) }),
      ...((this.query.limit != null || this.response.truncated) && { is_truncated: () => this.response.truncated }),
      ...(hasLostEvents(this.response) && { has_lost_events: () => true }),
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
    const ownNames = [...listNames(keyColumns), ...headers, ...listNames(markColumns)];
    const groupNames = [];
    for (let name of this.breakdown) {
      while (ownNames.includes(name) || groupNames.includes(name)) name = `group_${name}`;
      groupNames.push(name);
    }
    return [[...groupNames, ...ownNames], ...records];
  }
}
