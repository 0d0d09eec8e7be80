// The most frequent values of a property, from a `count` with a breakdown.

import { runQuery } from "./api.js";
import { escapeRegex } from "./format.js";
import { getPropertyType } from "./properties.js";

const SUGGESTION_LIMIT = 200;
const MAIN_EVENT_TYPE_COUNT = 4;
const CACHE_MILLISECONDS = 60_000;
const WINDOW_MILLISECONDS = [3_600_000, 86_400_000];

/** Promises of responses, by dataset and query. */
const cache = new Map();

function runCachedQuery(dataset, query) {
  const key = JSON.stringify([dataset.name, query]);
  if (!cache.has(key)) {
    cache.set(key, runQuery(dataset, query));
    cache.get(key).then(
      () => setTimeout(() => cache.delete(key), CACHE_MILLISECONDS),
      () => cache.delete(key),
    );
  }
  return cache.get(key);
}

/**
 * Counts the values in the shortest recent window that fills the list, or else in the whole dataset. Grouping all
 * events by a property such as an auction id would cost a hundred times more than any analysis.
 */
async function countValues(dataset, property, event, conditions) {
  const where = [{ property, op: "is_not_null" }, ...conditions];
  const computed = dataset.computed?.some(({ name }) => name === property) ? dataset.computed : undefined;
  const query = { type: "count", computed, events: { event, where }, breakdown: [property], limit: SUGGESTION_LIMIT };
  const { complete_until: end } = await runCachedQuery(dataset, { type: "count", to: "1970-01-02" });
  for (const milliseconds of end && property !== "event_type" ? WINDOW_MILLISECONDS : []) {
    const from = new Date(Date.parse(end) - milliseconds).toISOString();
    const response = await runCachedQuery(dataset, { ...query, from });
    if (response.truncated) return response;
  }
  return runCachedQuery(dataset, query);
}

/**
 * Returns `{value, eventCount}` for frequent values of `property` on the types `event`. If there are too many to list,
 * they are the most frequent recent ones of those that contain `searchText`.
 */
export async function suggestValues(dataset, property, { event, searchText = "" } = {}) {
  let response = await countValues(dataset, property, event, []);
  if (response.truncated && searchText !== "" && getPropertyType(dataset, property) === "string") {
    const pattern = `(?i)${escapeRegex(searchText)}`;
    response = await countValues(dataset, property, event, [{ property, op: "regex", value: pattern }]);
  }
  return response.rows.map((row) => ({ value: row.group[0], eventCount: row.events }));
}

/** Returns a few event types for a first query: those of the dataset's event order, or else the most frequent. */
export async function listMainEventTypes(dataset) {
  const names = (await suggestValues(dataset, "event_type")).map(({ value }) => value);
  const orderedNames = dataset.event_order.filter((name) => names.includes(name));
  return (orderedNames.length > 1 ? orderedNames : names).slice(0, MAIN_EVENT_TYPE_COUNT);
}
