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
]
OPEN_BUG = pytest.mark.xfail(
    raises=pytest.fail.Exception, reason="the constant is folded or coerced before the view binds it"
)


@pytest.mark.parametrize("index", range(len(DEFINITIONS)))
@pytest.mark.parametrize("has_trigger", [pytest.param(True, marks=OPEN_BUG), False])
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
