// Downloads files: CSV that is built here and is safe to open in a spreadsheet, and responses of the API as they are.

import { TRANSFER_TIMEOUT_SECONDS, callApi } from "./api.js";
import { html } from "./dom.js";

/** The start of a spreadsheet formula, also in full-width form. Apostrophes before it make the escape reversible. */
const FORMULA_START = /^'*(?:[\t\r\n]|\s*[=+\-@＝＋－＠])/;
/** Makes Excel read the file as UTF-8. */
const BYTE_ORDER_MARK = "\ufeff";

function encodeCell(value) {
  if (Number.isNaN(value)) return "";
  if (typeof value !== "string") return String(value ?? "");
  return `"${FORMULA_START.test(value) ? "'" : ""}${value.replaceAll('"', '""')}"`;
}

/** An import unescapes formulas only below a header that is not fully quoted. */
function encodeName(name) {
  return /^\w+$/.test(name ?? "") ? name : encodeCell(name);
}

export function downloadCsv(fileName, rows) {
  const lines = rows.map((row, index) => `${row.map(index === 0 ? encodeName : encodeCell).join(",")}\r\n`);
  saveBlob(fileName, new Blob([BYTE_ORDER_MARK, ...lines], { type: "text/csv" }));
}

/** Downloads the file at the API's `path`. `remedies` is as for `callApi`. */
export async function downloadFile(fileName, path, signal, remedies) {
  saveBlob(fileName, await callApi(path, { signal, isFile: true, extraSeconds: TRANSFER_TIMEOUT_SECONDS, remedies }));
}

function saveBlob(fileName, blob) {
  const url = URL.createObjectURL(blob);
  html.a({ href: url, download: fileName }).click();
  URL.revokeObjectURL(url);
}
