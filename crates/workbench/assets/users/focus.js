// Finds the event of a timeline that is behind a number of a result.

import { runSql } from "../lib/api.js";
import { addPeriods, findPeriod, parseInstant, shiftPeriod } from "../lib/dates.js";
import { toList } from "../lib/format.js";
import { getCurrentName } from "../lib/properties.js";
import { formatQueryFunction, quoteName } from "../lib/sql.js";
import { isSameEvent } from "./listing.js";

/** The greatest length of a matcher's `where`. */
const MAX_CONDITIONS = 64;
/** The fields of an attribution that decide which touches have credit. */
const ATTRIBUTION_FIELDS = [
  "type",
  "timezone",
  "conversion",
  "touches",
  "half_life",
  "reset_on_conversion",
  "match_property",
  "position_weights",
];
const CREDIT_TIMEOUT = "5s";
/** `attributed_touches` has no computed properties or columns of tables, and the journeys of a bot exceed its budget. */
const UNSUPPORTED_CREDIT_CODES = ["invalid_request", "too_large", "timeout"];

/** Returns the selector of the row of `sample`, or an empty one unless it has exactly one. */
function getSelector({ rows }) {
  return rows?.length === 1 ? rows[0] : {};
}

function listValueConditions(properties, values) {
  return values.map((value, index) => {
    const property = properties[index];
    return value === null ? { property, op: "is_null" } : { property, op: "eq", value };
  });
}

/** Returns the matchers of the events that start the analysis of `query`. */
function listStartMatchers({ type, order, steps, start, anchor, conversion, events }) {
  if (type === "funnel") return order === "any" ? steps : [steps[0]];
  return [{ retention: start, paths: anchor, attribution: conversion }[type] ?? events ?? {}];
}

/** Returns the conditions that `group` puts on the event that starts the analysis. */
function listGroupConditions({ type, breakdown, breakdown_step, conversion_breakdown }, group = []) {
  const properties = toList(breakdown);
  if (type === "attribution") return listValueConditions(toList(conversion_breakdown), group.slice(properties.length));
  return breakdown_step > 1 ? [] : listValueConditions(properties, group);
}

/** Returns the part of the range of `report` that is within `period`. */
function intersectRange({ resolvedQuery: { from, to, interval, timezone }, range }, period) {
  if (!period) return { from, to };
  const end = shiftPeriod(period, 1, interval, timezone);
  return {
    from: range.start > parseInstant(period, timezone) ? from : period,
    to: range.end < parseInstant(end, timezone) ? to : end,
  };
}

/** Returns whether a user's first start event is behind the number `sample`. Otherwise it can be any of them. */
function isFirstEventCounted({ type, hold_constant, breakdown_step, attempts, first_time }, { cell, minus }) {
  if (type === "attribution") return cell === "/total/conversions";
  if (type !== "funnel") return true;
  if (hold_constant || breakdown_step > 1) return false;
  return (cell === "/users/0" && !minus) || attempts === "first" || Boolean(first_time);
}

/** Finds the first event that can start the analysis. `isCertain` is whether it is the one behind the number. */
async function findStart(report, sample, listing) {
  const { query } = report;
  const { group, period } = getSelector(sample);
  // The matchers stay separate, because one `any` of them can exceed the limits on the count and the depth of alternatives.
  const matchers = listStartMatchers(query).map(({ event, where, any }) => ({
    event,
    any,
    where: [...toList(where), ...listGroupConditions(query, group)],
  }));
  const hasAllConditions = matchers.every(({ where }) => where.length <= MAX_CONDITIONS);
  const match = await listing.findFirstMatch(
    matchers.map((matcher) => ({ ...matcher, where: matcher.where.slice(0, MAX_CONDITIONS) })),
    { computed: query.computed, ...intersectRange(report, period) },
  );
  const isFirstCounted = hasAllConditions && isFirstEventCounted(query, sample);
  return match && { ...match, isCertain: isFirstCounted || match.isOnlyMatch };
}

/** Returns the first instant of the retention period `periodIndex` of a user who started at `timestamp`. */
function getReturnBound({ interval = "day", rolling, timezone }, timestamp, periodIndex) {
  if (periodIndex === 0) return timestamp;
  if (!rolling) return addPeriods(findPeriod(Date.parse(timestamp), interval, timezone), periodIndex, interval);
  // Timestamps are in UTC, where every day has 24 hours.
  return addPeriods(timestamp.slice(0, 10), periodIndex, interval) + timestamp.slice(10);
}

/** Finds the user's first return from the period `periodIndex` on, which is in that period unless the mode is `on_or_after`. */
async function findReturn({ query }, start, periodIndex, listing) {
  const from = getReturnBound(query, start.row.timestamp, periodIndex);
  const { rows } = await listing.fetchEvents({ events: query.return, computed: query.computed, from, limit: 2 });
  const row = rows.find((other) => !isSameEvent(other, start.row));
  return row && { row, offset: (await listing.findEvent(row)).offset, isCertain: start.isCertain };
}

/** Finds the user's first touch that has credit in the selected row, or without a row the first conversion without a touch. */
async function findCreditedEvent(report, sample, listing) {
  const { dataset, resolvedQuery: query } = report;
  const { model = "linear", group = [], period } = getSelector(sample);
  const attribution = {
    ...Object.fromEntries(ATTRIBUTION_FIELDS.map((name) => [name, query[name]])),
    ...intersectRange(report, period),
    // Both give credit to every group among the touches, and SQL has only the second.
    models: [model === "shapley" ? "linear" : model],
  };
  const prefix = sample.rows ? "touch" : "conversion";
  const touchProperties = toList(query.breakdown);
  const columns = report.groupProperties.map(
    (name, index) => `${index < touchProperties.length ? "touch" : "conversion"}_${getCurrentName(dataset, name)}`,
  );
  const conditions = [
    "user_id = $1 AND credit > 0",
    `touch_timestamp IS ${sample.rows ? "NOT NULL" : "NULL"}`,
    ...group.map((_, index) => `${quoteName(columns[index])} IS NOT DISTINCT FROM $${index + 2}`),
  ];
  const sql = `SELECT ${prefix}_timestamp, ${prefix}_event_type, ${prefix}_event_id
    FROM ${formatQueryFunction("attributed_touches", dataset, attribution)}
    WHERE ${conditions.join(" AND ")} ORDER BY 1, position LIMIT 1`;
  const variables = { snapshot: listing.snapshot?.toString(), statement_timeout: CREDIT_TIMEOUT };
  const body = { sql, parameters: [listing.query.user_id, ...group], variables };
  const { rows, read } = await runSql(body, { signal: listing.signal });
  listing.snapshot = read.snapshot;
  if (rows.length === 0) return undefined;

  const [from, event, eventId] = rows[0];
  const events = { event, where: listValueConditions(touchProperties, group.slice(0, touchProperties.length)) };
  const { rows: laterRows } = await listing.fetchEvents({ events, from });
  const matches = laterRows.filter((row) => row.timestamp === laterRows[0].timestamp && row.event_id === eventId);
  const [row] = matches;
  return row && { row, offset: (await listing.findEvent(row)).offset, isCertain: matches.length === 1 };
}

/**
 * Resolves to the `row` and the `offset` of the event of `listing` that is behind the number `sample` of `report`, or to
 * undefined. Without `isCertain`, it is only the first event that can be.
 */
export async function findFocus(report, sample, listing) {
  const { type } = report.query;
  if (type === "attribution" && sample.cell !== "/total/conversions") {
    const match = await findCreditedEvent(report, sample, listing).catch((error) => {
      if (!UNSUPPORTED_CREDIT_CODES.includes(error.code)) throw error;
    });
    if (match) return match;
  }
  const start = await findStart(report, sample, listing);
  if (!start || type !== "retention" || sample.cell === "/cohort_size") return start;
  const periodIndex = Number(sample.cell.split("/").at(-1));
  return (await findReturn(report, start, periodIndex, listing)) ?? { ...start, isCertain: false };
}
