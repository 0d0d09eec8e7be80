// The reports of a dataset, and the queries that version 0.2 saved in the browser's local storage.

import { callApi, formatItemPath, isAlreadyExistsError } from "./api.js";
import { parseJson } from "./json.js";
import { getNamespaceSuffix } from "./namespaces.js";

const LOCAL_KEY_PREFIX = "userseq.saved.v1.";

export async function listReports(dataset, signal) {
  return (await callApi(`datasets/${dataset.name}/reports`, { signal })).reports;
}

function formatSavePath(dataset, name, revokesLink) {
  return formatItemPath(dataset, "reports", name) + (revokesLink ? "?revoke_link=true" : "");
}

/** Unless `isCreateOnly`, replaces the report with the same name. `query` and `view` are JSON text. */
export function saveReport(dataset, { name, query, view }, { signal, isCreateOnly, isUnchecked = false, revokesLink }) {
  const body = { query: parseJson(query), view: view && parseJson(view), is_unchecked: isUnchecked };
  return callApi(formatSavePath(dataset, name, revokesLink && !isCreateOnly), {
    method: "PUT",
    body,
    signal,
    isCreateOnly,
  });
}

/** Fails if the report `name` uses tables of a namespace, in whose place a query would read those of the token. */
export async function checkReportTables(dataset, name, signal) {
  await callApi(formatItemPath(dataset, "reports", name), { signal }).catch((error) => {
    if (error.code !== "not_found") throw error;
  });
}

/** Copies `report` to `name`, without its link, and resolves to the copy. Only its owner or an admin can. */
export function copyReport(dataset, report, { name, signal, isCreateOnly, remedies }) {
  const { query, view, parameters, owner } = report;
  // Only in a checked request does the server resolve a new suffix, whose other spellings would hide its namespace.
  const is_unchecked = ["", getNamespaceSuffix(report.name)].includes(getNamespaceSuffix(name));
  const body = { query, view, parameters, owner, is_unchecked };
  return callApi(formatSavePath(dataset, name, !isCreateOnly), { method: "PUT", body, signal, isCreateOnly, remedies });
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
  for (let number = 1; ; number++) {
    const name = number === 1 ? entry.name : `${entry.name} (${number})`;
    try {
      await saveReport(dataset, { ...entry, name }, { signal, isCreateOnly: true, isUnchecked: true });
      return localStorage.removeItem(entry.key);
    } catch (error) {
      if (!isAlreadyExistsError(error)) throw error;
    }
  }
}
