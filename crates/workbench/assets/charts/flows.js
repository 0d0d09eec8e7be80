// Turns the rows of a `paths` result into the nodes and links of a Sankey diagram.
//
// Invariant: every user is in one node of each column until they reach an `end` node or the last column. So a node's
// users equal the sum of its incoming links, and also of its outgoing links if it has any.

import { sumBy } from "../lib/format.js";

/** The order of nodes within a column. */
const KINDS = ["label", "other", "end", "unlisted"];

function getOrInsert(map, key, createValue) {
  if (!map.has(key)) map.set(key, createValue());
  return map.get(key);
}

function findTopLabels(rows, column, labelCount) {
  const groups = Map.groupBy(
    rows.filter((row) => column < row.path.length),
    (row) => row.path[column],
  );
  const sizes = [...groups].map(([label, group]) => [label, sumBy(group, (row) => row.users)]);
  return new Set(
    sizes
      .sort((left, right) => right[1] - left[1])
      .slice(0, labelCount)
      .map(([label]) => label),
  );
}

/**
 * Returns `{columns, links}`. A node is `{kind, label, column, users, rows}` and a link `{source, target, users, rows}`.
 *
 * Each column names its `labelCount` most common labels and merges the rest into `other`. A path of fewer than `depth`
 * steps leads to `end`. The users whose paths the result's limit removed pass through `unlisted` nodes.
 */
export function buildFlows({ rows, total_users }, depth, labelCount) {
  const unlistedCount = total_users - sumBy(rows, (row) => row.users);
  const longestLength = rows.reduce((length, row) => Math.max(length, row.path.length), 0);
  const columnCount = Math.min(depth, longestLength) + 1;
  const topLabels = Array.from({ length: columnCount }, (_, column) => findTopLabels(rows, column, labelCount));
  const [nodes, links] = [new Map(), new Map()];

  function addPath(steps, users, row) {
    const keys = steps.map((step, column) => JSON.stringify([column, step]));
    steps.forEach((step, column) => {
      const target = getOrInsert(nodes, keys[column], () => ({ ...step, column, users: 0, rows: [] }));
      const createLink = () => ({ source: nodes.get(keys[column - 1]), target, users: 0, rows: [] });
      for (const item of column === 0
        ? [target]
        : [target, getOrInsert(links, keys[column - 1] + keys[column], createLink)]) {
        item.users += users;
        if (row) item.rows.push(row);
      }
    });
  }

  for (const row of rows) {
    const steps = row.path.map((label, column) =>
      topLabels[column].has(label) ? { kind: "label", label } : { kind: "other" },
    );
    addPath(steps.length < columnCount ? [...steps, { kind: "end" }] : steps, row.users, row);
  }
  if (unlistedCount > 0) addPath(Array(columnCount).fill({ kind: "unlisted" }), unlistedCount);

  const compareNodes = (left, right) =>
    KINDS.indexOf(left.kind) - KINDS.indexOf(right.kind) || right.users - left.users;
  const sortedNodes = [...nodes.values()].sort(compareNodes);
  return {
    columns: topLabels.map((_, column) => sortedNodes.filter((node) => node.column === column)),
    links: [...links.values()],
  };
}
