// The properties that a query can use besides the stored ones.

export const USER_KEY = "user_id";
/** The key of a standalone table, which only SQL reads. */
export const ROW_KEY = "_row_number";

/** Returns `dataset` with the columns of its tables among its properties. */
export function addTableColumns({ tables = [], ...dataset }) {
  const listColumns = ({ name, key, columns }) =>
    Object.entries({ ...columns, ...(key === USER_KEY && { is_member: "boolean" }) }).map(([column, type]) => [
      `${name}.${column}`,
      type,
    ]);
  const keyedTables = tables.filter(({ key }) => key !== ROW_KEY);
  return {
    ...dataset,
    tables,
    properties: { ...dataset.properties, ...Object.fromEntries(keyedTables.flatMap(listColumns)) },
  };
}

/** Returns `dataset` with the entries of a query's `computed` among its properties. */
export function addComputedProperties(dataset, computed = []) {
  const types = Object.fromEntries(computed.map(({ name }) => [name, "string"]));
  return { ...dataset, computed, properties: { ...dataset.properties, ...types } };
}
