// A drawer with sample users behind a number, beside the timeline of the selected one.

import { createStatusLine, createWarning, loadInto } from "../controls/status.js";
import { createButton, createEmptyState, createIconButton, createPageHeader, openDialog } from "../controls/widgets.js";
import { hideTooltip } from "../charts/frame.js";
import { runQueryAt } from "../lib/api.js";
import { downloadCsv } from "../lib/csv.js";
import { html } from "../lib/dom.js";
import { formatCount } from "../lib/format.js";
import { createUserBrowser } from "./browser.js";

const SAMPLE_SIZE = 50;

/** Returns the fields of a timeline query whose first event starts the analysis, within the period of `selectors`. */
function describeFocus({ steps, start, anchor, conversion, events, type, from, to }, selectors = []) {
  const period = selectors.length === 1 ? (selectors[0].period ?? selectors[0].cohort) : undefined;
  const matcher = type === "frequency" ? events : (steps?.[0] ?? start ?? anchor ?? conversion ?? events);
  return { events: matcher, from: from > period || !period ? from : period, to };
}

/** `sample` is the query field that selects a number of `report`, and `description` names it. */
export function openSample(report, sample, { description, coversAllRows }) {
  const { dataset, query } = report;
  hideTooltip();
  const body = html.div({ class: "drawer-body" });
  const header = createPageHeader(
    "Sample users",
    description,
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
