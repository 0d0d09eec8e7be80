"""A `numeric` with over 28 digits is sent in the binary format, which asyncpg always requests."""

from decimal import Decimal

import psycopg
import pytest

from support.sql_oracle import connect

EVENTS_CSV = (
    "user_id,timestamp,event_type,cost,rate\nana,2026-11-02T09:00:00Z,click,123456.333333333333,1.083333333333\n"
)


@pytest.mark.parametrize("is_binary", [True, False])
def test_sum_of_products_is_sent(cluster, is_binary):
    """The trigger is the binary format."""
    cluster.run_checked_command("load", "ads", cluster.write_file("events.csv", EVENTS_CSV))
    with connect(cluster) as connection:
        try:
            rows = connection.execute("SELECT sum(cost * rate) FROM ads", binary=is_binary).fetchall()
        except psycopg.Error as error:
            pytest.fail(f"expected the sum, actual error {error}")
    assert rows == [(Decimal(f"{123456333333333333 * 1083333333333}e-24"),)]


def test_numerics_and_their_arrays_are_exact_in_binary(cluster):
    texts = [
        "0",
        "1",
        "-1",
        "10000",
        "-100000000",
        "0.0001",
        "0.00000001",
        "-0.5",
        "12345.678",
        "9" * 26 + ".000000000001",
    ]
    constants = [f"CAST('{text}' AS numeric(38, 12))" for text in texts]
    with connect(cluster) as connection:
        sql = f"SELECT {', '.join(constants)}, ARRAY[{', '.join(constants)}, NULL]"
        *values, array = connection.execute(sql, binary=True).fetchone()
    assert values == [*map(Decimal, texts)]
    assert array == [*values, None]
