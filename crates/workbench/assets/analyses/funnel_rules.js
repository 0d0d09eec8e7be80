// Keeps the rules of a funnel, which name steps by number, attached to their steps.

import { createWarning } from "../controls/status.js";
import { runQueryAt } from "../lib/api.js";
import { describeMatcher, toList } from "../lib/format.js";

function listHeldSteps({ hold_constant: hold, steps }) {
  return hold ? (hold.steps ?? steps.map((_, index) => index + 1)) : [];
}

/**
 * Replaces the steps of `query` by `steps`, which holds the same objects in any order, less or plus some. Returns the
 * names of the rules that it removed because their steps are gone or at positions that the query does not allow.
 */
export function replaceSteps(query, steps) {
  const renumber = (number) => steps.indexOf(query.steps[number - 1]) + 1;
  const removedRules = [];
  const removeRule = (object, name, description) => {
    delete object[name];
    removedRules.push(description);
  };

  const heldSteps = listHeldSteps(query)
    .map(renumber)
    .filter(Boolean)
    .sort((left, right) => left - right);
  // One step that remains of several has nothing to share its value with.
  const hasEnoughSteps = heldSteps.length >= Math.min(listHeldSteps(query).length, 2);
  const isConsecutive = heldSteps.at(-1) - heldSteps[0] === heldSteps.length - 1;
  if (hasEnoughSteps && isConsecutive) query.hold_constant.steps = heldSteps;
  else if (query.hold_constant) removeRule(query, "hold_constant", `the same value of ${query.hold_constant.property}`);

  const exclusions = toList(query.exclude).filter((exclusion) => {
    exclusion.after_step = renumber(exclusion.after_step);
    const hasNextStep = exclusion.after_step > 0 && exclusion.after_step < steps.length;
    if (!hasNextStep) removedRules.push(`the exclusion of ${describeMatcher(exclusion)}`);
    return hasNextStep;
  });
  if (exclusions.length > 0) query.exclude = exclusions;
  else delete query.exclude;

  // A later step would leave out the users who do not reach it, so a breakdown at step 1 stays there.
  if (query.breakdown_step > 1) {
    query.breakdown_step = renumber(query.breakdown_step);
    if (query.breakdown_step === 0) removeRule(query, "breakdown_step", "the step of the breakdown");
    if (query.breakdown_step === 1) delete query.breakdown_step;
  }
  if (steps[0].within) removeRule(steps[0], "within", `the time limit of ${describeMatcher(steps[0])}`);
  query.steps = steps;
  return removedRules;
}

/** Resolves to a warning for each held step whose matches never have a value, unless the answer already says why. */
export async function loadWarnings({ dataset, query, response, rows, signal }) {
  if (response.warnings.some((warning) => warning.startsWith("no event "))) return [];
  const checkStep = async (number) => {
    const [{ event, where, any }, { property }] = [query.steps[number - 1], query.hold_constant];
    const events = { event, any, where: [...toList(where), { property, op: "is_not_null" }] };
    const count = await runQueryAt(
      dataset,
      { type: "count", events, computed: query.computed },
      response.snapshot,
      signal,
    );
    const message = `No event of step ${number} has ${property}, so “Same value of” lets nobody reach that step.`;
    return count.rows[0].events === 0 && createWarning(message);
  };
  const isUnreached = (number) => rows.every((row) => row.users[number - 1] === 0);
  // A failed check only withholds its warning.
  return Promise.all(
    listHeldSteps(query)
      .filter(isUnreached)
      .map((number) => checkStep(number).catch(() => null)),
  );
}
