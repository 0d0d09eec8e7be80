// The sections of the builder that several query types share.

import { html, runAfterClick } from "../lib/dom.js";
import { toList } from "../lib/format.js";
import { parseNumber } from "../lib/json.js";
import { USER_KEY, getCurrentName, renameProperty } from "../lib/properties.js";
import { createDateRangeSection, createFilterRangeRows } from "./date_range.js";
import { bindField } from "./fields.js";
import { createCollapsibleSection, createRow, createSection } from "./form.js";
import { createMatcherList } from "./matcher.js";
import { openPicker } from "./picker.js";
import { createButton, createIconButton, createSelect, showToast } from "./widgets.js";

const MAX_BREAKDOWN_PROPERTIES = 3;
const AUDIENCE_LABELS = { audience: "In", not_audience: "Not in" };

export const NUMERIC_TYPES = ["integer", "decimal"];
export const INTERVAL_OPTIONS = [
  ["day", "Day"],
  ["week", "Week"],
  ["month", "Month"],
];

export function createIntervalRow(form, query) {
  return form.createSelectRow("Over time", query, "interval", [
    [undefined, "Whole range"],
    ["hour", "Hour"],
    ...INTERVAL_OPTIONS,
  ]);
}

function createFirstTimeRow(form, query) {
  const hasOption = ["count", "funnel", "retention", "paths"].includes(query.type);
  return hasOption && form.createCheckboxRow("First time ever", query, "first_time");
}

/** The properties in the list `field` of `query`, each with a button that removes it, and a button that adds one. */
export function createBreakdownChips(form, query, field, addLabel) {
  // A rename changes the list before the builder is rendered again.
  const listProperties = () => toList(query[field]);
  const setProperties = (names) => {
    if (names.length === 0) delete query.breakdown_step;
    form.setList(query, field, names);
  };
  const createChip = (name, index) =>
    html.span(
      { class: "chip" },
      html.span({}, name),
      createIconButton("remove", `Remove ${name}`, () => setProperties(listProperties().toSpliced(index, 1))),
    );
  const isListed = (property) => listProperties().some((name) => getCurrentName(form.dataset, name) === property);
  const addProperty = (event) =>
    openPicker(event.currentTarget, {
      label: "Search properties",
      listChoices: () => form.listProperties().filter(({ value }) => !isListed(value)),
      onPick: (name) => setProperties([...listProperties(), name]),
    });
  const addButton =
    toList(query.breakdown).length + toList(query.conversion_breakdown).length < MAX_BREAKDOWN_PROPERTIES &&
    createButton(addLabel, addProperty, { icon: "add", variant: "quiet" });
  return html.div({ class: "chips" }, listProperties().map(createChip), addButton);
}

export function createBreakdownSection(form, query, ...rows) {
  return createSection("Breakdown", "breakdown", createBreakdownChips(form, query, "breakdown", "Add property"), rows);
}

function createAudienceRow(form, filter) {
  const names = form.dataset.tables.filter(({ key }) => key === USER_KEY).map(({ name }) => name);
  const selectedField = Object.keys(AUDIENCE_LABELS).find((field) => filter[field] != null);
  const listOptions = ([field, label]) => names.map((name) => [`${field} ${name}`, `${label} ${name}`]);
  const setAudience = (option) => {
    const [field, name] = option.split(" ");
    delete filter[selectedField];
    form.setField(filter, field, name);
  };
  const options = [["audience", "Everybody"], ...Object.entries(AUDIENCE_LABELS).flatMap(listOptions)];
  const value = selectedField ? `${selectedField} ${filter[selectedField]}` : "audience";
  return (
    (names.length > 0 || selectedField) &&
    createRow("Audience", null, createSelect("Audience", options, value, setAudience))
  );
}

/** Commas separate bounds, except in a list with spaces, or where the parts would not be increasing numbers. */
function parseBounds(text) {
  const words = text.split(/,?\s+/).filter(Boolean);
  return words.flatMap((word) => {
    const [number, parts] = [parseNumber(word), word.split(",").filter(Boolean)];
    const isIncreasing = parts.every(
      (part, index) => index === 0 || (part[0] !== "0" && Number(part) > parts[index - 1]),
    );
    const isOneNumber = number !== undefined && (words.length > 1 || !isIncreasing);
    return isOneNumber ? [number] : parts.map((part) => parseNumber(part) ?? part);
  });
}

/** The uses of the computed property `entry` follow its name. A used name would merge them with those of another property. */
function createNameRow(form, query, entry) {
  const onchange = ({ target }) => {
    const name = target.value.trim();
    if (name === "" || form.listProperties().some(({ value }) => value === name)) {
      if (name !== entry.name) showToast("A computed property needs a name that no other property has");
      target.value = entry.name;
      return;
    }
    // The JSON tab can give an entry the name of a stored property, whose uses stay.
    if (!Object.hasOwn(form.baseDataset.properties, entry.name)) renameProperty(query, entry.name, name);
    form.setField(entry, "name", name, false);
    runAfterClick(() => form.onChange(true));
  };
  const input = html.input({ "aria-label": "Called", value: entry.name, onchange });
  return bindField(createRow("Called", null, input), entry, "name", "Called");
}

function createComputedSection(form, query) {
  const entries = query.computed ?? [];
  const createEntry = (entry, index) => {
    const removeEntry = () => form.setList(query, "computed", entries.toSpliced(index, 1));
    const element = html.div(
      { class: "matcher" },
      html.div(
        {},
        html.span({ class: "event" }, `From ${entry.property}`),
        createIconButton("remove", "Remove computed property", removeEntry),
      ),
      createNameRow(form, query, entry),
      "buckets" in entry
        ? form.createTextRow("Bounds", entry, "buckets", { placeholder: "10 50 100", parse: parseBounds })
        : form.createTextRow("Regex", entry, "extract", { parse: String }),
    );
    return bindField(element, entry, undefined, `The computed property ${entry.name}`);
  };
  const appendEntry = (property) => {
    const isNumeric = NUMERIC_TYPES.includes(form.dataset.properties[property]);
    const name = `${property.replaceAll(".", "_")}_${isNumeric ? "range" : "part"}`;
    form.setList(query, "computed", [
      ...entries,
      { name, property, ...(isNumeric ? { buckets: [10, 100] } : { extract: "^(.)" }) },
    ]);
  };
  const listChoices = () => form.listProperties(["string", ...NUMERIC_TYPES]);
  const addEntry = (event) =>
    openPicker(event.currentTarget, { label: "Search properties", listChoices, onPick: appendEntry });
  const addButton = createButton("Add computed property", addEntry, { icon: "add", variant: "quiet" });
  return createCollapsibleSection("Computed properties", entries.length > 0, entries.map(createEntry), addButton);
}

/** A maximum makes the default minimum 0, so typing the first one states the minimum of 1, unless that excludes it. */
function createTimesRow(form, filter) {
  const formatDefault = () => (filter.max_count == null ? "1" : "0");
  const minInput = form.createNumberInput("At least", filter, "min_count", formatDefault());
  const maxInput = form.createNumberInput("At most", filter, "max_count", "max");
  let previousMax = filter.max_count ?? 0;
  maxInput.addEventListener("change", () => {
    const setMinimum = (count) => {
      minInput.value = count ?? "";
      form.setField(filter, "min_count", count, false);
    };
    if (filter.max_count === 0 && filter.min_count === 1) setMinimum(undefined);
    else if (filter.max_count && filter.min_count == null && previousMax === 0) setMinimum(1);
    previousMax = filter.max_count ?? 0;
    minInput.placeholder = formatDefault();
  });
  return createRow("Times", null, minInput, "to", maxInput);
}

function createUserFilterSection(form, query) {
  const createRows = (filter) => [
    createTimesRow(form, filter),
    createFilterRangeRows(form, query, filter),
    createAudienceRow(form, filter),
  ];
  return createSection(
    "Only users who did",
    "user_filters",
    createMatcherList(form, query, "user_filters", { createRows }),
    form.createAddButton("Add user filter", query, "user_filters", () => ({})),
    createFirstTimeRow(form, query),
  );
}

/** The sections of the fields that every query type has. */
export function createCommonSections(form, query) {
  return [
    createUserFilterSection(form, query),
    createDateRangeSection(form, query),
    createComputedSection(form, query),
    createCollapsibleSection(
      "Limits",
      false,
      form.createNumberRow(query.type === "paths" ? "Most paths" : "Most groups", query, "limit", "default"),
      form.createDurationRow("Timeout", query, "timeout", "60s"),
    ),
  ];
}
