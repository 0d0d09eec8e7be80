// A list of users beside the timeline of the selected one.

import { RequestSlot } from "../lib/api.js";
import { html, setChildren } from "../lib/dom.js";
import { formatCompact } from "../lib/format.js";
import { createTimeline } from "./timeline.js";

/** `rows` are those of a `users` result, and `snapshot` is as for `createTimeline`. `userId` is selected first, and need not be among them. */
export function createUserBrowser(
  dataset,
  rows,
  { heading, timezone, findFocus, snapshot, signal, userId = rows[0].user_id, onSelect },
) {
  const [slot, detail] = [new RequestSlot(signal), html.div({ class: "user-detail" })];
  const buttons = rows.map(({ user_id, events }) =>
    html.button(
      { type: "button", title: user_id, onclick: () => selectUser(user_id) },
      html.span({}, user_id),
      events && html.small({}, formatCompact(events)),
    ),
  );

  function selectUser(selectedId) {
    buttons.forEach((button, index) => button.setAttribute("aria-current", rows[index].user_id === selectedId));
    setChildren(detail, createTimeline(dataset, selectedId, { timezone, findFocus, snapshot }, slot.start()));
    onSelect?.(selectedId);
  }

  selectUser(userId);
  const list = html.div({ class: "user-list" }, html.header({}, heading), html.div({}, buttons));
  return html.div({ class: "user-browser" }, list, detail);
}
