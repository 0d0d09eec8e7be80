// Controls that edit the fields of a query in place. Each takes the object that holds the field, and the field's name.

import { splitDuration, splitTypedDuration } from "../lib/dates.js";
import { html } from "../lib/dom.js";
import { parseNumber } from "../lib/json.js";
import { addComputedProperties, getCurrentName } from "../lib/properties.js";
import { bindField } from "./fields.js";
import { createPickerButton } from "./picker.js";
import { createButton, createSelect } from "./widgets.js";

const DURATION_UNITS = { s: "seconds", m: "minutes", h: "hours", d: "days" };

export function createSection(title, fieldName, ...content) {
  return html.section({ class: "form-section", "data-field": fieldName }, html.h2({}, title), content);
}

/** Sections that the user has expanded stay so when the form is rebuilt. */
const expandedTitles = new Set();

/** A section that is collapsed unless `isUsed`. */
export function createCollapsibleSection(title, isUsed, ...content) {
  const ontoggle = (event) => (event.target.open ? expandedTitles.add(title) : expandedTitles.delete(title));
  const attributes = { class: "form-section", open: isUsed || expandedTitles.has(title), ontoggle };
  return html.details(attributes, html.summary({}, html.h2({}, title)), content);
}

/** `fieldName` is the field of the query itself that the row edits, if any. */
export function createRow(label, fieldName, ...controls) {
  return html.div({ class: "form-row", "data-field": fieldName }, html.span({}, label), html.div({}, controls));
}

function createFieldRow(label, object, name, ...controls) {
  return bindField(createRow(label, null, controls), object, name, label);
}

export class Form {
  /** By field name, the value that was removed when its option was turned off. Turning it on restores the value. */
  #removedValues = new Map();

  /** `onChange(needsRebuild)` follows every edit. Typing needs no rebuild, which would swallow the next click. */
  constructor(dataset, onChange, getComputed = () => []) {
    Object.assign(this, { baseDataset: dataset, onChange, getComputed });
  }

  /** The dataset, with the computed properties that `getComputed()` returns. */
  get dataset() {
    return addComputedProperties(this.baseDataset, this.getComputed());
  }

  /** Forgets the values of the previous query. */
  reset() {
    this.#removedValues.clear();
  }

  /** Removes the field `name`, which belongs to an option, or with `isEnabled` restores it. The caller reports the edit. */
  toggleField(object, name, isEnabled) {
    if (!isEnabled) {
      this.#removedValues.set(name, object[name]);
      delete object[name];
    } else if (this.#removedValues.get(name) !== undefined) object[name] ??= this.#removedValues.get(name);
  }

  /** Sets a field, or removes it if `value` is undefined. */
  setField(object, name, value, needsRebuild = true) {
    if (value === undefined) delete object[name];
    else object[name] = value;
    this.onChange(needsRebuild);
  }

  /** Sets a field to `items`, or removes it if there are none. */
  setList(object, name, items) {
    this.setField(object, name, items.length > 0 ? items : undefined);
  }

  createAddButton(label, object, name, createItem) {
    const addItem = () => this.setList(object, name, [...(object[name] ?? []), createItem()]);
    return createButton(label, addItem, { icon: "add", variant: "quiet" });
  }

  /** The first of `options`, which are `[value, label]` pairs, is the field's default. */
  createSelectRow(label, object, name, options) {
    const onChange = (value) => this.setField(object, name, value === options[0][0] ? undefined : value);
    return createFieldRow(label, object, name, createSelect(label, options, object[name] ?? options[0][0], onChange));
  }

  createCheckboxRow(label, object, name, defaultValue = false) {
    const onchange = ({ target }) => {
      if (Array.isArray(object[name])) this.#removedValues.set(name, object[name]);
      const value = target.checked && (this.#removedValues.get(name) ?? true);
      this.setField(object, name, value === defaultValue ? undefined : value);
    };
    const checkbox = html.input({ type: "checkbox", checked: Boolean(object[name] ?? defaultValue), onchange });
    return bindField(html.label({ class: "form-checkbox" }, checkbox, label), object, name, label);
  }

  /** Text that is not a number is sent as it is, so that the server's error names it. */
  createNumberInput(label, object, name, placeholder) {
    const onchange = ({ target }) =>
      this.setField(object, name, target.value.trim() ? (parseNumber(target.value) ?? target.value) : undefined, false);
    const attributes = { class: "number-input", inputmode: "decimal", "aria-label": label, placeholder };
    return bindField(html.input({ ...attributes, value: object[name], onchange }), object, name, label);
  }

  createNumberRow(label, object, name, placeholder) {
    return createRow(label, null, this.createNumberInput(label, object, name, placeholder));
  }

  /** `parse` turns the text into the field's value. */
  createTextRow(label, object, name, { placeholder, parse = (text) => text || undefined } = {}) {
    const formatText = () => (Array.isArray(object[name]) ? object[name].join(", ") : (object[name] ?? ""));
    const onchange = ({ target }) => {
      this.setField(object, name, parse(target.value), false);
      target.value = formatText();
    };
    const input = html.input({ "aria-label": label, placeholder, value: formatText(), onchange });
    return createFieldRow(label, object, name, input);
  }

  /** Without `defaultDuration`, an empty field means no limit. */
  createDurationRow(label, object, name, defaultDuration) {
    const [defaultAmount, defaultUnit] = splitDuration(defaultDuration ?? "h");
    let [amount, unit] = object[name] == null ? ["", defaultUnit] : splitDuration(object[name]);
    const setDuration = (newAmount, newUnit) => {
      [amount, unit] = [newAmount, newUnit];
      // The space keeps the end of an invalid amount from becoming part of the unit.
      const text = (amount || defaultAmount) + (/\D$/.test(amount) ? " " : "") + unit;
      this.setField(object, name, text === unit || text === defaultDuration ? undefined : text, false);
    };
    const readInput = () => {
      const [typedAmount, typedUnit] = splitTypedDuration(input.value.trim().toLowerCase());
      setDuration(String(parseNumber(typedAmount) ?? typedAmount), typedUnit || unit);
      input.value = amount;
      if (typedUnit) select.replaceWith((select = createUnitSelect()));
    };
    const createUnitSelect = () =>
      createSelect(`${label} unit`, Object.entries(DURATION_UNITS), unit, (name) => setDuration(amount, name));
    const input = html.input({
      class: "number-input",
      inputmode: "numeric",
      "aria-label": label,
      placeholder: defaultAmount || "any",
      value: amount,
      onchange: readInput,
    });
    let select = createUnitSelect();
    return createFieldRow(label, object, name, input, select);
  }

  /** Returns picker choices for the properties that have one of `types`, or for all and `event_type`. */
  listProperties(types) {
    const properties = [...Object.entries(this.dataset.properties), ["event_type", "string"]];
    const accepted = properties.filter(([, type]) => types?.includes(type) ?? true);
    return accepted.map(([name, type]) => ({ value: name, label: name, detail: type }));
  }

  /** `onPick` receives the name of a property, or undefined for `emptyLabel`. */
  createPropertyPicker(property, { emptyLabel = "None", types }, onPick) {
    const listChoices = () => [{ label: emptyLabel }, ...this.listProperties(types)];
    const isSelected = (value) => value === getCurrentName(this.dataset, property);
    const options = { label: "Search properties", listChoices, onPick, isSelected };
    return createPickerButton(property ?? emptyLabel, options);
  }

  createPropertyRow(label, object, name, options = {}) {
    const onPick = (property) => this.setField(object, name, property);
    return createFieldRow(label, object, name, this.createPropertyPicker(object[name], options, onPick));
  }
}
