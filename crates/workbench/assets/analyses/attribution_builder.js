// The controls of an attribution query.

import { createCollapsibleSection, createRow, createSection } from "../controls/form.js";
import { createMatcherField, createMatcherList } from "../controls/matcher.js";
import {
  NUMERIC_TYPES,
  createBreakdownChips,
  createBreakdownSection,
  createIntervalRow,
} from "../controls/sections.js";
import { html } from "../lib/dom.js";
import { formatIdentifier, toList } from "../lib/format.js";

const MODELS = ["first_touch", "last_touch", "linear", "time_decay", "position_based", "shapley", "markov"];
const MODEL_PARAMETERS = { time_decay: "half_life", position_based: "position_weights" };

export function listModels(query) {
  return toList(query.models ?? "last_touch");
}

function createModelSection(form, query) {
  const models = listModels(query);
  const createToggle = (model) => {
    const onclick = () => {
      // The control of a model's parameter goes with the model.
      if (model in MODEL_PARAMETERS) form.toggleField(query, MODEL_PARAMETERS[model], !models.includes(model));
      form.setList(
        query,
        "models",
        MODELS.filter((other) => models.includes(other) !== (other === model)),
      );
    };
    return html.button(
      { type: "button", class: "toggle", "aria-pressed": String(models.includes(model)), onclick },
      formatIdentifier(model),
    );
  };
  const createWeightInput = (name) =>
    form.createNumberInput(`Weight of the ${name} touch`, (query.position_weights ??= {}), name, "0.4");
  const hasParameter = (model) => models.includes(model) || query[MODEL_PARAMETERS[model]] != null;
  return createSection(
    "Models",
    "models",
    html.div({ class: "chips" }, MODELS.map(createToggle)),
    hasParameter("time_decay") && form.createDurationRow("Half-life", query, "half_life", "7d"),
    hasParameter("position_based") &&
      createRow("First, last weight", "position_weights", ["first", "last"].map(createWeightInput)),
  );
}

export function createBuilder(form, query) {
  const setValue = (property) => {
    // The default ranking depends on whether there is a value.
    if (!property || !query.value) delete query.rank_by;
    form.setField(query, "value", property);
  };
  const createRows = (touch) => [
    form.createDurationRow("Lookback", touch, "lookback", "30d"),
    (query.touches.length > 1 || touch.priority != null) && form.createNumberRow("Priority", touch, "priority", "0"),
  ];
  return [
    createSection(
      "Conversion",
      "conversion",
      createMatcherField(form, query, "conversion"),
      createRow("Value", "value", form.createPropertyPicker(query.value, { types: NUMERIC_TYPES }, setValue)),
    ),
    createSection(
      "Touches",
      "touches",
      createMatcherList(form, query, "touches", { minLength: 1, createRows }),
      form.createAddButton("Add touch", query, "touches", () => ({})),
    ),
    createModelSection(form, query),
    createBreakdownSection(form, query, createIntervalRow(form, query)),
    query.conversion_breakdown != null &&
      createSection(
        "Breakdown of conversions",
        "conversion_breakdown",
        createBreakdownChips(form, query, "conversion_breakdown", "Add property of the conversion"),
      ),
    createCollapsibleSection(
      "Touch rules",
      Boolean(query.match_property || query.reset_on_conversion),
      form.createPropertyRow("Same value of", query, "match_property"),
      form.createCheckboxRow("A conversion uses up earlier touches", query, "reset_on_conversion"),
    ),
  ];
}
