// Parts of SQL statements.

/** The keywords that PostgreSQL, or the parser of the cluster, does not accept as the name of a column. */
const RESERVED_WORDS = new Set(
  `all analyse analyze and any array as asc asymmetric authorization binary both case cast check collate collation column
  concurrently constraint create cross current_catalog current_date current_role current_schema current_time
  current_timestamp current_user default deferrable desc distinct do else end except false fetch for foreign freeze from
  full grant group having ilike in initially inner intersect into is isnull join lateral leading left like limit localtime
  localtimestamp natural not notnull null offset on only or order outer overlaps placing primary references returning
  right select session_user similar some symmetric system_user table tablesample then to trailing true union unique user
  using variadic verbose when where window with exists interval top trim`.split(/\s+/),
);

export function quoteName(name) {
  return /^[a-z_][a-z\d_]*$/.test(name) && !RESERVED_WORDS.has(name) ? name : `"${name.replaceAll('"', '""')}"`;
}

/** Returns the call of a table function that takes a dataset and a native `query`. The statement decides the snapshot. */
export function formatQueryFunction(functionName, dataset, query) {
  const json = JSON.stringify({ ...query, snapshot: undefined, min_snapshot: undefined }, null, 2);
  return `${functionName}('${dataset.name}', '${json.replaceAll("'", "''")}')`;
}
