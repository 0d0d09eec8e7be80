// The properties that a query can use besides the stored ones.

export const USER_KEY = "user_id";
/** The key of a standalone table, which only SQL reads. */
export const ROW_KEY = "_row_number";
/** The fields of a query that can name a property of the type `string`. */
const TEXT_PROPERTY_FIELDS = ["property", "breakdown", "conversion_breakdown", "label", "match_property"];

/** Returns whether the column `name` of a table only describes its dates or its keys, and has no values. */
export function isMarkerColumn(name) {
  return /^_is_date:|^_key_(was_float|is_float|is_dmy|is_mdy|has_spaces|was_escaped)$/.test(name);
}

/** A query may use any name that a property has had. */
export function getCurrentName({ renames = [] }, property) {
  const storedName = renames.find(({ name }) => name === property)?.stored_name ?? property;
  return renames.findLast((rename) => rename.stored_name === storedName)?.name ?? property;
}

export function getPropertyType(dataset, property) {
  const type = dataset.properties[getCurrentName(dataset, property)];
  return property === "event_type" || type === "unknown" ? "string" : type;
}

/** Returns `dataset` with the columns of its tables among its properties. A stored property hides a column of its name. */
export function addTableColumns({ tables = [], ...dataset }) {
  const listColumns = ({ name, key, columns }) =>
    Object.entries({ ...columns, ...(key === USER_KEY && { is_member: "boolean" }) })
      .filter(([column]) => !isMarkerColumn(column))
      .map(([column, type]) => [`${name}.${column}`, type]);
  const keyedTables = tables.filter(({ key }) => key !== ROW_KEY);
  const columns = keyedTables.flatMap(listColumns).filter(([name]) => !Object.hasOwn(dataset.properties, name));
  return {
    ...dataset,
    tables,
    storedPropertyNames: Object.keys(dataset.properties),
    properties: { ...dataset.properties, ...Object.fromEntries(columns) },
  };
}

/** Returns `dataset` with the entries of a query's `computed` among its properties. */
export function addComputedProperties(dataset, computed = []) {
  const types = Object.fromEntries(computed.map(({ name }) => [name, "string"]));
  return { ...dataset, computed, properties: { ...dataset.properties, ...types } };
}

/** Replaces the property `oldName` by `newName` wherever `query`, or the part of a query, uses it. */
export function renameProperty(query, oldName, newName) {
  const rename = (name) => (name === oldName ? newName : name);
  for (const [field, value] of Object.entries(query)) {
    if (TEXT_PROPERTY_FIELDS.includes(field)) query[field] = Array.isArray(value) ? value.map(rename) : rename(value);
    else if (value && typeof value === "object") renameProperty(value, oldName, newName);
  }
}
