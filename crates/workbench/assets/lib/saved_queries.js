// Saved queries, in the browser's local storage. Each has its own key, so that tabs never overwrite each other's.

const KEY_PREFIX = "userseq.saved.v1.";

function formatKey({ dataset, name }) {
  return KEY_PREFIX + JSON.stringify([dataset, name]);
}

/** Returns `{page, dataset, name, query, view, savedAt}` for each, newest first. `query` and `view` are JSON text. */
export function listSavedQueries() {
  const keys = Object.keys(localStorage).filter((key) => key.startsWith(KEY_PREFIX));
  return keys.map((key) => JSON.parse(localStorage.getItem(key))).sort((left, right) => right.savedAt - left.savedAt);
}

export function isQuerySaved(entry) {
  return localStorage.getItem(formatKey(entry)) !== null;
}

/** Replaces the query with the same dataset and name. */
export function saveQuery(entry) {
  localStorage.setItem(formatKey(entry), JSON.stringify({ ...entry, savedAt: Date.now() }));
}

export function deleteSavedQuery(entry) {
  localStorage.removeItem(formatKey(entry));
}
