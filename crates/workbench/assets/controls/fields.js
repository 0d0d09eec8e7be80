// Finds the control that an error of the server is about.

export const EMPTY_RANGE_MESSAGE = "The date range ends before it starts.";

/** For each control: the object that it edits, the name of the field if it edits only one, and its label. */
const bindings = new WeakMap();

/** Records what `element` edits, and returns it. */
export function bindField(element, object, name, label) {
  bindings.set(element, { object, name, label });
  element.dataset.field = name ?? "";
  return element;
}

/** Returns the control in `container` that edits the field of `query` at `keys`, or else the nearest that holds it. */
function findControl(container, query, keys) {
  if (keys.length === 0) return undefined;
  const object = keys.slice(0, -1).reduce((value, key) => value?.[key], query);
  const editsField = (control) => {
    const binding = bindings.get(control) ?? { object: query, name: control.dataset.field };
    return binding.name
      ? binding.object === object && binding.name === keys.at(-1)
      : binding.object === object?.[keys.at(-1)];
  };
  const controls = [...container.querySelectorAll("[data-field]")];
  return controls.findLast(editsField) ?? findControl(container, query, keys.slice(0, -1));
}

/**
 * Highlights the control of the field that an error `message` starts with, such as `steps[1].within`, and no other.
 * Returns the message with the control's label in place of that path.
 */
export function markInvalidField(container, query, message = "") {
  container.querySelectorAll(".invalid").forEach((control) => control.classList.remove("invalid"));
  const [path = ""] = /^[\w.[\]]+(?=: )/.exec(message) ?? [];
  const control = findControl(container, query, path.match(/\w+/g) ?? []);
  if (!control) return message;
  control.classList.add("invalid");
  control.closest("details")?.setAttribute("open", "");
  // The server quotes the bounds as instants, and `to` as the day after the one that was typed.
  const problem = /^: \S+ is after to, /.test(message.slice(path.length))
    ? `: ${EMPTY_RANGE_MESSAGE}`
    : message.slice(path.length);
  return (bindings.get(control)?.label ?? control.firstChild.textContent) + problem;
}
