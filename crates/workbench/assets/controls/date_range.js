// The controls of `from`, `to` and `timezone`.

import { addPeriods, getLocalTime, isDate } from "../lib/dates.js";
import { html, setChildren } from "../lib/dom.js";
import { createRow, createSection } from "./form.js";
import { createPickerButton } from "./picker.js";
import { createSegments } from "./widgets.js";

const PRESET_DAY_COUNTS = [7, 30, 90];
const DAY_OFFSET = /^today(?:([+-]\d+)d)?$/;
const DAY_MILLISECONDS = 86_400_000;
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

/** `to` is exclusive, but people name the last day, so that control shows the date shifted by `dayOffset`. */
function createDateRow(form, query, name, label, dayOffset) {
  const hasDate = query[name] == null || isDate(query[name]);
  const shiftDate = (text, dayCount) => (isDate(text) ? addPeriods(text, dayCount) : text);
  const onchange = ({ target }) => form.setField(query, name, shiftDate(target.value, -dayOffset) || undefined, false);
  const attributes = { type: hasDate ? "date" : "text", "aria-label": label, onchange };
  return createRow(label, name, html.input({ ...attributes, value: shiftDate(query[name], dayOffset) }));
}

/** A preset sets fixed dates, so a link to the query means the same range on any later day, unless the range is rolling. */
function createPresets(form, query) {
  const tomorrow = isRolling(query) ? "today+1d" : addPeriods(getToday(query), 1);
  const getStart = (dayCount) => (isRolling(query) ? `today-${dayCount - 1}d` : addPeriods(tomorrow, -dayCount));
  const options = [[undefined, "All time"], ...PRESET_DAY_COUNTS.map((count) => [getStart(count), `${count} days`])];
  const setStart = (from) => {
    form.setField(query, "to", from && tomorrow, false);
    form.setField(query, "from", from);
  };
  const segments = createSegments(options, query.to === (query.from && tomorrow) ? query.from : null, setStart);
  return [segments, (isRolling(query) || [query.from, query.to].some(isDate)) && createRollingCheckbox(form, query)];
}

function getToday(query) {
  return getLocalTime(Date.now(), query.timezone).date;
}

function isRolling({ from, to }) {
  return [from, to].some((bound) => DAY_OFFSET.test(bound));
}

/** Converts the bounds between dates and days from today. */
function createRollingCheckbox(form, query) {
  const makeRolling = (bound) => {
    const dayCount = (Date.parse(bound) - Date.parse(getToday(query))) / DAY_MILLISECONDS;
    return isDate(bound) ? `today${dayCount < 0 ? "" : "+"}${dayCount}d` : bound;
  };
  const makeFixed = (bound) =>
    DAY_OFFSET.test(bound) ? addPeriods(getToday(query), Number(DAY_OFFSET.exec(bound)[1] ?? 0)) : bound;
  const onchange = ({ target }) => {
    const convertBound = target.checked ? makeRolling : makeFixed;
    form.setField(query, "from", convertBound(query.from), false);
    form.setField(query, "to", convertBound(query.to));
  };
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
    createDateRow(form, query, "to", query.to == null || isDate(query.to) ? "Through" : "Before", -1),
    createRow("Time zone", "timezone", createTimeZonePicker(form, query)),
  );
  section.addEventListener("change", () => setChildren(presets, createPresets(form, query)));
  return section;
}
