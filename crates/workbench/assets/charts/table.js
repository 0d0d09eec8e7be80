// Sortable tables that show their rows a page at a time.

import { createButton } from "../controls/widgets.js";
import { html, setChildren } from "../lib/dom.js";
import { findMax, formatNumber } from "../lib/format.js";
import { isNumber } from "../lib/json.js";

function compareValues(left, right) {
  if (left == null || right == null) return (left != null) - (right != null);
  return isNumber(left) ? left - right : String(left).localeCompare(right, undefined, { numeric: true });
}

/** Shows `text`, as a button if `onSelect` is given. */
export function createNumberLink(text, onSelect) {
  if (!onSelect) return text;
  return html.button({ type: "button", class: "number-link", title: "See sample users", onclick: onSelect }, text);
}

export function createTextColumn(header, getValue, format = String) {
  const createCell = (row) => html.td({ class: "text", title: format(getValue(row)) }, format(getValue(row)));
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

/** Each of `columns` is `{header, createCell(row), getValue(row), isNumeric}`. One without `getValue` does not sort. */
export function createTable(columns, rows, { className, pageSize = 25 } = {}) {
  const container = html.div({ class: ["table", className] });
  const shownColumns = columns.flat().filter(Boolean);
  let [sortedRows, sortColumn, direction, rowCount] = [rows, null, 1, pageSize];

  function sortRows(column) {
    direction = column === sortColumn ? -direction : column.isNumeric ? -1 : 1;
    sortColumn = column;
    sortedRows = rows.toSorted(
      (left, right) => direction * compareValues(column.getValue(left), column.getValue(right)),
    );
    renderTable();
  }

  function createHeader(column) {
    const order = column === sortColumn && (direction > 0 ? "ascending" : "descending");
    const { header } = column;
    const content = column.getValue
      ? html.button({ type: "button", title: header, onclick: () => sortRows(column) }, header)
      : header;
    return html.th({ class: [column.isNumeric && "number"], "aria-sort": order, scope: "col" }, content);
  }

  function showMoreRows() {
    rowCount *= 4;
    renderTable();
  }

  function renderTable() {
    const body = sortedRows.slice(0, rowCount).map((row) =>
      html.tr(
        {},
        shownColumns.map((column) => column.createCell(row)),
      ),
    );
    const table = html.table({}, html.thead({}, html.tr({}, shownColumns.map(createHeader))), html.tbody({}, body));
    const footer =
      rows.length > rowCount &&
      html.footer(
        {},
        `${formatNumber(rowCount)} of ${formatNumber(rows.length)} rows`,
        createButton("Show more", showMoreRows, { variant: "quiet" }),
      );
    setChildren(container, html.div({ class: "scroller" }, table), footer);
  }

  renderTable();
  return container;
}
