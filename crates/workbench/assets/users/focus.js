// Selects the events of a timeline that may be behind a number of a result.

import { parseInstant, shiftPeriod } from "../lib/dates.js";
import { toList } from "../lib/format.js";

/** The greatest length of a matcher's `where`. */
const MAX_CONDITIONS = 64;

/** Returns the matchers of the events that start the analysis of `query`. */
function listStartMatchers({ type, order, steps, start, anchor, conversion, events }) {
  if (type === "funnel") return order === "any" ? steps : [steps[0]];
  return [{ retention: start, paths: anchor, attribution: conversion }[type] ?? events ?? {}];
}

/** Returns the conditions that `group` puts on the event that starts the analysis. */
function listGroupConditions({ type, breakdown, breakdown_step }, group = []) {
  if (type === "attribution" || breakdown_step > 1) return [];
  return group.map((value, index) => {
    const property = toList(breakdown)[index];
    return value === null ? { property, op: "is_null" } : { property, op: "eq", value };
  });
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

/**
 * Returns the `matchers` and the other `fields` of timeline queries for the events that can start the analysis behind the
 * number `sample` of `report`, and whether the first of them does (`isFirstCounted`). The matchers stay separate,
 * because one `any` of them can exceed the limits on the count and the depth of alternatives.
 */
export function describeFocus(report, sample) {
  const { query } = report;
  const { group, period } = sample.rows?.length === 1 ? sample.rows[0] : {};
  const matchers = listStartMatchers(query).map(({ event, where, any }) => ({
    event,
    any,
    where: [...toList(where), ...listGroupConditions(query, group)],
  }));
  const hasAllConditions = matchers.every(({ where }) => where.length <= MAX_CONDITIONS);
  return {
    matchers: matchers.map((matcher) => ({ ...matcher, where: matcher.where.slice(0, MAX_CONDITIONS) })),
    fields: { computed: query.computed, ...intersectRange(report, period) },
    isFirstCounted: hasAllConditions && isFirstEventCounted(query, sample),
  };
}
