// Parts of SQL statements.

export function quoteName(name) {
  return /^[a-z_][a-z\d_]*$/.test(name) ? name : `"${name.replaceAll('"', '""')}"`;
}

/** Returns the call of a table function that takes a dataset and a native `query`. The statement decides the snapshot. */
export function formatQueryFunction(functionName, dataset, query) {
  const json = JSON.stringify({ ...query, snapshot: undefined, min_snapshot: undefined }, null, 2);
  return `${functionName}('${dataset.name}', '${json.replaceAll("'", "''")}')`;
}
