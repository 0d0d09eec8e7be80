// The controls of `from`, `to` and `timezone`.

import { addPeriods, isDate, resolveBound } from "../lib/dates.js";
import { html, runAfterClick, setChildren } from "../lib/dom.js";
import { bindField } from "./fields.js";
import { createRow, createSection } from "./form.js";
import { createPickerButton } from "./picker.js";
import { createSegments } from "./widgets.js";

const PRESET_ROWS = [
  [
    { label: "All time" },
    ...[7, 30, 90].map((count) => ({ label: `${count} days`, from: `today-${count - 1}d`, to: "today+1d" })),
  ],
  [
    { label: "Last week", from: "this_week-1w", to: "this_week" },
    { label: "Last month", from: "this_month-1mo", to: "this_month" },
  ],
];
const BOUND_NAMES = ["from", "to"];
const CALENDAR_BOUND = /^(?:today|this_week|this_month)\b/;
const DAY_MILLISECONDS = 86_400_000;
/** The bound of a date input whose text is no date. Browsers do not reveal that text, and the server refuses this. */
const INVALID_DATE = "an incomplete or impossible date";
/** Browsers list these cities under their former names. */
const CURRENT_CITY_NAMES = {
  Asmera: "Asmara",
  Calcutta: "Kolkata",
  Faeroe: "Faroe",
  Godthab: "Nuuk",
  Katmandu: "Kathmandu",
  Kiev: "Kyiv",
  Rangoon: "Yangon",
  Saigon: "Ho_Chi_Minh",
};

function shiftDate(text, dayCount) {
  return isDate(text) ? addPeriods(text, dayCount) : text;
}

/** Returns whether a date input can show `bound`. */
function fitsDateInput(bound) {
  return bound == null || bound === INVALID_DATE || isDate(bound);
}

/** `onChange` receives the date, undefined for an empty input, or a bound that the server refuses. */
export function createDateInput(label, date, onChange) {
  // Editing one invalid text into another, or into none, fires no `change`.
  const readInput = ({ target }) => {
    const newDate = target.validity.badInput ? INVALID_DATE : target.value || undefined;
    if (newDate !== date) onChange((date = newDate));
  };
  const value = isDate(date) && date;
  return html.input({ type: "date", "aria-label": label, value, onchange: readInput, onblur: readInput });
}

/** `to` is exclusive, but people name the last day, so its date input shows the date shifted by `dayOffset`. */
function createDateRow(form, query, name, label, dayOffset) {
  const setBound = (bound) => form.setField(query, name, bound, false);
  const onchange = ({ target }) => setBound(target.value.trim() || undefined);
  const input = fitsDateInput(query[name])
    ? createDateInput(label, shiftDate(query[name] ?? undefined, dayOffset), (date) =>
        setBound(shiftDate(date, -dayOffset)),
      )
    : html.input({ type: "text", "aria-label": label, value: query[name], onchange });
  return createRow(label, name, input);
}

/**
 * The bounds of a user filter, which has the range of `query` only while it has neither. Typing the first therefore
 * fills in the other from `query`. Until includes its date, and reads Before for any other kind of bound.
 */
export function createFilterRangeRows(form, query, filter) {
  const hasOwnRange = () => filter.from != null || filter.to != null;
  const createBoundRow = (name, otherName) => {
    const onchange = () => {
      const bound = shiftDate(input.value.trim(), input.ariaLabel === "Until" ? 1 : 0) || undefined;
      if (bound && !hasOwnRange() && query[otherName] != null) filter[otherName] = query[otherName];
      form.setField(filter, name, bound, false);
      rows.forEach(({ update }) => update());
    };
    const input = html.input({ onchange });
    const row = createRow("", null, input);
    const update = () => {
      const label = name === "from" ? "Since" : fitsDateInput(filter.to) ? "Until" : "Before";
      row.firstChild.textContent = input.ariaLabel = label;
      input.value = shiftDate(filter[name] ?? "", label === "Until" ? -1 : 0);
      input.placeholder = hasOwnRange() ? "no limit" : "as the query";
      bindField(row, filter, name, label);
    };
    update();
    return { row, update };
  };
  const rows = [createBoundRow("from", "to"), createBoundRow("to", "from")];
  return rows.map(({ row }) => row);
}

function resolveNow(query, bound) {
  return resolveBound(bound, query.timezone, Date.now());
}

function isRolling({ from, to }) {
  return [from, to].some((bound) => CALENDAR_BOUND.test(bound));
}

/** A preset sets fixed dates, so a link to the query means the same range on any later day, unless the range is rolling. */
function getPresetBound(query, preset, name) {
  return isRolling(query) ? preset[name] : resolveNow(query, preset[name]);
}

function findPreset(query) {
  const hasBounds = (preset) =>
    BOUND_NAMES.every((name) => getPresetBound(query, preset, name) === (query[name] ?? undefined));
  return PRESET_ROWS.flat().find(hasBounds);
}

function setRange(form, query, [from, to]) {
  form.setField(query, "from", from, false);
  form.setField(query, "to", to);
}

function createPresets(form, query) {
  const applyPreset = (preset) =>
    setRange(
      form,
      query,
      BOUND_NAMES.map((name) => getPresetBound(query, preset, name)),
    );
  const createPresetRow = (presets) =>
    createSegments(
      presets.map((preset) => [preset, preset.label]),
      findPreset(query),
      applyPreset,
    );
  return [
    PRESET_ROWS.map(createPresetRow),
    (isRolling(query) || [query.from, query.to].some(isDate)) && createRollingCheckbox(form, query),
  ];
}

/** Converts the bounds between dates and relative times. */
function createRollingCheckbox(form, query) {
  const makeRolling = (name) => {
    const dayCount = (Date.parse(query[name]) - Date.parse(resolveNow(query, "today"))) / DAY_MILLISECONDS;
    const bound = isDate(query[name]) ? `today${dayCount < 0 ? "" : "+"}${dayCount}d` : query[name];
    return findPreset(query)?.[name] ?? bound;
  };
  const makeFixed = (name) => (CALENDAR_BOUND.test(query[name]) ? resolveNow(query, query[name]) : query[name]);
  const onchange = ({ target }) => setRange(form, query, BOUND_NAMES.map(target.checked ? makeRolling : makeFixed));
  return html.label(
    { class: "form-checkbox" },
    html.input({ type: "checkbox", checked: isRolling(query), onchange }),
    "Move with today",
  );
}

function createTimeZonePicker(form, query) {
  const renameZone = (zone) => zone.replace(/\w+$/, (city) => CURRENT_CITY_NAMES[city] ?? city);
  const localZone = renameZone(Intl.DateTimeFormat().resolvedOptions().timeZone);
  const zones = new Set(["UTC", localZone, ...Intl.supportedValuesOf("timeZone").map(renameZone)]);
  return createPickerButton(query.timezone ?? "UTC", {
    label: "Search time zones",
    isExact: true,
    listChoices: () => [...zones].map((zone) => ({ value: zone, label: zone, detail: zone === localZone && "local" })),
    isSelected: (zone) => zone === (query.timezone ?? "UTC"),
    onPick: (zone) => form.setField(query, "timezone", zone === "UTC" ? undefined : zone),
  });
}

export function createDateRangeSection(form, query) {
  const presets = html.div({ class: "presets" }, createPresets(form, query));
  const section = createSection(
    "Date range",
    null,
    presets,
    createDateRow(form, query, "from", "From", 0),
    createDateRow(form, query, "to", fitsDateInput(query.to) ? "Through" : "Before", -1),
    createRow("Time zone", "timezone", createTimeZonePicker(form, query)),
  );
  section.addEventListener("change", () => runAfterClick(() => setChildren(presets, createPresets(form, query))));
  return section;
}
