// A drawer with sample users behind a number, beside the timeline of the selected one.

import { createNameInput, openPrompt } from "../controls/prompt.js";
import { createStatusLine, createWarning, loadInto } from "../controls/status.js";
import {
  createButton,
  createEmptyState,
  createIconButton,
  createPageHeader,
  openDialog,
  showToast,
} from "../controls/widgets.js";
import { hideTooltip } from "../charts/frame.js";
import { TRANSFER_TIMEOUT_SECONDS, callApi, formatItemPath, runQueryAt } from "../lib/api.js";
import { downloadCsv } from "../lib/csv.js";
import { isAbsolute } from "../lib/dates.js";
import { html } from "../lib/dom.js";
import { formatCount } from "../lib/format.js";
import { addTableColumns } from "../lib/properties.js";
import { createUserBrowser } from "./browser.js";

const SAMPLE_SIZE = 50;

/** Returns the fields of a timeline query whose first event starts the analysis, within the period of `selectors`. */
function describeFocus({ steps, start, anchor, conversion, events, type, from, to, computed }, selectors = []) {
  const period = selectors.length === 1 ? (selectors[0].period ?? selectors[0].cohort) : undefined;
  const matcher = type === "frequency" ? events : (steps?.[0] ?? start ?? anchor ?? conversion ?? events);
  return { events: matcher, computed, from: !period || (isAbsolute(from) && from > period) ? from : period, to };
}

/** Saves all users that `query` selects, not only those listed. */
function openAudienceDialog(dataset, query) {
  const input = createNameInput();
  openPrompt({
    title: "Save as audience",
    note: "It holds every user behind this number in the newest data, and does not follow later events.",
    controls: input,
    isReplacement: () => dataset.tables.some(({ name }) => name === input.value.trim()),
    submit: async (signal) => {
      const options = { method: "PUT", body: query, signal, extraSeconds: TRANSFER_TIMEOUT_SECONDS };
      const { row_count } = await callApi(formatItemPath(dataset, "audiences", input.value.trim()), options);
      Object.assign(dataset, addTableColumns(await callApi(`datasets/${dataset.name}`, { signal })));
      return row_count;
    },
    onSuccess: (userCount) => showToast(`Saved ${formatCount(userCount, "user")}`),
  });
}

/** `sample` is the query field that selects a number of `report`, and `description` names it. */
export function openSample(report, sample, { description, coversAllRows }) {
  const { dataset, query } = report;
  hideTooltip();
  const body = html.div({ class: "drawer-body" });
  const header = createPageHeader(
    "Sample users",
    description,
    coversAllRows &&
      createButton("Save as audience", () => openAudienceDialog(dataset, { ...query, sample }), { icon: "users" }),
    createIconButton("remove", "Close", () => dialog.close()),
  );
  const { dialog, signal } = openDialog("drawer", html.div({}, header, body));
  loadInto(body, signal, async () => {
    const response = await runQueryAt(
      dataset,
      { ...query, sample: { ...sample, limit: SAMPLE_SIZE } },
      report.response.snapshot,
      signal,
    );
    const { rows, snapshot, truncated } = response;
    const downloadUsers = () =>
      downloadCsv(`${dataset.name}-users.csv`, [["user_id"], ...rows.map((row) => [row.user_id])]);
    const heading = [
      `${truncated || !coversAllRows ? "Sample of" : "Complete:"} ${formatCount(rows.length, "user")}`,
      createButton("CSV", downloadUsers, { icon: "download", variant: "quiet" }),
    ];
    return [
      snapshot !== report.response.snapshot &&
        createWarning(
          `Snapshot ${report.response.snapshot} has expired, so these users are from snapshot ${snapshot}.`,
        ),
      rows.length === 0
        ? createEmptyState("No users", "Nobody contributes to this number in this snapshot.")
        : createUserBrowser(dataset, rows, {
            heading,
            timezone: query.timezone,
            focus: describeFocus(query, sample.rows),
            signal,
          }),
      createStatusLine(response),
    ];
  });
}
