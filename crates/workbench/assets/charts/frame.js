// What all charts share: colours, sizing, the value axis, labels, the legend and the tooltip.

import { html, setChildren, svg } from "../lib/dom.js";

/** The most series in a chart; `--series-N` defines their colours. */
export const MAX_SERIES = 8;
const AVERAGE_CHARACTER_WIDTH = 6.6;

export function getColor(index) {
  return `var(--series-${index % MAX_SERIES})`;
}

/**
 * Calls `draw(width)` for the content of an SVG image, whenever the available width changes. An image that does not fit
 * starts scrolled to its right edge if `startsAtRight`.
 */
export function createChart({ label, height, minWidth = 0, startsAtRight = false }, draw) {
  const container = html.div({ class: "chart", style: { "min-height": `${height}px` } });
  let drawnWidth = 0;
  new ResizeObserver(() => {
    const width = Math.max(container.clientWidth, minWidth);
    if (!container.isConnected || width === drawnWidth) return;
    drawnWidth = width;
    setChildren(container, svg.svg({ width, height, role: "group", "aria-label": label }, draw(width)));
    if (startsAtRight) container.scrollLeft = width;
  }).observe(container);
  return container;
}

/** Returns the gridlines for `values` within the rectangle `plot`, and the function from a value to its y. */
export function createValueAxis(values, plot, formatTick) {
  const min = values.reduce((bound, value) => Math.min(bound, value), 0);
  const max = values.reduce((bound, value) => Math.max(bound, value), 0) || Number(min === 0);
  const magnitude = 10 ** Math.floor(Math.log10((max - min) / 4));
  const step = [1, 2, 2.5, 5, 10].map((factor) => factor * magnitude).find((size) => size * 5 > max - min);
  const [first, last] = [Math.floor(min / step), Math.ceil(max / step)];
  const getY = (value) => plot.bottom - ((value / step - first) / (last - first)) * (plot.bottom - plot.top);
  const ticks = Array.from({ length: last - first + 1 }, (_, index) => (first + index) * step);
  const gridlines = ticks.map((tick) => [
    svg.line({
      class: tick === 0 ? "baseline" : "gridline",
      x1: plot.left,
      x2: plot.right,
      y1: getY(tick),
      y2: getY(tick),
    }),
    svg.text({ class: "tick", x: plot.left - 10, y: getY(tick) + 4, "text-anchor": "end" }, formatTick(tick)),
  ]);
  return { gridlines, getY };
}

export function formatPercentageTick(ratio) {
  return `${Number((ratio * 100).toPrecision(3))}%`;
}

function countCommonCharacters(characters, otherText) {
  const otherCharacters = [...otherText];
  const index = characters.findIndex((character, index) => character !== otherCharacters[index]);
  return index >= 0 ? index : characters.length;
}

function countFittingCharacters(width) {
  return Math.max(3, Math.floor(width / AVERAGE_CHARACTER_WIDTH));
}

/**
 * Breaks `text` into lines of about `maxWidth` pixels, if possible after a separator that divides no number from its
 * unit. The last of `maxLineCount` has the rest.
 */
export function wrapText(text, maxWidth, maxLineCount) {
  const maxLength = countFittingCharacters(maxWidth);
  const linePattern = new RegExp(`.{1,${maxLength}}$|.{1,${maxLength - 1}}(?:[_/-]|(?<!\\d) )|.{${maxLength}}`, "gsu");
  const lines = text.match(linePattern) ?? [];
  return lines.length > maxLineCount
    ? [...lines.slice(0, maxLineCount - 1), lines.slice(maxLineCount - 1).join("")]
    : lines;
}

/** Text that is cut to about `maxWidth` pixels, with all of it in a title. It keeps what tells it from `allTexts`. */
export function createLabel(attributes, text, maxWidth, allTexts = []) {
  const [characters, maxLength] = [[...text], countFittingCharacters(maxWidth)];
  if (characters.length <= maxLength) return svg.text(attributes, text);
  const commonLength = Math.max(
    0,
    ...allTexts.filter((other) => other !== text).map((other) => countCommonCharacters(characters, other)),
  );
  const latestStart = characters.length - maxLength + 1;
  const start =
    commonLength < maxLength - 1 ? 0 : Math.min(commonLength - Math.floor((maxLength - 2) / 2), latestStart);
  const end = start === latestStart ? characters.length : start + maxLength - (start > 0 ? 2 : 1);
  const shownText = [start > 0 ? "…" : "", ...characters.slice(start, end), end < characters.length ? "…" : ""].join(
    "",
  );
  return svg.text(attributes, shownText, svg.title({}, text));
}

export function createSwatch(color) {
  return html.i({ class: "swatch", style: { background: color } });
}

export function createLegend(series) {
  const createEntry = ({ name }, index) =>
    html.span({ title: name }, createSwatch(getColor(index)), html.span({}, name));
  return series.length > 1 && html.div({ class: "legend" }, series.map(createEntry));
}

const tooltip = html.div({ class: "tooltip", role: "tooltip" });

export function hideTooltip() {
  tooltip.remove();
}

/** Shows `title` and `lines`, which are `[label, value, color]`, beside the pointer of `event`. */
export function showTooltip(event, { title, lines, hint }) {
  const createLine = ([label, value, color]) =>
    html.div({}, color && createSwatch(color), html.span({}, label), html.b({}, value));
  setChildren(tooltip, html.strong({}, title), lines.map(createLine), hint && html.small({}, hint));
  document.body.append(tooltip);
  const fitsRight = event.clientX + tooltip.offsetWidth + 24 < innerWidth;
  tooltip.style.left = `${event.clientX + (fitsRight ? 14 : -14 - tooltip.offsetWidth)}px`;
  tooltip.style.top = `${Math.min(event.clientY + 14, innerHeight - tooltip.offsetHeight - 8)}px`;
}

/** Returns the attributes of a shape that has a tooltip and, if `onSelect` is given, acts as a button. */
export function describeMark({ title, lines, onSelect }) {
  const hint = onSelect && "Click to see sample users";
  const handleKey = (event) => {
    if (event.key !== "Enter" && event.key !== " ") return;
    // The key would otherwise also press the button that receives the focus.
    event.preventDefault();
    onSelect();
  };
  return {
    "aria-label": `${title}: ${lines.map(([label, value]) => `${label} ${value}`).join(", ")}`,
    role: onSelect ? "button" : "img",
    tabindex: onSelect && 0,
    onpointermove: (event) => showTooltip(event, { title, lines, hint }),
    onpointerleave: hideTooltip,
    onclick: onSelect,
    onkeydown: onSelect && handleKey,
  };
}
