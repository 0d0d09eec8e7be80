"""A `numeric` with over 28 digits is sent in the binary format, which asyncpg always requests."""

from decimal import Decimal

import psycopg
import pytest

from support.sql_oracle import connect

EVENTS_CSV = (
    "user_id,timestamp,event_type,cost,rate\nana,2026-11-02T09:00:00Z,click,123456.333333333333,1.083333333333\n"
)
OPEN_BUG = pytest.mark.xfail(raises=pytest.fail.Exception, reason="the encoder converts it to a 96-bit decimal")


@pytest.mark.parametrize("is_binary", [pytest.param(True, marks=OPEN_BUG), False])
def test_sum_of_products_is_sent(cluster, is_binary):
    """The trigger is the binary format."""
    cluster.run_checked_command("load", "ads", cluster.write_file("events.csv", EVENTS_CSV))
    with connect(cluster) as connection:
        try:
            rows = connection.execute("SELECT sum(cost * rate) FROM ads", binary=is_binary).fetchall()
        except psycopg.Error as error:
            pytest.fail(f"expected the sum, actual error {error}")
    assert rows == [(Decimal(f"{123456333333333333 * 1083333333333}e-24"),)]
