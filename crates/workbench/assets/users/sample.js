// A drawer with sample users behind a number, beside the timeline of the selected one.

import { createNameInput, openPrompt } from "../controls/prompt.js";
import { createSnapshotWarning, createStatusLine, loadInto } from "../controls/status.js";
import {
  createButton,
  createEmptyState,
  createIconButton,
  createPageHeader,
  openDialog,
  showToast,
} from "../controls/widgets.js";
import { hideTooltip } from "../charts/frame.js";
import {
  TRANSFER_TIMEOUT_SECONDS,
  callApi,
  formatItemPath,
  hasLostEvents,
  isErasureConflict,
  runQueryAt,
  withSnapshot,
} from "../lib/api.js";
import { downloadCsv } from "../lib/csv.js";
import { html } from "../lib/dom.js";
import { formatCount } from "../lib/format.js";
import { addTableColumns } from "../lib/properties.js";
import { createUserBrowser } from "./browser.js";
import { findFocus } from "./focus.js";

const SAMPLE_SIZE = 50;

/** Saves all users that `query` selects in `snapshot`, not only those listed. */
function openAudienceDialog(dataset, query, snapshot) {
  const saveAudience = async ({ name, ...options }, sequence) => {
    const request = {
      ...options,
      method: "PUT",
      body: withSnapshot(query, sequence),
      extraSeconds: TRANSFER_TIMEOUT_SECONDS,
    };
    const { row_count } = await callApi(formatItemPath(dataset, "audiences", name), request);
    Object.assign(dataset, addTableColumns(await callApi(`datasets/${dataset.name}`, { signal: options.signal })));
    return `Saved ${formatCount(row_count, "user")}`;
  };
  const submit = (options) =>
    saveAudience(options, snapshot).catch(async (error) => {
      const isExpired = error.code === "snapshot_expired";
      if (!isExpired && !isErasureConflict(error)) throw error;
      const reason = isExpired ? `snapshot ${snapshot} has expired` : `users were erased after snapshot ${snapshot}`;
      return `${await saveAudience(options, undefined)} from the newest data, since ${reason}`;
    });
  openPrompt({
    title: "Save as audience",
    note: `It holds every user behind this number in snapshot ${snapshot}, or in the newest once that has expired or users were erased. It does not follow later events.`,
    nameInput: createNameInput(),
    knownNames: dataset.tables.map(({ name }) => name),
    submit,
    onSuccess: showToast,
  });
}

/** `sample` is the query field that selects a number of `report`, and `description` names it. */
export function openSample(report, sample, { description, coversAllRows }) {
  const { dataset, resolvedQuery: query } = report;
  let { snapshot } = report.response;
  hideTooltip();
  const body = html.div({ class: "drawer-body" });
  const header = createPageHeader(
    "Sample users",
    description,
    coversAllRows &&
      createButton("Save as audience", () => openAudienceDialog(dataset, { ...query, sample }, snapshot), {
        icon: "users",
      }),
    createIconButton("remove", "Close", () => dialog.close()),
  );
  const { dialog, signal } = openDialog("drawer", html.div({ class: "drawer-content" }, header, body));
  loadInto(body, signal, async () => {
    const response = await runQueryAt(
      dataset,
      { ...query, sample: { ...sample, limit: SAMPLE_SIZE } },
      report.response.snapshot,
      signal,
    );
    const { rows, truncated } = response;
    snapshot = response.snapshot;
    const isTruncated = truncated || !coversAllRows;
    const marks = [isTruncated && "is_truncated", hasLostEvents(response) && "has_lost_events"].filter(Boolean);
    const records = [["user_id", ...marks], ...rows.map((row) => [row.user_id, ...marks.map(() => true)])];
    const downloadUsers = () => downloadCsv(`${dataset.name}-users.csv`, records);
    const heading = [
      `${isTruncated ? "Sample of" : "Complete:"} ${formatCount(rows.length, "user")}`,
      createButton("CSV", downloadUsers, { icon: "download", variant: "quiet" }),
    ];
    return [
      createSnapshotWarning(report.response.snapshot, response, "these users"),
      rows.length === 0
        ? createEmptyState("No users", "Nobody contributes to this number in this snapshot.")
        : createUserBrowser(dataset, rows, {
            heading,
            timezone: query.timezone,
            findFocus: (listing) => findFocus(report, sample, listing),
            snapshot,
            signal,
          }),
      createStatusLine(response),
    ];
  });
}
