"""A statement has the rows that it has in PostgreSQL, or is refused."""

import pytest

EVENTS_CSV = "user_id,timestamp,event_type,event_id\nana,2026-11-01,click,b\nben,2026-11-01,click,a\n"
ORDER_BUG = pytest.mark.xfail(raises=pytest.fail.Exception, reason="the number is read as a column of the input")
ORDINALITY_BUG = pytest.mark.xfail(raises=pytest.fail.Exception, reason="a table function ignores WITH ORDINALITY")


def check_rows(cluster, sql, expected_rows, may_be_refused):
    status, reply = cluster.request("POST", "/v1/sql", {"sql": sql})
    assert status == 200 or (may_be_refused and status == 400), reply
    if status == 200 and reply["rows"] != expected_rows:
        pytest.fail(f"{sql}: expected {expected_rows}, actual {reply['rows']}")


@pytest.mark.parametrize("has_trigger", [pytest.param(True, marks=ORDER_BUG), False])
def test_number_in_order_of_aggregate_is_constant(cluster, has_trigger):
    """The trigger is a number as the first sort key. Otherwise that is another constant."""
    cluster.run_checked_command("load", "ads", cluster.write_file("events.csv", EVENTS_CSV))
    sql = f"SELECT string_agg(event_id, ',' ORDER BY {'1' if has_trigger else '1::int'}, event_id) FROM ads"
    check_rows(cluster, sql, [["a,b"]], may_be_refused=has_trigger)


@pytest.mark.parametrize("has_trigger", [pytest.param(True, marks=ORDINALITY_BUG), False])
def test_series_has_ordinality(cluster, has_trigger):
    """The trigger is `WITH ORDINALITY`. Otherwise a window numbers the rows."""
    sql = "SELECT *, row_number() OVER (ORDER BY item) FROM generate_series(5, 6) item ORDER BY 1"
    if has_trigger:
        sql = "SELECT * FROM generate_series(5, 6) WITH ORDINALITY ORDER BY 1"
    check_rows(cluster, sql, [[5, 1], [6, 2]], may_be_refused=has_trigger)
