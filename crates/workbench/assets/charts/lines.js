// A line chart over evenly spaced positions.

import { svg } from "../lib/dom.js";
import { createChart, createLegend, createValueAxis, getColor, hideTooltip, showTooltip } from "./frame.js";

const HEIGHT = 260;
const MIN_TICK_SPACING = 72;
const TICK_SPACING_PER_CHARACTER = 9;
const MAX_MARKED_POINTS = 45;

/** Returns a path through `points`, with a gap at each null. */
function tracePoints(points) {
  return points.map((point, index) => (point ? `${points[index - 1] ? "L" : "M"}${point}` : "")).join("");
}

/** A segment is dashed if either of its ends has a caveat. */
function drawSeries(points, color, caveats) {
  const isMarked = (index) => points.length <= MAX_MARKED_POINTS || !(points[index - 1] || points[index + 1]);
  const traceSegment = (point, index) =>
    point && points[index - 1] && (caveats[index] || caveats[index - 1]) ? `M${points[index - 1]}L${point}` : "";
  return svg.g(
    { style: { color } },
    svg.path({ class: "line", d: tracePoints(points.map((point, index) => (caveats[index] ? null : point))) }),
    svg.path({ class: "line incomplete", d: points.map(traceSegment).join("") }),
    points.map(
      (point, index) =>
        point &&
        isMarked(index) &&
        svg.circle({ class: ["point", caveats[index] && "incomplete"], cx: point[0], cy: point[1], r: 2.5 }),
    ),
  );
}

/** Returns a transparent layer that follows the pointer with a rule and a tooltip. */
function drawPointerLayer({ labels, series, formatValue, caveats }, plot, getX, getY) {
  const rule = svg.line({ class: "rule", y1: plot.top, y2: plot.bottom });
  const findPoint = ({ offsetX, offsetY }) => {
    const index = Math.min(
      Math.floor(((offsetX - plot.left) / (plot.right - plot.left)) * labels.length),
      labels.length - 1,
    );
    const getDistance = ({ values }) => (values[index] == null ? Infinity : Math.abs(getY(values[index]) - offsetY));
    return {
      index: Math.max(index, 0),
      nearest: series.toSorted((left, right) => getDistance(left) - getDistance(right))[0],
    };
  };
  const onpointermove = (event) => {
    const { index, nearest } = findPoint(event);
    ["x1", "x2"].forEach((name) => rule.setAttribute(name, getX(index)));
    showTooltip(event, {
      title: labels[index] + (caveats[index] ? ` (${caveats[index]})` : ""),
      lines: series.map(({ name, values }, seriesIndex) => [
        name,
        values[index] == null ? "–" : formatValue(values[index]),
        getColor(seriesIndex),
      ]),
      hint: nearest.onSelect && `Click to see sample users of ${nearest.name}`,
    });
  };
  const onclick = (event) => {
    const { index, nearest } = findPoint(event);
    nearest.onSelect?.(index);
  };
  const bounds = { x: plot.left, y: plot.top, width: plot.right - plot.left, height: plot.bottom - plot.top };
  return [svg.rect({ class: "pointer-layer", ...bounds, onpointermove, onpointerleave: hideTooltip, onclick }), rule];
}

/**
 * Each of `series` is `{name, values, onSelect(index)}`, with a number or null for each of `labels`. `caveats` has a
 * text for each position whose values are not final.
 */
export function createLineChart({ label, labels, series, formatValue, formatTick, caveats = [] }) {
  const draw = (width) => {
    const plot = { left: 52, right: width - 8, top: 10, bottom: HEIGHT - 28 };
    const { gridlines, getY } = createValueAxis(series.flatMap(({ values }) => values).map(Number), plot, formatTick);
    const spacing = (plot.right - plot.left) / labels.length;
    const getX = (index) => plot.left + (index + 0.5) * spacing;
    const tickSpacing = Math.max(MIN_TICK_SPACING, (labels.at(-1)?.length ?? 0) * TICK_SPACING_PER_CHARACTER);
    const tickStep = Math.ceil(tickSpacing / spacing);
    const drawTick = (text, index) =>
      index % tickStep === 0 &&
      getX(index) < width - tickSpacing / 3 &&
      svg.text({ class: "tick", x: getX(index), y: HEIGHT - 8, "text-anchor": "middle" }, text);
    const lines = series.map(({ values }, seriesIndex) => {
      const points = values.map((value, index) => (value == null ? null : [getX(index), getY(value)]));
      return drawSeries(points, getColor(seriesIndex), caveats);
    });
    const pointerLayer = drawPointerLayer({ labels, series, formatValue, caveats }, plot, getX, getY);
    return [gridlines, labels.map(drawTick), lines.toReversed(), pointerLayer];
  };
  return [createLegend(series), createChart({ label, height: HEIGHT }, draw)];
}
