// Finds pages of a timeline by their events. An offset holds for one snapshot only, since late events shift it.

import { runQuery, withSnapshot } from "../lib/api.js";
import { parseInstant } from "../lib/dates.js";

export const PAGE_SIZE = 100;
/** The greatest `limit` of a timeline query. */
const MAX_LIMIT = 10_000;

/** A load can replace the properties of an event that has an `event_id`, so they identify only one without it. */
function formatIdentity({ timestamp, event_type, event_id, properties }) {
  return JSON.stringify([timestamp, event_type, event_id ?? properties]);
}

export function isSameEvent(left, right) {
  return formatIdentity(left) === formatIdentity(right);
}

/** The events of a timeline `query` in one snapshot. */
export class Listing {
  /** Without `snapshot`, the first response decides it. */
  constructor(dataset, query, snapshot, signal) {
    Object.assign(this, { dataset, query, snapshot, signal });
  }

  /** Runs the query with `fields` in place of its own. */
  async fetchEvents(fields) {
    const response = await runQuery(
      this.dataset,
      withSnapshot({ ...this.query, ...fields }, this.snapshot),
      this.signal,
    );
    this.snapshot = response.snapshot;
    return response;
  }

  /**
   * Resolves to the `offset` of the first event that equals `row`, with `isFound`. If that was deleted, it is the offset of
   * the first event that is not older.
   */
  async findEvent(row) {
    const isAtStart =
      Date.parse(row.timestamp) < parseInstant(this.query.from ?? "0001-01-01", this.query.timezone) + 1;
    const olderCount = isAtStart ? 0 : (await this.fetchEvents({ to: row.timestamp, limit: 1 })).total_events;
    for (let offset = olderCount, limit = PAGE_SIZE; ; offset += limit, limit = MAX_LIMIT) {
      const { rows, truncated } = await this.fetchEvents({ offset, limit });
      const index = rows.findIndex((other) => isSameEvent(other, row));
      if (index >= 0) return { offset: offset + index, isFound: true };
      if (!truncated || rows.at(-1).timestamp !== row.timestamp) return { offset: olderCount, isFound: false };
    }
  }

  /**
   * Resolves to the `row` and the `offset` of the first event that one of `matchers` selects in a query with `fields`,
   * with `isOnlyMatch`, or to undefined if there is none.
   */
  async findFirstMatch(matchers, fields) {
    // The requests are sequential, because the first response may decide the snapshot.
    const responses = [];
    for (const events of matchers) responses.push(await this.fetchEvents({ ...fields, events, limit: 1 }));
    const rows = responses.flatMap((response) => response.rows);
    const isOnlyMatch =
      responses.every(({ total_events }) => total_events <= 1) && rows.every((row) => isSameEvent(row, rows[0]));
    const firstTime = Math.min(...rows.map((row) => Date.parse(row.timestamp)));
    const matches = [];
    for (const row of rows.filter(({ timestamp }) => Date.parse(timestamp) === firstTime))
      matches.push({ row, offset: (await this.findEvent(row)).offset, isOnlyMatch });
    return matches.sort((left, right) => left.offset - right.offset)[0];
  }

  /**
   * Resolves to cursors of the first and the last of `rows`, the page at `offset`. Events without an id can be equal,
   * so a cursor has the number of equal events before its own as its `rank`.
   */
  async createCursors(rows, offset) {
    const firstRank = offset > 0 && rows[0].event_id === null ? offset - (await this.findEvent(rows[0])).offset : 0;
    return [0, rows.length - 1].map((index) => {
      const firstIndex = rows.findIndex((row) => isSameEvent(row, rows[index]));
      const rank = index - firstIndex + (firstIndex === 0 ? firstRank : 0);
      return { row: rows[index], rank, offset: offset + index, snapshot: this.snapshot };
    });
  }

  /** Like `findEvent`, for a cursor, which may be from another snapshot. */
  async resolveCursor({ row, rank, offset, snapshot }) {
    if (snapshot === this.snapshot) return { offset, isFound: true };
    const position = await this.findEvent(row);
    return position.isFound ? { ...position, offset: position.offset + rank } : position;
  }
}
