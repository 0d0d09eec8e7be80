// Finds a user by id or among the heaviest, and shows their timeline.

import { describeMissingEvents, loadInto } from "../controls/status.js";
import { createEmptyState, createPageHeader } from "../controls/widgets.js";
import { runQuery } from "../lib/api.js";
import { html } from "../lib/dom.js";
import { navigateTo, replaceRoute } from "../lib/route.js";
import { createUserBrowser } from "../users/browser.js";

/** Spaces around a pasted id are dropped, unless a user has exactly that id. */
async function findUserId(dataset, text, signal) {
  if (text === text.trim()) return text;
  const response = await runQuery(dataset, { type: "timeline", user_id: text, limit: 1 }, signal).catch(() => null);
  return response?.total_events > 0 ? text : text.trim();
}

export function createUsersPage({ dataset, parameters, signal }) {
  const input = html.input({ type: "search", placeholder: "User id", "aria-label": "User id", required: true });
  const { timezone } = parameters;
  const onsubmit = async (event) => {
    event.preventDefault();
    const user = await findUserId(dataset, input.value, signal);
    if (!signal.aborted) navigateTo("users", { dataset: dataset.name, user, timezone });
  };
  const search = html.form(
    { class: "actions", onsubmit },
    input,
    html.button({ class: "button primary" }, "Open timeline"),
  );
  const body = html.div({ class: "page-body fixed" });
  loadInto(body, signal, async () => {
    const { rows, stats } = await runQuery(dataset, { type: "users", limit: 50 }, signal);
    if (rows.length === 0) return createEmptyState("No users", describeMissingEvents(stats));
    const onSelect = (user) => replaceRoute("users", { dataset: dataset.name, user, timezone });
    return createUserBrowser(dataset, rows, {
      heading: "Heaviest users",
      timezone,
      signal,
      userId: parameters.user,
      onSelect,
    });
  });
  return html.div({ class: "page" }, createPageHeader("Users", "Every event of one user, in order", search), body);
}
