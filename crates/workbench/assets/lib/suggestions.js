// The most frequent values of a property, from a `count` with a breakdown.

import { runQuery } from "./api.js";

const SUGGESTION_LIMIT = 200;
const CACHE_MILLISECONDS = 60_000;

/** Promises of responses, by dataset and query. */
const cache = new Map();

function countValues(dataset, property, event, conditions) {
  const where = [{ property, op: "is_not_null" }, ...conditions];
  const query = { type: "count", events: { event, where }, breakdown: [property], limit: SUGGESTION_LIMIT };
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

export function getPropertyType(dataset, property) {
  return property === "event_type" ? "string" : dataset.properties[property];
}

/**
 * Returns `{value, eventCount}` for frequent values of `property` on the types `event`. If there are too many to list,
 * they are the most frequent of those that contain `searchText`.
 */
export async function suggestValues(dataset, property, { event, searchText = "" } = {}) {
  let response = await countValues(dataset, property, event, []);
  if (response.truncated && searchText !== "" && getPropertyType(dataset, property) === "string") {
    const pattern = `(?i)${searchText.replace(/[\\.+*?()|[\]{}^$]/g, "\\$&")}`;
    response = await countValues(dataset, property, event, [{ property, op: "regex", value: pattern }]);
  }
  return response.rows.map((row) => ({ value: row.group[0], eventCount: row.events }));
}

/** Returns frequent event types: those of the dataset's event order first, in that order. */
export async function listEventTypes(dataset) {
  const names = (await suggestValues(dataset, "event_type")).map(({ value }) => value);
  return [...new Set([...dataset.event_order.filter((name) => names.includes(name)), ...names])];
}
