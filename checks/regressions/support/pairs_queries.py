"""The queries of the feature-pair check. Each has a DuckDB statement that was written from docs/queries.md."""

import dataclasses
import datetime
import json
import math
from collections.abc import Callable

from support.pairs_model import DAY, HISTORY_END, HISTORY_START

CONDITIONS = [
    ([], "true"),
    ([], "true"),
    ([{"property": "channel", "op": "eq", "value": "search"}], "channel = 'search'"),
    ([{"property": "channel", "op": "ne", "value": "video"}], "channel IS DISTINCT FROM 'video'"),
    ([{"property": "is_mobile", "op": "eq", "value": False}], "NOT is_mobile"),
    ([{"property": "advertiser", "op": "in", "value": ["a0", "a1"]}], "advertiser IN ('a0', 'a1')"),
    ([{"property": "campaign", "op": "starts_with", "value": "c1"}], "campaign LIKE 'c1%'"),
    ([{"property": "bid", "op": "ge", "value": 40}], "bid >= 40"),
]


@dataclasses.dataclass
class Query:
    kind: str
    # A native query, or SQL in which `DATASET` stands for the dataset's name. None is an export.
    body: dict | str | None
    expected_sql: str
    extract_rows: Callable = lambda reply: reply["rows"]
    uses_tables: bool = False


def format_time(microseconds):
    epoch = datetime.datetime(1970, 1, 1, tzinfo=datetime.UTC)
    return (epoch + datetime.timedelta(microseconds=microseconds)).isoformat()


def parse_time(text):
    epoch = datetime.datetime(1970, 1, 1, tzinfo=datetime.UTC)
    return (datetime.datetime.fromisoformat(text) - epoch) // datetime.timedelta(microseconds=1)


def draw_range(rng):
    """Return the fields `from` and `to`, and the same as a condition."""
    if rng.random() < 0.25:
        return {}, "true"
    end = rng.choice([HISTORY_END, rng.randrange(HISTORY_START + 5 * DAY, HISTORY_END)])
    start, end = format_time(end - rng.choice([1, 7, 30, 30, 70]) * DAY), format_time(end)
    return {"from": start, "to": end}, f"timestamp >= timestamptz '{start}' AND timestamp < timestamptz '{end}'"


def draw_matcher(rng, event_type):
    conditions, sql = rng.choice(CONDITIONS)
    return {"event": event_type, "where": conditions}, f"event_type = '{event_type}' AND {sql}"


def draw_reach(rng):
    (bounds, in_range), (matcher, matches) = draw_range(rng), draw_matcher(rng, rng.choice(["impression", "click"]))
    breakdown = rng.choice([["campaign"], ["campaign"], ["campaign", "channel"], ["bid"], ["advertiser"]])
    group, limit = ", ".join(breakdown), rng.choice([7, 10000])
    return Query(
        "reach",
        {"type": "count", "events": matcher, "breakdown": breakdown, "limit": limit, **bounds},
        f"""SELECT {group}, count(*), count(DISTINCT user_id) FROM ads WHERE {matches} AND {in_range} GROUP BY ALL
        ORDER BY count(*) DESC, {", ".join(name + " NULLS FIRST" for name in breakdown)} LIMIT {limit}""",
        lambda reply: [(*row["group"], row["events"], row["users"]) for row in reply["rows"]],
    )


def draw_first_time(rng):
    (bounds, in_range), (matcher, matches) = draw_range(rng), draw_matcher(rng, "purchase")
    return Query(
        "first_time",
        {"type": "count", "events": matcher, "first_time": True, "interval": "day", "sum": "revenue", **bounds},
        f"""SELECT timestamp::date::text, count(*), sum(revenue) FROM (SELECT * FROM ads WHERE {matches}
        QUALIFY row_number() OVER (PARTITION BY user_id ORDER BY timestamp) = 1) WHERE {in_range} GROUP BY 1""",
        lambda reply: [(row["period"], row["events"], row["sum"]) for row in reply["rows"]],
    )


def draw_funnel(rng):
    (bounds, in_range), (matcher, matches) = draw_range(rng), draw_matcher(rng, "impression")
    breakdown, held_step_count = rng.choice([([], 0), (["channel"], 0), (["campaign"], 2), (["campaign"], 3)])
    days, group = rng.choice([1, 7, 30]), "".join(f"a.{name}, " for name in breakdown)
    body = {"type": "funnel", "steps": [matcher, {"event": "click"}, {"event": "purchase"}], "window": f"{days}d"}
    if held_step_count:
        body["hold_constant"] = {"property": "campaign", "steps": [1, 2, 3][:held_step_count]}
        matches += " AND campaign IS NOT NULL"
    joins, counts = "", "count(DISTINCT a.user_id)"
    for step, (previous, name, event_type) in enumerate([("a", "b", "click"), ("b", "c", "purchase")], 2):
        joins += f"""ASOF LEFT JOIN (SELECT * FROM ads WHERE event_type = '{event_type}') {name}
        ON a.user_id = {name}.user_id AND coalesce({previous}.timestamp, 'infinity') <= {name}.timestamp """
        joins += f"AND a.campaign = {name}.campaign " if step <= held_step_count else ""
        counts += f", count(DISTINCT a.user_id) FILTER ({name}.timestamp <= a.timestamp + to_hours({24 * days}))"
    return Query(
        "held_funnel" if held_step_count else "funnel",
        {**body, "breakdown": breakdown, **bounds},
        f"SELECT {group}{counts} FROM (SELECT * FROM ads WHERE {matches} AND {in_range}) a {joins} GROUP BY ALL",
        lambda reply: [(*row["group"], *row["users"]) for row in reply["rows"]],
    )


def draw_adjacent_funnel(rng):
    (bounds, in_range), (matcher, matches) = draw_range(rng), draw_matcher(rng, "impression")
    return Query(
        "adjacent_funnel",
        {"type": "funnel", "order": "adjacent", "steps": [matcher, {"event": "click"}], "window": "7d", **bounds},
        f"""SELECT count(DISTINCT user_id), count(DISTINCT user_id) FILTER (is_followed) FROM (
          SELECT *, lead(event_type) OVER w = 'click' AND lead(timestamp) OVER w <= timestamp + to_hours(168) AS is_followed
          FROM ads WINDOW w AS (PARTITION BY user_id ORDER BY timestamp)) WHERE {matches} AND {in_range}""",
        lambda reply: [row["users"] for row in reply["rows"]],
    )


def draw_retention(rng):
    (bounds, in_range), (matcher, matches) = draw_range(rng), draw_matcher(rng, "click")
    return Query(
        "retention",
        {"type": "retention", "start": matcher, "return": {"event": "impression"}, "periods": 30, **bounds},
        f"""WITH starts AS (SELECT user_id, min(timestamp) AS start FROM ads WHERE {matches} AND {in_range} GROUP BY 1)
        SELECT start::date::text, -1, count(*) FROM starts GROUP BY 1 UNION ALL
        SELECT start::date::text, timestamp::date - start::date AS period, count(DISTINCT user_id)
        FROM starts JOIN ads USING (user_id) WHERE event_type = 'impression' AND timestamp >= start AND period <= 30
        GROUP BY 1, 2""",
        lambda reply: [
            (row["cohort"], period, user_count)
            for row in reply["rows"]
            for period, user_count in enumerate([row["cohort_size"], *row["users"]], -1)
            if user_count
        ],
    )


def draw_paths(rng):
    (bounds, in_range), (matcher, matches) = draw_range(rng), draw_matcher(rng, "purchase")
    direction, sign = rng.choice([("forward", 1), ("backward", -1)])
    body = {"type": "paths", "anchor": matcher, "direction": direction, "depth": 3, "collapse_repeats": False}
    return Query(
        "paths",
        {**body, "window": "7d", "limit": 1000, **bounds},
        f"""SELECT path, count(*) FROM (
          SELECT array_to_string(list(event_type ORDER BY distance)[1:4], ' ') AS path FROM (
            SELECT user_id, event_type, {sign} * (epoch_us(timestamp) - epoch_us(anchor)) AS distance FROM ads JOIN (
              SELECT user_id, min(timestamp) AS anchor FROM ads WHERE {matches} AND {in_range} GROUP BY 1) USING (user_id))
          WHERE distance BETWEEN 0 AND {7 * DAY} GROUP BY user_id) GROUP BY 1""",
        lambda reply: [(" ".join(row["path"]), row["users"]) for row in reply["rows"]],
    )


def draw_attribution(rng):
    (bounds, in_range), (matcher, matches) = draw_range(rng), draw_matcher(rng, "click")
    model, days = rng.choice(["last_touch", "first_touch", "linear", "time_decay"]), rng.choice([7, 30])
    weight = {
        "last_touch": "(age = min(age) OVER w)::int",
        "first_touch": "(age = max(age) OVER w)::int",
        "linear": "1",
        "time_decay": f"pow(2, -age::double / {7 * DAY})",
    }[model]
    body = {"type": "attribution", "conversion": {"event": "purchase"}, "value": "revenue", "models": [model]}
    ungrouped_body = body | {"touches": [{**matcher, "lookback": f"{days}d"}], **bounds}
    body = ungrouped_body | {"breakdown": ["campaign"]}
    credits = f"""SELECT campaign, sum(credit), sum(credit * revenue) FROM (
      SELECT *, weight::double / sum(weight) OVER (PARTITION BY serial) AS credit FROM (
        SELECT *, {weight} AS weight FROM (
          SELECT c.serial, c.revenue, t.campaign, epoch_us(c.timestamp) - epoch_us(t.timestamp) AS age
          FROM (SELECT * FROM ads WHERE event_type = 'purchase' AND {in_range}) c
          JOIN (SELECT * FROM ads WHERE {matches}) t USING (user_id) WHERE age BETWEEN 0 AND {days * DAY})
        WINDOW w AS (PARTITION BY serial))) WHERE credit > 0 GROUP BY 1"""
    return rng.choice(
        [
            Query(
                "attribution",
                body,
                credits,
                lambda reply: [(*row["group"], row["conversions"], row["value"]) for row in reply["rows"]],
            ),
            Query(
                "sql_analysis",
                f"SELECT campaign, conversions, value FROM analysis('DATASET', '{json.dumps(body)}') WHERE is_attributed",
                credits,
            ),
            Query(
                "sql_touches",
                "SELECT touch_campaign, sum(credit), sum(value) FROM attributed_touches('DATASET', "
                f"'{json.dumps(ungrouped_body)}') WHERE credit > 0 AND touch_serial IS NOT NULL GROUP BY 1",
                credits,
            ),
        ]
    )


def draw_new_users(rng):
    cutoff = format_time(rng.randrange(HISTORY_START, HISTORY_END))
    user_filter = {"event": "purchase", "to": cutoff, "max_count": 0}
    return Query(
        "user_filter",
        {"type": "count", "from": cutoff, "user_filters": [user_filter], "breakdown": ["event_type"]},
        f"""SELECT event_type, count(*), count(DISTINCT user_id) FROM ads WHERE timestamp >= '{cutoff}' AND user_id NOT IN
        (SELECT user_id FROM ads WHERE event_type = 'purchase' AND timestamp < '{cutoff}') GROUP BY 1""",
        lambda reply: [(*row["group"], row["events"], row["users"]) for row in reply["rows"]],
    )


def draw_table_count(rng):
    bounds, in_range = draw_range(rng)
    joins = "LEFT JOIN crm USING (user_id) LEFT JOIN campaigns USING (campaign)"
    expected_sql = (
        f"SELECT tier, goal, count(*), count(DISTINCT user_id) FROM ads {joins} WHERE {in_range} GROUP BY 1, 2"
    )
    if rng.random() < 0.5:
        sql = expected_sql.replace("FROM ads", "FROM DATASET").replace("JOIN c", "JOIN DATASET.c")
        return Query("sql_tables", sql, expected_sql, uses_tables=True)
    return Query(
        "tables",
        {"type": "count", "breakdown": ["crm.tier", "campaigns.goal"], **bounds},
        expected_sql,
        lambda reply: [(*row["group"], row["events"], row["users"]) for row in reply["rows"]],
        uses_tables=True,
    )


def draw_timeline(rng):
    user_id = rng.choice([*map(str, range(10, 40, 2)), *(f"person-{number}-id" for number in range(11, 41, 2))])
    return Query(
        "timeline",
        {"type": "timeline", "user_id": user_id, "limit": 1000},
        f"""SELECT epoch_us(timestamp), event_id, serial, advertiser, bid FROM ads WHERE user_id = '{user_id}'
        ORDER BY timestamp LIMIT 1000""",
        lambda reply: [
            (
                parse_time(row["timestamp"]),
                row["event_id"],
                *map(row["properties"].get, ("serial", "advertiser", "bid")),
            )
            for row in reply["rows"]
        ],
    )


def draw_sql(rng):
    _, in_range = draw_range(rng)
    sql = rng.choice(
        [
            f"""SELECT advertiser, event_type, count(*), count(DISTINCT user_id), count(event_id), count(auction_id),
            sum(serial), sum(bid), sum(revenue) FROM ads WHERE {in_range} GROUP BY 1, 2""",
            f"SELECT count(*) FROM ads WHERE {in_range}",
            f"""SELECT event_type, previous_type, count(*) FROM (SELECT event_type,
            lag(event_type) OVER (PARTITION BY user_id ORDER BY timestamp) AS previous_type FROM ads WHERE {in_range}) t
            GROUP BY 1, 2""",
            f"""SELECT user_id, count(*), sum(bid) FROM ads WHERE {in_range} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20""",
            f"""SELECT channel, count(*) FROM ads a WHERE event_type = 'click' AND {in_range} AND NOT EXISTS (SELECT 1
            FROM ads b WHERE b.user_id = a.user_id AND b.event_type = 'purchase') GROUP BY 1""",
            f"""SELECT user_id, count(*), max(serial) FROM ads WHERE user_id IN ('bot', '{2 * rng.randrange(20)}')
            AND {in_range} GROUP BY 1""",
            f"SELECT serial, campaign FROM ads WHERE event_type = 'purchase' AND {in_range} ORDER BY timestamp LIMIT 50",
        ]
    )
    return Query("sql", sql.replace("FROM ads", "FROM DATASET"), sql)


def create_audience_query(name):
    return Query(
        "audience",
        {"type": "count", "user_filters": [{"audience": name}], "breakdown": ["event_type"]},
        f"""SELECT event_type, count(*), count(DISTINCT user_id) FROM ads
        WHERE user_id IN (SELECT key FROM tables WHERE name = '{name}') GROUP BY 1""",
        lambda reply: [(*row["group"], row["events"], row["users"]) for row in reply["rows"]],
    )


QUERY_GENERATORS = [
    *[draw_reach, draw_funnel, draw_sql] * 3,
    *[draw_attribution] * 2,
    *[
        draw_first_time,
        draw_adjacent_funnel,
        draw_retention,
        draw_paths,
        draw_new_users,
        draw_table_count,
        draw_timeline,
    ],
]


def find_difference(rows, expected_rows):
    """Return the first pair of different rows, or None. Numbers that are not whole have the tolerance of credit."""

    def sort_rows(unsorted_rows):
        converted = [
            [cell if isinstance(cell, (str, int, type(None))) else float(cell) for cell in row] for row in unsorted_rows
        ]
        return sorted(
            converted,
            key=lambda row: [(cell is None, cell or 0) if not isinstance(cell, str) else (False, cell) for cell in row],
        )

    def is_equal(cell, expected):
        if isinstance(expected, float) and isinstance(cell, (int, float)):
            return math.isclose(cell, expected, rel_tol=1e-9, abs_tol=1e-6)
        return cell == expected

    for row, expected_row in zip(sort_rows(rows), sort_rows(expected_rows)):
        if len(row) != len(expected_row) or not all(map(is_equal, row, expected_row)):
            return f"row {row}, expected {expected_row}; {len(rows)} rows, expected {len(expected_rows)}"
    return None if len(rows) == len(expected_rows) else f"{len(rows)} rows, expected {len(expected_rows)}"
