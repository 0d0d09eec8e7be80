"""`ROLLBACK` undoes the statements of its transaction, as in PostgreSQL, unless they were refused."""

import contextlib

import psycopg
import pytest

from support.sql_oracle import connect

XFAIL = pytest.mark.xfail(raises=pytest.fail.Exception, reason="a change of a view commits at once")
EVENTS_CSV = "user_id,timestamp,event_type,event_id\nana,2026-11-01T23:00:00Z,click,1\n"


@pytest.mark.parametrize("has_trigger", [True, False])
def test_rollback_restores_time_zone(cluster, has_trigger):
    """The trigger is `ROLLBACK` in place of `RESET ALL`. It is all that the pool of SQLAlchemy sends between borrowers."""
    cluster.run_checked_command("load", "ads", cluster.write_file("events.csv", EVENTS_CSV))
    with connect(cluster) as connection:
        connection.execute("BEGIN; SET timezone = 'Asia/Tokyo'")
        connection.execute("ROLLBACK" if has_trigger else "RESET ALL; COMMIT")
        [day] = connection.execute("SELECT timestamp::date::text FROM ads").fetchone()
    if day != "2026-11-01":
        pytest.fail(f"day of the event: expected 2026-11-01, actual {day}")


@pytest.mark.parametrize("has_trigger", [pytest.param(True, marks=XFAIL), False])
def test_failed_transaction_keeps_view(cluster, has_trigger):
    """The trigger is a `DROP VIEW` before the statement that fails, in place of `OR REPLACE`."""
    cluster.run_checked_command("load", "ads", cluster.write_file("events.csv", EVENTS_CSV))
    with connect(cluster) as connection:
        connection.execute("CREATE VIEW clicks AS SELECT user_id FROM ads")
        with pytest.raises(psycopg.Error), connection.transaction():
            if has_trigger:
                connection.execute("DROP VIEW clicks")
            connection.execute("CREATE OR REPLACE VIEW clicks AS SELECT misspelt_column FROM ads")
        rows = None
        with contextlib.suppress(psycopg.Error):
            rows = connection.execute("SELECT * FROM clicks").fetchall()
        connection.execute("DROP VIEW IF EXISTS clicks")
    if rows != [("ana",)]:
        pytest.fail(f"rows of the view after ROLLBACK: expected [('ana',)], actual {rows}")


@pytest.mark.parametrize(
    ("statements", "expected_zone"),
    [
        ("BEGIN; SET timezone = 'Asia/Tokyo'; COMMIT; ROLLBACK", "Asia/Tokyo"),
        ("SET timezone = 'Asia/Tokyo'; BEGIN; RESET ALL; BEGIN; ROLLBACK", "Asia/Tokyo"),
        ("BEGIN; SET timezone = 'Asia/Tokyo'; ROLLBACK", "UTC"),
    ],
)
def test_client_is_told_zone_after_transaction(cluster, statements, expected_zone):
    with connect(cluster) as connection:
        connection.execute(statements)
        assert connection.info.parameter_status("TimeZone") == expected_zone
        assert connection.execute("SHOW timezone").fetchone() == (expected_zone,)


@pytest.mark.xfail(raises=pytest.fail.Exception, reason="AND CHAIN starts no transaction")
def test_rollback_restores_zone_of_chained_transaction(cluster):
    with connect(cluster) as connection:
        connection.execute("BEGIN; COMMIT AND CHAIN; SET timezone = 'Asia/Tokyo'; ROLLBACK")
        if (zone := connection.execute("SHOW timezone").fetchone()[0]) != "UTC":
            pytest.fail(f"timezone: expected UTC, actual {zone}")
