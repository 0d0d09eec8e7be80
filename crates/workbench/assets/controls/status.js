// What accompanies a response: its snapshot and cost, its warnings, or the error in its stead.

import { html, updateChildren } from "../lib/dom.js";
import { formatCompact, formatCount, formatSeconds } from "../lib/format.js";
import { createButton } from "./widgets.js";

const REMEDIES = {
  invalid_request: "Correct what the message names.",
  unauthorized: "Sign out, then sign in with a valid token.",
  forbidden: "Ask for a token that has this role and dataset.",
  timeout: "Use a shorter date range or more filters, or raise the timeout under Limits.",
  snapshot_expired: "Remove the field snapshot in the JSON tab to read the newest data.",
  overloaded: "The cluster is busy. Run the query again in a few seconds.",
  partition_unavailable: "Some users have no live replica. The Cluster page shows which nodes are down.",
  no_quorum: "Too few nodes are up. Try again, or open the workbench on another node.",
  unreachable: "Check that the node is running, or open the workbench on another node.",
};

/** With `onRetry`, the notice has a button that calls it. */
export function createErrorNotice({ code, message, remedy = REMEDIES[code] }, onRetry) {
  // The message of a node whose cluster was never founded has its own remedy.
  const hasOwnRemedy = message.includes("cluster init");
  const retryButton = onRetry && code && code !== "invalid_request" && createButton("Retry", () => onRetry());
  return html.div(
    { class: "notice error", role: "alert" },
    html.strong({}, message),
    html.span({}, !hasOwnRemedy && remedy),
    retryButton,
  );
}

export function createWarning(message) {
  return html.div({ class: "notice warning" }, message);
}

/** Returns a warning if `response` is not from `expectedSnapshot`. `subject` names its content, such as "these users". */
export function createSnapshotWarning(expectedSnapshot, { snapshot }, subject) {
  const message = `Snapshot ${expectedSnapshot} has expired, so ${subject} are from snapshot ${snapshot}.`;
  return snapshot !== (expectedSnapshot ?? snapshot) && createWarning(message);
}

export function createStatusLine({ snapshot, watermark, complete_until, lag_seconds, stats }, hint) {
  const createItem = (label, value, title) => html.span({ title }, `${label} `, html.b({}, value));
  const cost = `${formatSeconds(stats.cpu_seconds)} of CPU on ${formatCount(stats.node_count, "node")}`;
  return html.div(
    { class: "status-line" },
    createItem("Snapshot", String(snapshot), "The result covers exactly the commits up to this sequence."),
    complete_until && createItem("Complete until", formatInstant(complete_until), "The time of the newest event."),
    createItem("Watermark", formatInstant(watermark), "Every commit acknowledged before this time is counted."),
    createItem("Lag", formatSeconds(lag_seconds), "The time of the response minus the watermark."),
    stats.has_row_filter
      ? createItem("Events", "filtered", "Your token has a row filter.")
      : createItem(
          "Events",
          formatCompact(stats.event_count),
          `${formatCount(stats.event_count, "event")} in the snapshot`,
        ),
    createItem("Took", formatSeconds(stats.elapsed_seconds), cost),
    hint && html.span({ class: "hint" }, hint),
  );
}

/** Explains why a query for all events, whose response has `stats`, found none. */
export function describeMissingEvents({ has_row_filter }) {
  return has_row_filter ? "No event passes the row filter of your token." : "The dataset has no events.";
}

export function formatInstant(timestamp) {
  return `${timestamp.slice(0, 19).replace("T", " ")} UTC`;
}

/** Fills `container` with what `load` resolves to, or with its error. Does nothing once `signal` is aborted. */
export async function loadInto(container, signal, load) {
  container.setAttribute("aria-busy", "true");
  const content = await load().catch((error) => createErrorNotice(error, () => loadInto(container, signal, load)));
  if (signal.aborted) return;
  container.removeAttribute("aria-busy");
  updateChildren(container, content);
}
