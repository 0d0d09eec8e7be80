"""The statements of the cookbook give DuckDB's answers."""

import re

import pytest

from support.harness import REPOSITORY_DIRECTORY, Cluster
from support.sql_oracle import assert_same_rows, connect, create_oracle

PAGE = (REPOSITORY_DIRECTORY / "docs/sql-cookbook.md").read_text()
RECIPES = dict(re.findall(r"^### (.*?)\n```sql\n(.*?)```", PAGE, re.DOTALL | re.MULTILINE))
VIEWS = {name: sql for sql, name in re.findall(r"```sql\n(CREATE VIEW (\w+) .*?)```", PAGE, re.DOTALL)}

# A user has bursts of events on three of 450 days, and an order can have two pixels and a refund.
DATA_SQL = """
CREATE TABLE ads AS SELECT (hash(i) % 700)::text AS user_id,
  timestamptz '2024-01-01 00:00:00Z' + to_days((hash(user_id, i % 3) % 450)::int) + to_seconds(hash(i, 1) % 40 * 600 + i) AS timestamp,
  ['impression', 'impression', 'impression', 'click', 'page_view', 'page_view', 'purchase', 'refund'][1 + (hash(i, 2) % 8)::int] AS event_type,
  'e' || i AS event_id, 'advertiser-' || hash(i * 3) % 2 AS advertiser,
  CASE WHEN event_type IN ('impression', 'click') THEN 'campaign-' || hash(i * 5) % 6 END AS campaign,
  CASE WHEN campaign IS NOT NULL THEN ['search', 'social', 'video'][1 + (hash(i * 7) % 3)::int] END AS channel,
  CASE WHEN event_type = 'impression' THEN ((hash(i * 11) % 900)::int * 0.00001)::decimal(10, 5) END AS cost,
  CASE WHEN event_type = 'page_view' THEN '/page-' || hash(i * 13) % 4 ||
    ['', '?utm_source=FB', '?utm_source=facebook&x=1', '?utm_source=google#top', '?utm_source=mail'][1 + i % 5] END AS url,
  CASE WHEN event_type IN ('purchase', 'refund') THEN 'order-' || user_id || '-' || i % 4 END AS order_id,
  CASE WHEN event_type = 'purchase' THEN ['tent', 'stove', 'map'][1 + (hash(i * 17) % 3)::int] END AS product,
  CASE WHEN order_id IS NOT NULL THEN ((hash(i * 19) % 30000)::int * 0.01)::decimal(10, 2) END AS revenue,
  CASE WHEN order_id IS NOT NULL THEN ['EUR', 'JPY'][1 + i % 2] END AS currency
FROM range(12000) numbers(i);
CREATE TABLE crm AS SELECT i::text AS user_id, 'tier-' || i % 3 AS tier, ['test', 'holdout'][1 + i % 2] AS arm FROM range(600) numbers(i);
CREATE TABLE spend AS SELECT 'campaign-' || i % 7 AS campaign, date '2024-01-01' + (i // 14)::int AS day,
  (1.25 + i // 7 % 5 // 2)::decimal(10, 2) AS amount FROM range(6300) numbers(i);
CREATE TABLE rates AS SELECT ['EUR', 'JPY'][1 + i % 2] AS currency, date '2024-01-01' + (i // 2)::int AS day,
  ((hash(i) % 9000)::int * 0.0001)::decimal(10, 4) AS rate FROM range(920) numbers(i) WHERE isodow(day) <= 5;
"""
# The equivalents of the views that call table functions, which DuckDB lacks.
ORACLE_VIEWS_SQL = """
CREATE MACRO credit_last_touches(impression_lookback) AS TABLE
WITH pairs AS (
  SELECT c.user_id, c.event_id AS conversion_event_id, c.timestamp AS conversion_timestamp,
    c.advertiser AS conversion_advertiser, c.product, c.revenue,
    t.timestamp AS touch_timestamp, t.campaign, t.channel AS touch_channel, t.event_id AS touch_id
  FROM ads c LEFT JOIN ads t ON t.user_id = c.user_id AND t.advertiser = c.advertiser AND t.timestamp <= c.timestamp
    AND c.timestamp - t.timestamp <= CASE t.event_type WHEN 'click' THEN interval '30 days' WHEN 'impression' THEN impression_lookback END
  WHERE c.event_type = 'purchase' QUALIFY rank() OVER (PARTITION BY c.event_id ORDER BY t.event_type) = 1)
SELECT *, (row_number() OVER (PARTITION BY conversion_event_id ORDER BY touch_timestamp DESC, length(touch_id) DESC, touch_id DESC) = 1)::int
  AS credit FROM pairs;
CREATE VIEW credits AS FROM credit_last_touches(NULL::interval);
CREATE VIEW weekly_credits AS SELECT campaign, CASE WHEN touch_id IS NOT NULL THEN product END AS conversion_product,
  CASE WHEN touch_id IS NOT NULL THEN date_trunc('week', conversion_timestamp)::date END AS period,
  count(*) AS conversions, sum(revenue) AS value
FROM credit_last_touches(interval '1 day') WHERE credit = 1 GROUP BY ALL;
"""


@pytest.fixture(scope="module")
def engines():
    with Cluster(3) as cluster, connect(cluster) as connection:
        oracle = create_oracle()
        oracle.execute(DATA_SQL + ORACLE_VIEWS_SQL)
        # DuckDB takes IGNORE NULLS within the parentheses.
        oracle.execute(VIEWS["purchases"].replace(") IGNORE NULLS", " IGNORE NULLS)"))
        for path, arguments in {
            "ads.parquet": ["load", "ads"],
            "crm.parquet": ["table", "put", "ads", "crm", "--key", "user_id"],
            "spend.csv": ["table", "put", "ads", "spend"],
            "rates.parquet": ["table", "put", "ads", "rates"],
        }.items():
            oracle.execute(f"COPY {path.partition('.')[0]} TO '{cluster.directory / path}'")
            cluster.run_checked_command(*arguments, cluster.directory / path)
        for sql in VIEWS.values():
            connection.execute(sql)
        yield connection, oracle


def test_purchases_of_days_without_rate_are_converted(engines):
    connection, oracle = engines
    rows = connection.execute(RECIPES["Monthly revenue at daily exchange rates, against the year before"]).fetchall()
    sql = """SELECT sum(revenue * rate) FROM ads ASOF JOIN rates ON rates.currency = ads.currency AND timestamp::date >= day
        WHERE event_type = 'purchase'"""
    assert sum(row[1] for row in rows) == oracle.execute(sql).fetchone()[0]


def test_every_recipe(engines, subtests):
    assert len(RECIPES) + len(VIEWS) == PAGE.count("```sql")
    for title, sql in RECIPES.items():
        with subtests.test(title):
            assert assert_same_rows(*engines, sql)
