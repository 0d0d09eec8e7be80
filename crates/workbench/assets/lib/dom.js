// Element factories. Strings among the children become text nodes, so no value is ever parsed as markup.

function createFactories(namespace) {
  const createElement = (tag, attributes = {}, ...children) => {
    const element = document.createElementNS(namespace, tag);
    setChildren(element, children);
    Object.entries(attributes).forEach(([name, value]) => setAttribute(element, name, value));
    return element;
  };
  return new Proxy({}, { get: (_, tag) => createElement.bind(null, tag) });
}

function setAttribute(element, name, value) {
  if (value == null || value === false) return;
  if (name.startsWith("on")) {
    element.addEventListener(name.slice(2), value);
  } else if (name === "style") {
    // The security policy forbids the style attribute, but not the style object.
    Object.entries(value).forEach(([property, text]) => element.style.setProperty(property, text));
  } else if (name === "class") {
    element.setAttribute(name, [value].flat().filter(Boolean).join(" "));
  } else {
    element.setAttribute(name, value === true ? "" : value);
  }
}

/** `html.div(attributes, ...children)` creates an element. `class` may be a list, and `onclick` is a listener. */
export const html = createFactories("http://www.w3.org/1999/xhtml");
export const svg = createFactories("http://www.w3.org/2000/svg");

/** Replaces the children of `element`. Lists are flattened; null, undefined and false are skipped. */
export function setChildren(element, ...children) {
  element.replaceChildren(...children.flat(Infinity).filter((child) => child != null && child !== false));
}

/** Like `setChildren`, for content of the same shape: it keeps the focus and the positions of scrolled tables. */
export function updateChildren(element, ...children) {
  const listControls = () => [...element.querySelectorAll("a, button, input, select, summary")];
  const listScrollers = () => [...element.querySelectorAll(".scroller")];
  const focusIndex = listControls().indexOf(document.activeElement);
  const positions = listScrollers().map(({ scrollLeft, scrollTop }) => [scrollLeft, scrollTop]);
  setChildren(element, children);
  listControls()[focusIndex]?.focus({ preventScroll: true });
  listScrollers().forEach((scroller, index) => scroller.scrollTo(...(positions[index] ?? [])));
}

/** Appends `element` to the body, or to the open dialog, outside which nothing receives input. */
export function appendOverlay(element) {
  (document.querySelector("dialog[open]") ?? document.body).append(element);
}

let isMouseDown = false;
addEventListener("mousedown", () => (isMouseDown = true), { capture: true });
addEventListener("mouseup", () => (isMouseDown = false), { capture: true });

/**
 * Runs `action` now, or after the click in progress. An input fires `change` when a mouse button is pressed elsewhere, and
 * the browser drops that click if its target is replaced before the release.
 */
export function runAfterClick(action) {
  if (isMouseDown) addEventListener("mouseup", () => setTimeout(action), { once: true, capture: true });
  else action();
}
