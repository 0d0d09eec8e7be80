// One user's events, a page at a time.

import { createSwatch, getColor } from "../charts/frame.js";
import { Form } from "../controls/form.js";
import { createEventPicker } from "../controls/matcher.js";
import { createStatusLine, loadInto } from "../controls/status.js";
import { createButton, createEmptyState } from "../controls/widgets.js";
import { RequestSlot, runQuery } from "../lib/api.js";
import { getLocalTime } from "../lib/dates.js";
import { html, setChildren } from "../lib/dom.js";
import { formatCount, formatNumber, formatSeconds, formatValue } from "../lib/format.js";
import { formatRoute } from "../lib/route.js";

const PAGE_SIZE = 100;

/** Gives a type the same colour on every page, without a list of all types. */
function getTypeColor(dataset, eventType) {
  const index = dataset.event_order.indexOf(eventType);
  return getColor(
    index >= 0 ? index : [...eventType].reduce((hash, character) => (hash * 31 + character.codePointAt(0)) % 9973, 0),
  );
}

function createEvents(dataset, rows, timezone) {
  const events = rows.map((row, index) => ({
    ...row,
    ...getLocalTime(row.timestamp, timezone),
    gap: index > 0 && `+${formatSeconds((Date.parse(row.timestamp) - Date.parse(rows[index - 1].timestamp)) / 1000)}`,
  }));
  const createProperty = ([name, value]) =>
    html.span({ title: formatValue(value) }, html.small({}, name), formatValue(value));
  const createEvent = ({ timestamp, time, gap, event_type, event_id, properties }) =>
    html.li(
      {},
      html.time({ datetime: timestamp, title: timestamp }, time),
      createSwatch(getTypeColor(dataset, event_type)),
      html.strong({ title: event_id && `event_id ${event_id}` }, event_type),
      html.div({ class: "properties" }, Object.entries(properties).map(createProperty)),
      html.small({}, gap),
    );
  const days = Map.groupBy(events, (event) => event.date);
  return [...days].map(([date, members]) =>
    html.section({}, html.h3({}, `${date} · ${timezone ?? "UTC"}`), html.ol({}, members.map(createEvent))),
  );
}

function createPager(offset, { rows, total_events, truncated }, loadPage) {
  const createLink = (label, target, isEnabled) =>
    createButton(label, () => loadPage(target), { disabled: !isEnabled });
  return html.div(
    { class: "pager" },
    html.span(
      {},
      `${formatNumber(offset + 1)}–${formatNumber(offset + rows.length)} of ${formatCount(total_events, "event")}`,
    ),
    createLink("First", 0, offset > 0),
    createLink("Earlier", Math.max(offset - PAGE_SIZE, 0), offset > 0),
    createLink("Later", offset + PAGE_SIZE, truncated),
    createLink("Last", Math.floor((total_events - 1) / PAGE_SIZE) * PAGE_SIZE, truncated),
  );
}

export function createTimeline(dataset, userId, timezone, parentSignal) {
  const query = { type: "timeline", user_id: userId, events: {}, timezone, limit: PAGE_SIZE };
  const [slot, page, eventFilter] = [
    new RequestSlot(parentSignal),
    html.div({ class: "timeline-page" }),
    html.span({}),
  ];

  function loadPage(offset) {
    const signal = slot.start();
    loadInto(page, signal, async () => {
      const response = await runQuery(dataset, { ...query, offset }, signal);
      if (response.rows.length === 0)
        return createEmptyState("No events", "Check the user id, the event types and the date.");
      const events = html.div({ class: "events" }, createEvents(dataset, response.rows, timezone));
      return [createPager(offset, response, loadPage), events, createStatusLine(response)];
    });
  }

  const form = new Form(dataset, () => {
    setChildren(eventFilter, createEventPicker(form, query.events));
    loadPage(0);
  });
  form.onChange();
  const onchange = ({ target }) => form.setField(query, "from", target.value || undefined);
  const link = html.a({ href: formatRoute("users", { dataset: dataset.name, user: userId }), title: userId }, userId);
  const dateFilter = html.label({}, "From", html.input({ type: "date", onchange }));
  return html.div({ class: "timeline" }, html.header({}, html.h2({}, link), eventFilter, dateFilter), page);
}
