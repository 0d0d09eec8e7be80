// The sections of the builder that several query types share.

import { html } from "../lib/dom.js";
import { toList } from "../lib/format.js";
import { createDateRangeSection } from "./date_range.js";
import { createCollapsibleSection, createRow, createSection } from "./form.js";
import { createMatcherList } from "./matcher.js";
import { openPicker } from "./picker.js";
import { createButton, createIconButton } from "./widgets.js";

const MAX_BREAKDOWN_PROPERTIES = 3;

export const NUMERIC_TYPES = ["integer", "decimal"];
export const INTERVAL_OPTIONS = [
  ["day", "Day"],
  ["week", "Week"],
  ["month", "Month"],
];

export function createIntervalRow(form, query) {
  return form.createSelectRow("Over time", query, "interval", [[undefined, "Whole range"], ...INTERVAL_OPTIONS]);
}

export function createBreakdownSection(form, query, ...rows) {
  const properties = toList(query.breakdown);
  const setProperties = (names) => {
    if (names.length === 0) delete query.breakdown_step;
    form.setList(query, "breakdown", names);
  };
  const createChip = (name, index) =>
    html.span(
      { class: "chip" },
      html.span({}, name),
      createIconButton("remove", `Remove ${name}`, () => setProperties(properties.toSpliced(index, 1))),
    );
  const addProperty = (event) =>
    openPicker(event.currentTarget, {
      label: "Search properties",
      listChoices: () => form.listProperties().filter(({ value }) => !properties.includes(value)),
      onPick: (name) => setProperties([...properties, name]),
    });
  const addButton =
    properties.length < MAX_BREAKDOWN_PROPERTIES &&
    createButton("Add property", addProperty, { icon: "add", variant: "quiet" });
  return createSection(
    "Breakdown",
    "breakdown",
    html.div({ class: "chips" }, properties.map(createChip), addButton),
    rows,
  );
}

function createUserFilterSection(form, query) {
  const createRows = (filter) =>
    createRow(
      "Times",
      null,
      form.createNumberInput("At least", filter, "min_count", "min"),
      "to",
      form.createNumberInput("At most", filter, "max_count", "max"),
    );
  return createSection(
    "Only users who did",
    "user_filters",
    createMatcherList(form, query, "user_filters", { createRows }),
    form.createAddButton("Add user filter", query, "user_filters", () => ({})),
  );
}

/** The sections of the fields that every query type has. */
export function createCommonSections(form, query) {
  return [
    createUserFilterSection(form, query),
    createDateRangeSection(form, query),
    createCollapsibleSection(
      "Limits",
      false,
      form.createNumberRow(query.type === "paths" ? "Most paths" : "Most groups", query, "limit", "default"),
      form.createDurationRow("Timeout", query, "timeout", "60s"),
    ),
  ];
}
