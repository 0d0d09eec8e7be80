// Downloads that are safe to open in a spreadsheet.

import { html } from "./dom.js";

/** The characters with which a spreadsheet starts a formula, also in their full-width forms. */
const FORMULA_START = /^(?:[\t\r\n]|\s*[=+\-@＝＋－＠])/;
/** Makes Excel read the file as UTF-8. */
const BYTE_ORDER_MARK = "\ufeff";

function encodeCell(value) {
  if (Number.isNaN(value)) return "";
  if (typeof value !== "string") return String(value ?? "");
  return `"${FORMULA_START.test(value) ? "'" : ""}${value.replaceAll('"', '""')}"`;
}

export function downloadCsv(fileName, rows) {
  const lines = rows.map((row) => `${row.map(encodeCell).join(",")}\r\n`);
  const url = URL.createObjectURL(new Blob([BYTE_ORDER_MARK, ...lines], { type: "text/csv" }));
  html.a({ href: url, download: fileName }).click();
  URL.revokeObjectURL(url);
}
