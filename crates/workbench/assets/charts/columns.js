// A column chart with one cluster of columns per category.

import { svg } from "../lib/dom.js";
import { findMax } from "../lib/format.js";
import { createChart, createLabel, createLegend, createValueAxis, describeMark, getColor, wrapText } from "./frame.js";

const HEIGHT = 320;
const MAX_COLUMN_WIDTH = 132;
const MIN_COLUMN_WIDTH = 10;
const MIN_CATEGORY_WIDTH = 44;
const LINE_HEIGHT = 14;
const MAX_LINE_COUNT = 9;
const MIN_CAPTION_WIDTH = 40;

function drawColumn(column, color, x, width, getY) {
  const drawSpan = (className, mark, from, to) => {
    if (from === to) return null;
    const height = Math.max(Math.abs(getY(from) - getY(to)), 1.5);
    const y = to > from ? getY(from) - height : getY(from);
    return svg.rect({ class: className, x, width, y, height, rx: Math.min(4, width / 5), ...describeMark(mark) });
  };
  const value = Number(column.value);
  const caption = { class: "caption", x: x + width / 2, y: getY(Math.max(value, 0)) - 7, "text-anchor": "middle" };
  return svg.g(
    { style: { color } },
    column.remainder && drawSpan("column remainder", column.remainder, value, column.remainder.top),
    drawSpan("column", column, 0, value),
    width >= MIN_CAPTION_WIDTH && svg.text(caption, column.caption),
  );
}

/**
 * Each of `categories` is `{name, detail}`. Each of `series` is `{name, columns}`, with a column or null per category.
 * A column has a `value`, a `caption` and the fields of `describeMark`. Its optional `remainder` has those fields too,
 * and is a pale column from the value up to `remainder.top`.
 */
export function createColumnChart({ label, categories, series, formatTick }) {
  const draw = (width) => {
    const [left, right] = [52, width - 8];
    const categoryWidth = (right - left) / categories.length;
    // The labels are bold, and need a gap.
    const labelWidth = categoryWidth * 0.8;
    const wrappedNames = categories.map(({ name }) => wrapText(name, labelWidth, MAX_LINE_COUNT));
    const extraHeight = (findMax(wrappedNames.map((lines) => lines.length)) - 1) * LINE_HEIGHT;
    const plot = { left, right, top: 24, bottom: HEIGHT - extraHeight - (categories[0].detail ? 48 : 30) };
    const values = series.flatMap(({ columns }) => columns.map((column) => Number(column?.value ?? 0)));
    const { gridlines, getY } = createValueAxis(values, plot, formatTick);
    const pitch = Math.min((categoryWidth * 0.8) / series.length, MAX_COLUMN_WIDTH);
    const gap = Math.min(4, pitch / 6);
    const drawCategory = ({ detail }, index) => {
      const center = plot.left + (index + 0.5) * categoryWidth;
      const getLeft = (seriesIndex) => center + (seriesIndex - series.length / 2) * pitch + gap / 2;
      const position = { x: center, "text-anchor": "middle" };
      const drawLine = (line, lineIndex) =>
        createLabel(
          { ...position, y: plot.bottom + 21 + lineIndex * LINE_HEIGHT },
          line,
          labelWidth,
          wrappedNames.map((lines) => lines[lineIndex] ?? ""),
        );
      return [
        series.map(
          ({ columns }, seriesIndex) =>
            columns[index] &&
            drawColumn(columns[index], getColor(seriesIndex), getLeft(seriesIndex), pitch - gap, getY),
        ),
        svg.g({ class: "category" }, wrappedNames[index].map(drawLine)),
        detail && createLabel({ class: "tick", ...position, y: plot.bottom + extraHeight + 39 }, detail, categoryWidth),
      ];
    };
    return [gridlines, categories.map(drawCategory)];
  };
  const minWidth = 60 + categories.length * Math.max(MIN_CATEGORY_WIDTH, series.length * MIN_COLUMN_WIDTH);
  return [createLegend(series), createChart({ label, height: HEIGHT, minWidth }, draw)];
}
