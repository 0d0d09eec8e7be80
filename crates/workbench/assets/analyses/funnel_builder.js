// The controls of a funnel query.

import { createCollapsibleSection, createRow, createSection } from "../controls/form.js";
import { createMatcherList } from "../controls/matcher.js";
import { createBreakdownSection, createIntervalRow } from "../controls/sections.js";
import { createButton, createSelect, showToast } from "../controls/widgets.js";
import { toList } from "../lib/format.js";
import { replaceSteps } from "./funnel_rules.js";

const ORDER_OPTIONS = [
  ["sequential", "In this order"],
  ["adjacent", "With nothing between"],
  ["any", "In any order"],
];
const ATTEMPT_OPTIONS = [
  ["all", "Best of all"],
  ["first", "First only"],
];

function listStepOptions(stepCount) {
  return Array.from({ length: stepCount }, (_, index) => [index + 1, `Step ${index + 1}`]);
}

function createHoldRows(form, query) {
  const { hold_constant: hold, steps } = query;
  const setProperty = (property) => form.setField(query, "hold_constant", property && { ...hold, property });
  const [first, last] = [hold?.steps?.[0] ?? 1, hold?.steps?.at(-1) ?? steps.length];
  const setSteps = (from, to) =>
    form.setField(
      hold,
      "steps",
      Array.from({ length: Math.abs(to - from) + 1 }, (_, index) => Math.min(from, to) + index),
    );
  return [
    createRow("Same value of", "hold_constant", form.createPropertyPicker(hold?.property, {}, setProperty)),
    hold &&
      createRow(
        "In",
        "hold_constant",
        createSelect("First held step", listStepOptions(steps.length), first, (step) => setSteps(step, last)),
        "to",
        createSelect("Last held step", listStepOptions(steps.length), last, (step) => setSteps(first, step)),
      ),
  ];
}

function createExclusions(form, query) {
  const createRows = (exclusion) => {
    const setStep = (step) => form.setField(exclusion, "after_step", step);
    return createRow(
      "Right after",
      null,
      createSelect("After step", listStepOptions(query.steps.length - 1), exclusion.after_step, setStep),
    );
  };
  return [
    createMatcherList(form, query, "exclude", { badge: "Exclude", createRows }),
    form.createAddButton("Exclude an event", query, "exclude", () => ({ after_step: 1 })),
  ];
}

export function createBuilder(form, query) {
  const setSteps = (steps) => {
    const removedRules = replaceSteps(query, steps);
    if (removedRules.length > 0) showToast(`Also removed ${removedRules.join(" and ")}`);
    form.onChange(true);
  };
  const limitRows = query.steps.map(
    (step, index) => (index > 0 || step.within) && form.createDurationRow(`Step ${index + 1} within`, step, "within"),
  );
  const hasOptions =
    ["order", "attempts", "hold_constant", "exclude"].some((name) => query[name]) ||
    query.steps.some((step) => step.within);
  return [
    createSection(
      "Steps",
      "steps",
      createMatcherList(form, query, "steps", { minLength: 2, isOrdered: true, setMatchers: setSteps }),
      createButton("Add step", () => setSteps([...query.steps, {}]), { icon: "add", variant: "quiet" }),
      form.createDurationRow("Window", query, "window", "30d"),
      createIntervalRow(form, query),
      form.createCheckboxRow("Measure the time to convert", query, "time_to_convert"),
    ),
    createCollapsibleSection(
      "Step rules",
      hasOptions,
      form.createSelectRow("Order", query, "order", ORDER_OPTIONS),
      form.createSelectRow("Attempts", query, "attempts", ATTEMPT_OPTIONS),
      limitRows,
      createHoldRows(form, query),
      createExclusions(form, query),
    ),
    createBreakdownSection(
      form,
      query,
      toList(query.breakdown).length > 0 &&
        form.createSelectRow("Read at", query, "breakdown_step", listStepOptions(query.steps.length)),
    ),
  ];
}
