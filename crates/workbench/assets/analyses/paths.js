// Paths: a Sankey diagram and the most common whole paths.

import { buildFlows } from "../charts/flows.js";
import { createSankey } from "../charts/sankey.js";
import { createNumberColumn, createTable } from "../charts/table.js";
import { createSection } from "../controls/form.js";
import { createMatcherField, createOptionalMatcher } from "../controls/matcher.js";
import { createCard } from "../controls/widgets.js";
import { html } from "../lib/dom.js";
import { describeMatcher, findMax, formatCount, formatPercentage, sumBy } from "../lib/format.js";
import { markPeriod } from "./report.js";

const DEFAULT_DEPTH = 4;
const DEFAULT_LIMIT = 100;
const ANCHOR_NOTE = "Each user has one path, from their first anchor event in the date range.";
const OPEN_NOTE = "* The data ends before the window of the last paths does, so those can still grow longer.";
const OPEN_BACKWARD_NOTE = "* The data ends before the date range does, so the numbers can still grow.";
const LABEL_COUNT_OPTIONS = [5, 10, 20].map((count) => [count, `Top ${count}`]);
const DIRECTION_OPTIONS = [
  ["forward", "What follows it"],
  ["backward", "What leads to it"],
];

export const title = "Paths";
export const summary = "What users do after or before an event";

export function createQuery(_, eventTypes) {
  return { type: "paths", anchor: { event: eventTypes[1] ?? eventTypes[0] }, events: {}, depth: 3 };
}

/** A report has a flat result only if the limit that cuts it is its own. */
export function completeQuery(query) {
  query.flows ??= LABEL_COUNT_OPTIONS[0][0];
  query.limit ??= DEFAULT_LIMIT;
}

/** Links and reports of version 0.3 have the number of labels in their view. */
export const viewFields = { labels: "flows" };

export function createBuilder(form, query) {
  return [
    createSection(
      "Anchor",
      "anchor",
      createMatcherField(form, query, "anchor"),
      form.createSelectRow("Show", query, "direction", DIRECTION_OPTIONS),
    ),
    createSection(
      "Steps",
      "events",
      createMatcherField(form, query, "events"),
      form.createPropertyRow("Named by", query, "label", { emptyLabel: "Event type" }),
      form.createNumberRow("Most steps", query, "depth", DEFAULT_DEPTH),
      form.createCheckboxRow("Collapse repeated steps", query, "collapse_repeats", true),
    ),
    createSection(
      "End of a path",
      "end",
      form.createDurationRow("Window", query, "window", "30d"),
      form.createDurationRow("Idle gap", query, "idle_gap"),
      createOptionalMatcher(form, query, "end", "End at an event"),
    ),
  ];
}

export function createResult(report) {
  const { query, response, rows } = report;
  const isBackward = query.direction === "backward";
  const getAction = (selector, title) =>
    report.createSampleAction({ title, count: 1, rows: [selector], cell: "/users" });
  const [, actions] = report.createQueryChoice("flows", LABEL_COUNT_OPTIONS);
  const sankey = createSankey(buildFlows(response.flows), {
    isBackward,
    getAction: (steps, title) => getAction({ steps }, title),
  });
  const unlistedCount = response.total_users - sumBy(rows, (row) => row.users);
  const note =
    unlistedCount > 0 &&
    `The paths of ${formatCount(unlistedCount, "user")} are rarer than these. The diagram counts them too.`;
  const heading = `${formatCount(response.total_users, "user")} ${isBackward ? "before" : "after"} ${describeMatcher(query.anchor)}`;

  const openNote = response.open && (isBackward ? OPEN_BACKWARD_NOTE : OPEN_NOTE);

  const orderByTime = (path) => (isBackward ? path.toReversed() : path);
  const pathColumn = {
    header: "Path",
    createCell: (row) =>
      html.td(
        {},
        html.div(
          { class: "path" },
          orderByTime(row.path).map((label) => html.span({}, label)),
        ),
      ),
  };
  const userColumn = createNumberColumn(markPeriod("Users", response), (row) => row.users, {
    getAction: (row) => getAction(row, orderByTime(row.path).join(" → ")),
    getDetail: (row) => formatPercentage(row.users / response.total_users),
    barRows: rows,
  });
  return [
    createCard({ title: heading, actions, note: [ANCHOR_NOTE, openNote] }, sankey),
    createCard({ note }, createTable([pathColumn, userColumn], rows)),
  ];
}

export function buildCsv(report) {
  const length = findMax(report.rows.map((row) => row.path.length));
  const headers = Array.from({ length }, (_, index) => (index === 0 ? "anchor" : `step_${index}`));
  return report.buildCsv(["users", "share", ...headers, "direction"], (row) => [
    [
      row.users,
      row.users / report.response.total_users,
      ...headers.map((_, index) => row.path[index]),
      report.query.direction ?? "forward",
    ],
  ]);
}
