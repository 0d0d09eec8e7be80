// The reports of a dataset, and the queries that version 0.2 saved in the browser's local storage.

import { callApi, formatItemPath } from "./api.js";
import { parseJson } from "./json.js";

const LOCAL_KEY_PREFIX = "userseq.saved.v1.";

export async function listReports(dataset, signal) {
  return (await callApi(`datasets/${dataset.name}/reports`, { signal })).reports;
}

/** Replaces the report with the same name. `query` and `view` are JSON text. */
export function saveReport(dataset, { name, query, view }, { signal, isUnchecked = false }) {
  const body = { query: parseJson(query), view: view && parseJson(view), is_unchecked: isUnchecked };
  return callApi(formatItemPath(dataset, "reports", name), { method: "PUT", body, signal });
}

/** Returns `{key, page, dataset, name, query, view}` for each. */
export function listLocalQueries(dataset) {
  const keys = Object.keys(localStorage).filter((key) => key.startsWith(LOCAL_KEY_PREFIX));
  return keys
    .map((key) => ({ ...JSON.parse(localStorage.getItem(key)), key }))
    .filter((entry) => entry.dataset === dataset.name);
}

/** Makes a report of a local query. Its name gets a number if another report has it. */
export async function moveLocalQuery(dataset, entry, signal) {
  const usedNames = new Set((await listReports(dataset, signal)).map(({ name }) => name));
  let name = entry.name;
  for (let number = 2; usedNames.has(name); number++) name = `${entry.name} (${number})`;
  await saveReport(dataset, { ...entry, name }, { signal, isUnchecked: true });
  localStorage.removeItem(entry.key);
}
