"""A quoted `timestamptz` in a view has the zone of the session that saved it."""

import psycopg
import pytest

from support.postgres_comparison import check_same_rows
from support.sql_oracle import connect

DEFINITIONS = [
    """SELECT count(*) FROM ads
        JOIN generate_series(timestamptz '2025-03-01', timestamptz '2025-03-03', interval '1 day') days(day)
        ON timestamp >= day AND timestamp < day + interval '1 day'""",
    "SELECT max(timestamp) FROM ads UNION ALL SELECT '2025-01-01'",
    "SELECT lag(timestamp, 1, '2025-01-01') OVER (ORDER BY event_id) FROM ads WHERE user_id = '4'",
    "SELECT lead(timestamp, 2, '2025-01-01 10:00:00') OVER (ORDER BY event_id) FROM ads WHERE user_id = '4'",
    "SELECT lag(event_type, 1, '2025-01-01') OVER (ORDER BY event_id) FROM ads WHERE user_id = '4'",
    "SELECT '2025-01-01' AS time, '2025-01-02' AS label UNION SELECT max(timestamp), max(event_type) FROM ads",
    "SELECT '2025-01-01' AS time UNION ALL SELECT max(timestamp) FROM ads UNION ALL SELECT '2025-02-01 03:00'",
    "SELECT '2025-01-01' AS time UNION ALL (SELECT max(timestamp) FROM ads UNION SELECT '2025-02-01')",
    "SELECT timestamptz '2024-12-31 15:00Z' AS time EXCEPT SELECT '2025-01-01'",
    "SELECT timestamptz '2024-12-31 15:00Z' AS time INTERSECT SELECT '2025-01-01'",
    "SELECT timestamp '2025-03-01' AS time UNION ALL SELECT '2025-01-01'",
    "SELECT * FROM (VALUES (timestamptz '2025-03-01'), ('2025-03-02'::timestamptz)) days(day)",
    "SELECT unnest('{2025-03-01,2025-03-02}'::timestamptz[]) AS day",
    "SELECT * FROM generate_series('2025-03-01'::timestamptz - interval '1 hour', '2025-03-02'::timestamptz, interval '5 hours') hour",
    "SELECT * FROM generate_series(timestamp '2025-03-01', timestamp '2025-03-03', interval '1 day') day",
    "SELECT * FROM generate_series(1, 3) number",
]


@pytest.mark.parametrize("index", range(len(DEFINITIONS)))
@pytest.mark.parametrize("has_trigger", [True, False])
def test_view_keeps_zone_of_time_constant(servers, has_trigger, index):
    """The trigger is a reader in another zone than the creator of the view."""
    cluster, postgres_address = servers
    options = "-c timezone=Asia/Tokyo"
    with (
        connect(cluster, options=options) as connection,
        psycopg.connect(postgres_address, autocommit=True, options=options) as postgres,
    ):
        for server in connection, postgres:
            server.execute(f"CREATE OR REPLACE VIEW view_{index} AS {DEFINITIONS[index]}")
    reader_options = "-c timezone=America/New_York" if has_trigger else options
    check_same_rows(servers, f"SELECT * FROM view_{index}", options=reader_options)
