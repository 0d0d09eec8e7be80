// One user's events, a page at a time.

import { createSwatch, getColor } from "../charts/frame.js";
import { createDateInput } from "../controls/date_range.js";
import { Form } from "../controls/form.js";
import { createEventPicker } from "../controls/matcher.js";
import { createSnapshotWarning, createStatusLine, loadInto } from "../controls/status.js";
import { createButton, createEmptyState } from "../controls/widgets.js";
import { RequestSlot, retryIfExpired } from "../lib/api.js";
import { getLocalTime } from "../lib/dates.js";
import { html, setChildren } from "../lib/dom.js";
import { formatCount, formatNumber, formatSeconds, formatValue } from "../lib/format.js";
import { formatRoute } from "../lib/route.js";
import { Listing, PAGE_SIZE, isSameEvent } from "./listing.js";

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
    isFocus: focusRow !== undefined && isSameEvent(row, focusRow),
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

/** Each `find…Page(listing)` resolves to the `offset` of a page, and to its `limit` if that is not the usual one. */
async function findFirstPage() {
  return { offset: 0 };
}

async function findLastPage(listing) {
  const { total_events } = await listing.fetchEvents({ limit: 1 });
  return { offset: Math.floor(Math.max(total_events - 1, 0) / PAGE_SIZE) * PAGE_SIZE };
}

function createPager(offset, { rows, total_events, truncated }, [firstCursor, lastCursor], loadPage) {
  const findEarlierPage = async (listing) => {
    const { offset: end } = await listing.resolveCursor(firstCursor);
    return end === 0 ? findFirstPage() : { offset: Math.max(end - PAGE_SIZE, 0), limit: Math.min(end, PAGE_SIZE) };
  };
  const findLaterPage = async (listing) => {
    const position = await listing.resolveCursor(lastCursor);
    return { offset: position.offset + (position.isFound ? 1 : 0) };
  };
  const createLink = (label, findPage, isEnabled) =>
    createButton(label, () => loadPage(findPage), { disabled: !isEnabled });
  return html.div(
    { class: "pager" },
    html.span(
      {},
      `${formatNumber(offset + 1)}–${formatNumber(offset + rows.length)} of ${formatCount(total_events, "event")}`,
    ),
    createLink("First", findFirstPage, offset > 0),
    createLink("Earlier", findEarlierPage, offset > 0),
    createLink("Later", findLaterPage, truncated),
    createLink("Last", findLastPage, truncated),
  );
}

/**
 * The timeline reads `snapshot`, or else that of its first page, while the cluster keeps that.
 * With `findFocus(listing)`, it opens at the event that this finds, and highlights it if it is certain to be the one
 * behind the number.
 */
export function createTimeline(dataset, userId, { timezone, findFocus, snapshot }, parentSignal) {
  const query = { type: "timeline", user_id: userId, events: {}, timezone, limit: PAGE_SIZE };
  const [slot, page, eventFilter] = [
    new RequestSlot(parentSignal),
    html.div({ class: "timeline-page" }),
    html.span({}),
  ];
  let [focusRow, expectedSnapshot, currentSnapshot] = [undefined, snapshot, snapshot];

  async function findFocusPage(listing) {
    const match = await findFocus(listing);
    focusRow = match?.isCertain ? match.row : undefined;
    return { offset: match ? Math.max(match.offset - LEADING_EVENT_COUNT, 0) : 0 };
  }

  async function createPage(listing, findPage) {
    const position = await findPage(listing);
    const response = await listing.fetchEvents(position);
    const cursors = response.rows.length > 0 && (await listing.createCursors(response.rows, position.offset));
    currentSnapshot = response.snapshot;
    expectedSnapshot ??= response.snapshot;
    const warning = createSnapshotWarning(expectedSnapshot, response, "these events");
    if (!cursors) return [warning, createEmptyState("No events", "Check the user id, the event types and the date.")];
    return [
      warning,
      createPager(position.offset, response, cursors, loadPage),
      html.div({ class: "events" }, createEvents(dataset, response.rows, timezone, focusRow)),
      createStatusLine(response),
    ];
  }

  async function loadPage(findPage) {
    const signal = slot.start();
    const createPageAt = (sequence) => createPage(new Listing(dataset, query, sequence, signal), findPage);
    await loadInto(page, signal, () => retryIfExpired(currentSnapshot, createPageAt));
    page.querySelector("[aria-current]")?.scrollIntoView({ block: "center" });
  }

  const renderFilter = () => setChildren(eventFilter, createEventPicker(form, query.events));
  const form = new Form(dataset, () => {
    if (snapshot === undefined) [expectedSnapshot, currentSnapshot] = [];
    renderFilter();
    loadPage(findFirstPage);
  });
  renderFilter();
  loadPage(findFocus ? findFocusPage : findFirstPage);
  const link = html.a(
    { href: formatRoute("users", { dataset: dataset.name, user: userId, timezone }), title: userId },
    userId,
  );
  const dateFilter = html.label(
    {},
    "From",
    createDateInput("From", undefined, (date) => form.setField(query, "from", date)),
  );
  return html.div({ class: "timeline" }, html.header({}, html.h2({}, link), eventFilter, dateFilter), page);
}
