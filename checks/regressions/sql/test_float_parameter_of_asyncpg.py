"""asyncpg sends a float for a `numeric` parameter with all its digits, of which 19.99 has 50."""

import asyncio
from decimal import Decimal

import asyncpg
import pytest

XFAIL = pytest.mark.xfail(raises=pytest.fail.Exception, reason="no decimal type holds both operands")
EVENTS_CSV = "user_id,timestamp,event_type,event_id,quantity,price\nana,2026-11-01,purchase,1,20,1.5\n"


@pytest.mark.parametrize("value", [pytest.param(19.99, marks=XFAIL), Decimal("19.99")])
@pytest.mark.parametrize("condition", ["sum(quantity) > $1", "sum(price * $1) > 20"])
def test_float_is_accepted_beside_numeric(cluster, condition, value):
    async def count_rows():
        connection = await asyncpg.connect(host="127.0.0.1", port=cluster.first_port, user="ana")
        try:
            return len(await connection.fetch(f"SELECT user_id FROM ads GROUP BY 1 HAVING {condition}", value))
        except asyncpg.PostgresError as error:
            pytest.fail(f"{condition} with {value!r}: expected one row, actual {error}")
        finally:
            await connection.close()

    cluster.run_checked_command("load", "ads", cluster.write_file("events.csv", EVENTS_CSV))
    assert asyncio.run(count_rows()) == 1
