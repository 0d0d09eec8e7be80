// A drawer with sample users behind a number, beside the timeline of the selected one.

import { createStatusLine, createWarning, loadInto } from "../controls/status.js";
import { createButton, createEmptyState, createIconButton, createPageHeader, openDialog } from "../controls/widgets.js";
import { hideTooltip } from "../charts/frame.js";
import { runQuery } from "../lib/api.js";
import { downloadCsv } from "../lib/csv.js";
import { html } from "../lib/dom.js";
import { formatCount } from "../lib/format.js";
import { createUserBrowser } from "./browser.js";

const SAMPLE_SIZE = 50;

/** Reads the report's own snapshot while the cluster keeps it, and the newest after that. */
async function fetchSample({ dataset, query, response }, sample, signal) {
  const sampleAt = (snapshot) =>
    runQuery(
      dataset,
      { ...query, snapshot, min_snapshot: undefined, sample: { ...sample, limit: SAMPLE_SIZE } },
      signal,
    );
  return sampleAt(response.snapshot).catch((error) =>
    error.code === "snapshot_expired" ? sampleAt(undefined) : Promise.reject(error),
  );
}

/** `sample` is the query field that selects a number of `report`, and `description` names it. */
export function openSample(report, sample, { description, coversAllRows }) {
  hideTooltip();
  const body = html.div({ class: "drawer-body" });
  const header = createPageHeader(
    "Sample users",
    description,
    createIconButton("remove", "Close", () => dialog.close()),
  );
  const { dialog, signal } = openDialog("drawer", html.div({}, header, body));
  loadInto(body, signal, async () => {
    const response = await fetchSample(report, sample, signal);
    const { rows, snapshot, truncated } = response;
    const downloadUsers = () =>
      downloadCsv(`${report.dataset.name}-users.csv`, [["user_id"], ...rows.map((row) => [row.user_id])]);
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
        : createUserBrowser(report.dataset, rows, { heading, timezone: report.query.timezone, signal }),
      createStatusLine(response),
    ];
  });
}
