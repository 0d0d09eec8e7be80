// Sortable tables that show their rows a page at a time.

import { createButton } from "../controls/widgets.js";
import { html, updateChildren } from "../lib/dom.js";
import { findMax, formatNumber } from "../lib/format.js";
import { compareNumbers, isNumber } from "../lib/json.js";

/** Text of more characters may break within a word, so that it pushes no column out of view. */
const MAX_UNBROKEN_LENGTH = 20;

export function compareValues(left, right) {
  if (left == null || right == null) return (left != null) - (right != null);
  return isNumber(left) ? compareNumbers(left, right) : String(left).localeCompare(right, undefined, { numeric: true });
}

/** Shows `text`, as a button if `onSelect` is given. */
export function createNumberLink(text, onSelect) {
  if (!onSelect) return text;
  return html.button({ type: "button", class: "number-link", title: "See sample users", onclick: onSelect }, text);
}

export function createTextColumn(header, getValue, format = String) {
  const createCell = (row) => {
    const text = format(getValue(row));
    return html.td({ class: ["text", text.length > MAX_UNBROKEN_LENGTH && "long"] }, text);
  };
  return { header, getValue, createCell };
}

/**
 * `getAction(row)` returns what a click on the number does, and `getDetail(row)` a text beside it. With `barRows`, each
 * cell has a bar that is scaled to the largest value, or the largest `getBarScale(row)`, among those rows.
 */
export function createNumberColumn(
  header,
  getValue,
  { format = formatNumber, getAction, getDetail, barRows, getBarScale = getValue, barColor } = {},
) {
  const maxValue = barRows && findMax(barRows.map((row) => getBarScale(row) ?? 0));
  const createBar = (value) => {
    const style = {
      width: `${(100 * Math.max(value, 0)) / (maxValue || 1)}%`,
      background: barColor ?? "var(--accent)",
    };
    return html.span({ class: "bar" }, html.i({ style }));
  };
  const createCell = (row) => {
    const value = getValue(row);
    const link = value == null ? "–" : createNumberLink(format(value), getAction?.(row));
    const detail = getDetail && html.small({}, getDetail(row));
    return html.td({ class: "number" }, html.div({}, link, detail, barRows && createBar(value ?? 0)));
  };
  return { header, getValue, createCell, isNumeric: true };
}

function createFooterCell({ footer, isNumeric }) {
  return html.td({ class: isNumeric ? "number" : "text" }, footer);
}

/**
 * Each of `columns` is `{header, footer, createCell(row), getValue(row), isNumeric}`. One without `getValue` does not sort.
 * A table that receives the `state` of an earlier one has its order and its number of rows.
 */
export function createTable(columns, rows, { className, pageSize = 25, state = {} } = {}) {
  const container = html.div({ class: ["table", className] });
  const shownColumns = columns.flat().filter(Boolean);
  state.rowCount ??= pageSize;

  function sortRows(column) {
    const index = shownColumns.indexOf(column);
    state.direction = index === state.sortIndex ? -state.direction : column.isNumeric ? -1 : 1;
    state.sortIndex = index;
    renderTable();
  }

  function listShownRows() {
    const getValue = shownColumns[state.sortIndex]?.getValue;
    const compareRows = (left, right) => state.direction * compareValues(getValue(left), getValue(right));
    return (getValue ? rows.toSorted(compareRows) : rows).slice(0, state.rowCount);
  }

  function createHeader(column) {
    const order = column === shownColumns[state.sortIndex] && (state.direction > 0 ? "ascending" : "descending");
    const { header } = column;
    const content = column.getValue
      ? html.button({ type: "button", title: header, onclick: () => sortRows(column) }, header)
      : header;
    return html.th({ class: [column.isNumeric && "number"], "aria-sort": order, scope: "col" }, content);
  }

  function showMoreRows() {
    state.rowCount *= 4;
    renderTable();
  }

  function renderTable() {
    const body = listShownRows().map((row) =>
      html.tr(
        {},
        shownColumns.map((column) => column.createCell(row)),
      ),
    );
    const table = html.table(
      {},
      html.thead({}, html.tr({}, shownColumns.map(createHeader))),
      html.tbody({}, body),
      shownColumns.some((column) => column.footer) && html.tfoot({}, html.tr({}, shownColumns.map(createFooterCell))),
    );
    const footer =
      rows.length > state.rowCount &&
      html.footer(
        {},
        `${formatNumber(state.rowCount)} of ${formatNumber(rows.length)} rows`,
        createButton("Show more", showMoreRows, { variant: "quiet" }),
      );
    updateChildren(container, html.div({ class: "scroller" }, table), footer);
  }

  renderTable();
  return container;
}
