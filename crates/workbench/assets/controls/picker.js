// A searchable list of choices in a popover.

import { appendOverlay, html, setChildren } from "../lib/dom.js";
import { createIcon } from "./icons.js";

const SEARCH_DELAY_MILLISECONDS = 120;
const MARGIN = 8;

function normalizeText(text) {
  return text.toLowerCase().replaceAll("_", " ");
}

function positionPopover(popover, anchor) {
  const { maxHeight, width } = getComputedStyle(popover);
  const fitsBelow = anchor.bottom + parseFloat(maxHeight) + MARGIN < innerHeight || anchor.top < innerHeight / 2;
  popover.style.left = `${Math.max(MARGIN, Math.min(anchor.left, innerWidth - parseFloat(width) - MARGIN))}px`;
  if (fitsBelow) popover.style.top = `${anchor.bottom + 4}px`;
  else popover.style.bottom = `${innerHeight - anchor.top + 4}px`;
}

/**
 * Opens a picker beside the element `anchor`.
 *
 * - `listChoices(searchText)` resolves to `{value, label, detail}` objects; those that lack the text are hidden.
 * - `parseCustom(searchText)`, if given, returns the value that typed text stands for, or undefined.
 * - `onPick(value)` receives the choice. `isSelected(value)` marks choices.
 * - With `onToggle(value)`, each choice also has a checkbox, which calls it and keeps the picker open.
 * - Enter picks what was typed, or else the only choice that starts with it. With `isExact`, it completes nothing.
 *   Until something is typed or reached with the arrow keys, it only closes the picker.
 */
export function openPicker(anchor, options) {
  const { label, listChoices, parseCustom, onPick, onToggle, isExact, isSelected = () => false } = options;
  let [choices, activeIndex, searchTimer, pendingSearch] = [[], -1, 0, null];
  const input = html.input({ type: "search", placeholder: label, "aria-label": label, autocomplete: "off" });
  const list = html.div({ class: "choices", role: "listbox" }, html.p({}, "Loading…"));
  const popover = html.div({ class: "picker", popover: "auto" }, input, list);

  function pickChoice(choice) {
    popover.hidePopover();
    onPick(choice.value);
  }

  function createChoice(choice, index) {
    const toggleChoice = (event) => {
      event.stopPropagation();
      onToggle(choice.value);
      renderChoices();
      input.focus();
    };
    const mark =
      onToggle && choice.value !== undefined
        ? html.input({ type: "checkbox", checked: isSelected(choice.value), onclick: toggleChoice })
        : html.span({ class: "mark" }, isSelected(choice.value) && createIcon("check"));
    return html.div(
      { role: "option", "aria-selected": String(index === activeIndex), onclick: () => pickChoice(choice) },
      mark,
      html.span({ class: "label", title: choice.label }, choice.label),
      html.small({}, choice.detail),
    );
  }

  function renderChoices(errorMessage) {
    const message = errorMessage ?? (choices.length === 0 && "No match.");
    setChildren(list, choices.map(createChoice), message && html.p({}, message));
  }

  async function searchChoices() {
    const text = input.value;
    let [listed, errorMessage] = [[], undefined];
    try {
      listed = await listChoices(text);
    } catch (error) {
      errorMessage = `No suggestions: ${error.message}`;
    }
    if (text !== input.value) return;
    const matches = listed.filter((choice) => normalizeText(choice.label).includes(normalizeText(text)));
    choices = matches.toSorted((left, right) => (right.label === text) - (left.label === text));
    const value = text === "" || choices[0]?.label === text ? undefined : parseCustom?.(text);
    if (value !== undefined) choices.unshift({ value, label: text, detail: "as typed" });
    const completions = matches.filter((choice) => normalizeText(choice.label).startsWith(normalizeText(text)));
    if (text === "") activeIndex = -1;
    else if (!isExact && completions.length === 1) activeIndex = choices.indexOf(completions[0]);
    else activeIndex = choices[0]?.label === text ? 0 : -1;
    pendingSearch = null;
    renderChoices(errorMessage);
  }

  async function handleKey(event) {
    const step = { ArrowDown: 1, ArrowUp: -1 }[event.key];
    if (!step && event.key !== "Enter") return;
    event.preventDefault();
    await pendingSearch;
    if (!step && activeIndex < 0 && input.value === "") return popover.hidePopover();
    if (choices.length === 0) return;
    if (!step && activeIndex < 0) {
      renderChoices(`“${input.value}” is not a choice. Select one from the list.`);
      return list.lastChild.scrollIntoView({ block: "nearest" });
    }
    if (!step) return pickChoice(choices[activeIndex]);
    activeIndex = (Math.max(activeIndex + step, -1) + choices.length) % choices.length;
    renderChoices();
    list.children[activeIndex].scrollIntoView({ block: "nearest" });
  }

  input.addEventListener("keydown", handleKey);
  input.addEventListener("input", () => {
    clearTimeout(searchTimer);
    pendingSearch = new Promise((resolve) => {
      searchTimer = setTimeout(() => resolve(searchChoices()), SEARCH_DELAY_MILLISECONDS);
    });
  });
  popover.addEventListener("toggle", (event) => event.newState === "closed" && popover.remove());
  appendOverlay(popover);
  popover.showPopover();
  positionPopover(popover, anchor.getBoundingClientRect());
  input.focus();
  pendingSearch = searchChoices();
}

/** A button that shows `text` and opens a picker with `options`. */
export function createPickerButton(text, options, variant) {
  const onclick = (event) => openPicker(event.currentTarget, options);
  const attributes = { type: "button", class: ["picker-button", variant], title: text, "aria-haspopup": "listbox" };
  return html.button({ ...attributes, onclick }, text);
}
