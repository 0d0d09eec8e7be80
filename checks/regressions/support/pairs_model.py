"""The model of the feature-pair check: every version of every row of a dataset, in DuckDB."""

import duckdb

DAY = 86_400_000_000
HISTORY_START = 1_767_225_600_000_000  # 2026-01-01, in microseconds
HISTORY_END = HISTORY_START + 120 * DAY
NEVER = 2**62
PROPERTIES = {
    "serial": "integer",
    "auction_id": "string",
    "advertiser": "string",
    "campaign": "string",
    "channel": "string",
    "bid": "integer",
    "revenue": "decimal",
    "is_mobile": "boolean",
}
COLUMNS = ", ".join(["user_id", "timestamp", "event_type", "event_id", *PROPERTIES])


def create_database(thread_count=2):
    database = duckdb.connect(config={"threads": thread_count})
    for setting in ("timezone = 'UTC'", "integer_division = true", "default_null_order = 'postgres'"):
        database.execute(f"SET GLOBAL {setting}")
    return database


def build_events_sql(serials, times, user_count, seed):
    """Return a statement that generates an event for each of the range `serials`, within the range `times`.

    `serial` names an event in the model and makes its timestamp unique. A quarter of the events have no id, and
    a quarter only the key `auction_id`. Users are skewed, and the user `bot` has 2% of the events. In a large dataset
    the heaviest users rarely buy, since the model joins their purchases with their clicks.
    """
    minute_count = (times.stop - times.start) // 60_000_000
    return f"""
    SELECT CASE WHEN h[1] % 50 = 0 THEN 'bot' WHEN u % 2 = 0 THEN u::text ELSE 'person-' || u || '-id' END AS user_id,
      make_timestamptz({times.start} + h[2] % {minute_count} * 60000000 + serial) AS timestamp,
      CASE WHEN h[3] % 100 < 76 THEN 'impression' WHEN h[3] % 100 < 88 THEN 'click'
        WHEN h[3] % 100 < 96 OR (h[1] % 50 = 0 OR u < {user_count // 5000}) AND h[6] % {user_count // 5000 + 1} > 0
          THEN 'page_view' ELSE 'purchase' END AS event_type,
      CASE WHEN serial % 4 > 1 THEN 'e' || serial END AS event_id, serial,
      CASE WHEN serial % 4 = 1 THEN 'k' || serial END AS auction_id,
      CASE WHEN h[4] % 19 > 0 THEN 'a' || c % 4 END AS advertiser,
      CASE WHEN h[4] % 23 > 0 THEN 'c' || c END AS campaign,
      CASE WHEN h[5] % 7 > 0 THEN ['search', 'social', 'video'][1 + h[5] % 3] END AS channel,
      CASE WHEN h[6] % 5 > 0 THEN h[6] % 101 - 10 END AS bid,
      CASE WHEN event_type = 'purchase' THEN (h[6] % 50000 * 0.01)::decimal(10, 2) END AS revenue,
      CASE WHEN h[5] % 11 > 0 THEN h[5] % 4 = 0 END AS is_mobile
    FROM (
      SELECT serial, [(hash(hash(serial, {seed}) || '-' || n) >> 2)::bigint FOR n IN range(8)] AS h,
        floor(pow(h[7] % 1000003 / 1000003.0, 3) * {user_count})::bigint AS u, (u * 7 + h[8] % 3) % 300 AS c
      FROM range({serials.start}, {serials.stop}) numbers(serial))"""


class DatasetModel:
    """A row is visible in the snapshots from its `first_sequence` up to, but not including, its `end_sequence`."""

    def __init__(self, database, name, parent=None, parent_snapshot=None):
        self.database, self.name = database, name
        if parent:
            for kind in ("events", "tables"):
                self.execute(
                    f"CREATE TABLE {name}_{kind} AS SELECT * REPLACE (0::bigint AS first_sequence, {NEVER} AS "
                    f"end_sequence) FROM ({parent.select_visible(kind, parent_snapshot)})"
                )
            return
        versions = "first_sequence bigint, end_sequence bigint"
        self.execute(f"CREATE TABLE {name}_tables (name text, key text, label text, {versions})")
        self.execute(
            f"CREATE TABLE {name}_events AS SELECT {COLUMNS}, 0::bigint AS first_sequence, {NEVER} AS end_sequence "
            f"FROM ({build_events_sql(range(0), range(DAY), 1, 0)})"
        )

    def execute(self, sql):
        with self.database.cursor() as cursor:
            return cursor.execute(sql).fetchall()

    def select_visible(self, kind="events", snapshot=NEVER - 1):
        return f"SELECT * FROM {self.name}_{kind} WHERE first_sequence <= {snapshot} AND {snapshot} < end_sequence"

    def delete_rows(self, sequence, condition, kind="events"):
        self.execute(
            f"UPDATE {self.name}_{kind} SET end_sequence = {sequence} WHERE end_sequence = {NEVER} AND ({condition})"
        )

    def add_absent_events(self, sequence, path):
        self.execute(
            f"INSERT INTO {self.name}_events SELECT {COLUMNS}, {sequence}, {NEVER} FROM '{path}' "
            f"WHERE serial NOT IN (SELECT serial FROM ({self.select_visible()}))"
        )

    def replace_events(self, sequence, path):
        self.delete_rows(sequence, f"serial IN (SELECT serial FROM '{path}')")
        self.add_absent_events(sequence, path)

    def erase_users(self, sequence, user_ids):
        self.delete_rows(sequence, f"user_id IN {user_ids}")
        self.delete_rows(sequence, f"name <> 'campaigns' AND key IN {user_ids}", "tables")

    def put_table(self, sequence, name, rows_sql):
        self.delete_rows(sequence, f"name = '{name}'", "tables")
        self.execute(f"INSERT INTO {self.name}_tables SELECT '{name}', *, {sequence}, {NEVER} FROM ({rows_sql})")

    def compute_rows(self, sql, snapshot, row_filter="true"):
        """Run `sql` over the relations `ads`, `crm`, `campaigns` and `tables` as a token with `row_filter` sees them."""
        return self.execute(f"""
        WITH ads AS (SELECT {COLUMNS} FROM ({self.select_visible("events", snapshot)}) WHERE {row_filter}),
          tables AS ({self.select_visible("tables", snapshot)}),
          crm AS (SELECT key AS user_id, label AS tier FROM tables WHERE name = 'crm'),
          campaigns AS (SELECT key AS campaign, label AS goal FROM tables WHERE name = 'campaigns')
        SELECT * FROM ({sql})""")
