// One user's events, a page at a time.

import { createSwatch, getColor } from "../charts/frame.js";
import { Form } from "../controls/form.js";
import { createEventPicker } from "../controls/matcher.js";
import { createStatusLine, createWarning, loadInto } from "../controls/status.js";
import { createButton, createEmptyState } from "../controls/widgets.js";
import { RequestSlot, runQuery, runQueryAt } from "../lib/api.js";
import { getLocalTime } from "../lib/dates.js";
import { html, setChildren } from "../lib/dom.js";
import { formatCount, formatNumber, formatSeconds, formatValue } from "../lib/format.js";
import { formatRoute } from "../lib/route.js";

const PAGE_SIZE = 100;
/** How many events precede the highlighted one on the first page. */
const LEADING_EVENT_COUNT = 20;

/** Gives a type the same colour on every page, without a list of all types. */
function getTypeColor(dataset, eventType) {
  const index = dataset.event_order.indexOf(eventType);
  return getColor(
    index >= 0 ? index : [...eventType].reduce((hash, character) => (hash * 31 + character.codePointAt(0)) % 9973, 0),
  );
}

function createEvents(dataset, rows, timezone, focusRow) {
  const events = rows.map((row, index) => ({
    ...row,
    isFocus: JSON.stringify(row) === JSON.stringify(focusRow),
    ...getLocalTime(row.timestamp, timezone),
    gap: index > 0 && `+${formatSeconds((Date.parse(row.timestamp) - Date.parse(rows[index - 1].timestamp)) / 1000)}`,
  }));
  const createProperty = ([name, value]) =>
    html.span({ title: formatValue(value) }, html.small({}, name), formatValue(value));
  const createEvent = ({ timestamp, time, gap, event_type, event_id, properties, isFocus }) =>
    html.li(
      { "aria-current": isFocus && "true" },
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

/** Resolves to the first event that the timeline fields `focus` select, its snapshot, and an offset shortly before it. */
async function findFocus(dataset, query, focus, signal) {
  const { rows, snapshot } = await runQuery(dataset, { ...query, ...focus, limit: 1 }, signal);
  const earlier =
    rows[0] && (await runQueryAt(dataset, { ...query, to: rows[0].timestamp, limit: 1 }, snapshot, signal));
  return { row: rows[0], snapshot, offset: Math.max((earlier?.total_events ?? 0) - LEADING_EVENT_COUNT, 0) };
}

/** With `focus`, as for `findFocus`, the timeline opens at that event and highlights it. */
export function createTimeline(dataset, userId, { timezone, focus }, parentSignal) {
  const query = { type: "timeline", user_id: userId, events: {}, timezone, limit: PAGE_SIZE };
  const [slot, page, eventFilter] = [
    new RequestSlot(parentSignal),
    html.div({ class: "timeline-page" }),
    html.span({}),
  ];
  let focusRow;

  /** The pages of one listing read one snapshot, so that late events do not shift them. */
  async function createPage({ offset, snapshot }, signal) {
    const response = await runQueryAt(dataset, { ...query, offset }, snapshot, signal);
    if (response.rows.length === 0)
      return createEmptyState("No events", "Check the user id, the event types and the date.");
    const openPage = (target) => loadPage(async () => ({ offset: target, snapshot: response.snapshot }));
    return [
      (snapshot ?? response.snapshot) !== response.snapshot &&
        createWarning("The timeline was reloaded, so late events may have shifted this page."),
      createPager(offset, response, openPage),
      html.div({ class: "events" }, createEvents(dataset, response.rows, timezone, focusRow)),
      createStatusLine(response),
    ];
  }

  async function loadPage(findPosition) {
    const signal = slot.start();
    await loadInto(page, signal, async () => createPage(await findPosition(signal), signal));
    page.querySelector("[aria-current]")?.scrollIntoView({ block: "center" });
  }

  const renderFilter = () => setChildren(eventFilter, createEventPicker(form, query.events));
  const form = new Form(dataset, () => {
    renderFilter();
    loadPage(async () => ({ offset: 0 }));
  });
  renderFilter();
  loadPage(async (signal) => {
    const position = focus ? await findFocus(dataset, query, focus, signal) : { offset: 0 };
    focusRow = position.row;
    return position;
  });
  const onchange = ({ target }) => form.setField(query, "from", target.value || undefined);
  const link = html.a(
    { href: formatRoute("users", { dataset: dataset.name, user: userId, timezone }), title: userId },
    userId,
  );
  const dateFilter = html.label({}, "From", html.input({ type: "date", onchange }));
  return html.div({ class: "timeline" }, html.header({}, html.h2({}, link), eventFilter, dateFilter), page);
}
