// The editor of a matcher: its event types and its conditions, with values suggested from the data.

import { html } from "../lib/dom.js";
import { OPERATOR_LABELS, describeEvents, formatCompact, formatValue, toList } from "../lib/format.js";
import { cloneJson, parseNumber } from "../lib/json.js";
import { getPropertyType } from "../lib/properties.js";
import { suggestValues } from "../lib/suggestions.js";
import { bindField } from "./fields.js";
import { createPickerButton, openPicker } from "./picker.js";
import { createButton, createIconButton, createSelect } from "./widgets.js";

const LIST_OPERATORS = ["in", "not_in"];
const TEXT_OPERATORS = ["contains", "starts_with", "regex"];
const ORDER_OPERATORS = ["lt", "le", "gt", "ge"];
const NULL_OPERATORS = ["is_null", "is_not_null"];
const EMPTY_VALUES = { string: "", integer: 0, decimal: 0, boolean: true };

function toggleItem(items, item) {
  const others = items.filter((other) => String(other) !== String(item));
  return others.length < items.length ? others : [...items, item];
}

/** Returns the options of a picker that suggests values of `property` on the types `event`, after `firstChoices`. */
function describeValuePicker(dataset, property, event, firstChoices = []) {
  const toChoice = ({ value, eventCount }) => ({ value, label: formatValue(value), detail: formatCompact(eventCount) });
  return {
    label: property === "event_type" ? "Search events" : `Search ${property}`,
    listChoices: async (searchText) => [
      ...firstChoices,
      ...(await suggestValues(dataset, property, { event, searchText })).map(toChoice),
    ],
    isExact: property !== "event_type",
    parseCustom: { string: String, integer: parseNumber, decimal: parseNumber }[getPropertyType(dataset, property)],
  };
}

/** A button that edits `matcher.event`. */
export function createEventPicker(form, matcher) {
  const setEvents = (names) => form.setField(matcher, "event", names.length > 1 ? names : names[0]);
  const options = {
    ...describeValuePicker(form.dataset, "event_type", undefined, [{ label: "Any event" }]),
    isSelected: (name) => (name === undefined ? matcher.event == null : toList(matcher.event).includes(name)),
    onPick: (name) => setEvents(toList(name)),
    onToggle: (name) => setEvents(toggleItem(toList(matcher.event), name)),
  };
  return createPickerButton(describeEvents(matcher), options, "event");
}

function addCondition(form, matcher, anchor) {
  const appendCondition = (condition) => form.setList(matcher, "where", [...toList(matcher.where), condition]);
  const pickValue = (property) => {
    if (["integer", "decimal"].includes(getPropertyType(form.dataset, property))) {
      return appendCondition({ property, op: "ge", value: 0 });
    }
    openPicker(anchor, {
      ...describeValuePicker(form.dataset, property, matcher.event, [{ label: "Any value" }]),
      onPick: (value) => appendCondition({ property, op: value === undefined ? "is_not_null" : "eq", value }),
    });
  };
  openPicker(anchor, { label: "Search properties", listChoices: () => form.listProperties(), onPick: pickValue });
}

function createOperatorSelect(form, condition, type) {
  const isOffered = (op) =>
    (type === "string" || !TEXT_OPERATORS.includes(op)) && (type !== "boolean" || !ORDER_OPERATORS.includes(op));
  const setOperator = (op) => {
    const values = toList(condition.value);
    condition.op = op;
    if (NULL_OPERATORS.includes(op)) form.setField(condition, "value", undefined);
    else form.setField(condition, "value", LIST_OPERATORS.includes(op) ? values : (values[0] ?? EMPTY_VALUES[type]));
  };
  const options = Object.entries(OPERATOR_LABELS).filter(([op]) => isOffered(op));
  return createSelect("Operator", options, condition.op, setOperator);
}

function createValueControl(form, matcher, condition, type) {
  if (NULL_OPERATORS.includes(condition.op)) return null;
  if ([...TEXT_OPERATORS, ...ORDER_OPERATORS].includes(condition.op)) {
    if (type !== "string") return form.createNumberInput("Value", condition, "value");
    const onchange = ({ target }) => form.setField(condition, "value", target.value, false);
    return html.input({ "aria-label": "Value", value: condition.value, onchange });
  }
  const setValue = (value) => form.setField(condition, "value", value);
  const onToggle = LIST_OPERATORS.includes(condition.op) && ((value) => setValue(toggleItem(condition.value, value)));
  return createPickerButton(toList(condition.value).map(formatValue).join(", ") || "Choose…", {
    ...describeValuePicker(form.dataset, condition.property, matcher.event),
    isSelected: (value) => toList(condition.value).map(String).includes(String(value)),
    onPick: onToggle || setValue,
    onToggle,
  });
}

function createCondition(form, matcher, condition, index) {
  const type = getPropertyType(form.dataset, condition.property);
  const element = html.div(
    { class: "condition" },
    html.span({ class: "property", title: condition.property }, condition.property),
    createOperatorSelect(form, condition, type),
    createValueControl(form, matcher, condition, type),
    createIconButton("remove", "Remove condition", () =>
      form.setList(matcher, "where", matcher.where.toSpliced(index, 1)),
    ),
  );
  return bindField(element, condition, undefined, `The condition on ${condition.property}`);
}

/** Returns whether `matcher` has event types or conditions, which hold in addition to one of its alternatives. */
function isRestricted(matcher) {
  return matcher.event != null || toList(matcher.where).length > 0;
}

/** The event types and conditions of a matcher without alternatives become its first one. */
function addAlternative(form, matcher) {
  if (!matcher.any) {
    matcher.any = [cloneJson({ event: matcher.event, where: matcher.where })];
    delete matcher.event;
    delete matcher.where;
  }
  form.setList(matcher, "any", [...matcher.any, {}]);
}

function createAlternatives(form, matcher) {
  const firstBadge = isRestricted(matcher) ? (matcher.any?.length > 1 ? "and either" : "and") : "either";
  const setMatchers = (alternatives) => {
    if (alternatives.length !== 1 || isRestricted(matcher)) return form.setList(matcher, "any", alternatives);
    Object.assign(matcher, alternatives[0]);
    form.setField(matcher, "any", alternatives[0].any);
  };
  return createMatcherList(form, matcher, "any", { badge: "or", firstBadge, setMatchers });
}

/** `badge` precedes the event types, `actions` follow them, and `rows` come after the conditions. */
function createMatcherEditor(form, matcher, { badge, actions, rows } = {}) {
  const addButton = createIconButton("filter", "Add condition", () => addCondition(form, matcher, addButton));
  const element = html.div(
    { class: "matcher" },
    html.div(
      {},
      badge && html.span({ class: "badge" }, badge),
      createEventPicker(form, matcher),
      addButton,
      createIconButton("any", "Add alternative", () => addAlternative(form, matcher)),
      actions,
    ),
    toList(matcher.where).map((condition, index) => createCondition(form, matcher, condition, index)),
    createAlternatives(form, matcher),
    rows,
  );
  return bindField(element, matcher, undefined, describeEvents(matcher));
}

/** Edits the matcher `query[name]`, in which an absent matcher accepts any event. */
export function createMatcherField(form, query, name) {
  return createMatcherEditor(form, (query[name] ??= {}));
}

/** Edits the matcher `query[name]`, which can be absent. */
export function createOptionalMatcher(form, query, name, addLabel) {
  if (!query[name])
    return createButton(addLabel, () => form.setField(query, name, {}), { icon: "add", variant: "quiet" });
  const actions = createIconButton("remove", "Remove", () => form.setField(query, name, undefined));
  return createMatcherEditor(form, query[name], { actions });
}

/**
 * Edits the list of matchers `query[name]`. `createRows(matcher)` returns further controls for each, and `badge` marks
 * those of an unordered list, the first with `firstBadge`. `setMatchers(matchers)` applies a move or a removal.
 */
export function createMatcherList(form, query, name, options) {
  const {
    minLength = 0,
    isOrdered = false,
    badge,
    firstBadge = badge,
    createRows,
    setMatchers = (items) => form.setList(query, name, items),
  } = options;
  const matchers = query[name] ?? [];
  return matchers.map((matcher, index) => {
    const others = matchers.toSpliced(index, 1);
    const moveUp = () => setMatchers(others.toSpliced(index - 1, 0, matcher));
    const actions = [
      isOrdered && createIconButton("up", "Move up", index > 0 && moveUp),
      matchers.length > minLength && createIconButton("remove", "Remove", () => setMatchers(others)),
    ];
    return createMatcherEditor(form, matcher, {
      badge: isOrdered ? String(index + 1) : index === 0 ? firstBadge : badge,
      actions,
      rows: createRows?.(matcher),
    });
  });
}
