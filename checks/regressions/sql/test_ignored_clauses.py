"""A statement has the rows that it has in PostgreSQL, or is refused."""

import psycopg
import pytest

from support.harness import Cluster, get_binary_path

EVENTS_CSV = "user_id,timestamp,event_type,event_id\nana,2026-11-01,click,b\nben,2026-11-01,click,a\n"


def check_rows(cluster, sql, expected_rows, may_be_refused):
    status, reply = cluster.request("POST", "/v1/sql", {"sql": sql})
    assert status == 200 or (may_be_refused and status == 400), reply
    if status == 200 and reply["rows"] != expected_rows:
        pytest.fail(f"{sql}: expected {expected_rows}, actual {reply['rows']}")


@pytest.mark.parametrize("has_trigger", [True, False])
def test_number_in_order_of_aggregate_is_constant(cluster, has_trigger):
    """The trigger is a number as the first sort key. Otherwise that is another constant."""
    cluster.run_checked_command("load", "ads", cluster.write_file("events.csv", EVENTS_CSV))
    sql = f"SELECT string_agg(event_id, ',' ORDER BY {'1' if has_trigger else '1::int'}, event_id) FROM ads"
    check_rows(cluster, sql, [["a,b"]], may_be_refused=has_trigger)


@pytest.mark.parametrize("has_trigger", [True, False])
def test_series_has_ordinality(cluster, has_trigger):
    """The trigger is `WITH ORDINALITY`. Otherwise a window numbers the rows."""
    sql = "SELECT *, row_number() OVER (ORDER BY item) FROM generate_series(5, 6) item ORDER BY 1"
    if has_trigger:
        sql = "SELECT * FROM generate_series(5, 6) WITH ORDINALITY ORDER BY 1"
    check_rows(cluster, sql, [[5, 1], [6, 2]], may_be_refused=has_trigger)


@pytest.mark.parametrize(
    "relation",
    [
        "generate_series(5, 6)",
        "(SELECT 1) one, LATERAL generate_series(5, 6)",
        "unnest(ARRAY[5, 6])",
        """analysis('ads', '{"type": "count"}')""",
    ],
)
@pytest.mark.parametrize("prefix", ["", "CREATE VIEW numbered AS "])
def test_ordinality_is_refused_by_name(connection, prefix, relation):
    with pytest.raises(psycopg.Error, match="not supported: WITH ORDINALITY"):
        connection.execute(f"{prefix}SELECT * FROM {relation} WITH ORDINALITY")


@pytest.mark.releases
@pytest.mark.parametrize("query", ["SELECT * FROM generate_series(5, 6) WITH ORDINALITY", "SELECT 'a'::text[]"])
def test_backup_restores_with_view_that_is_no_longer_supported(cluster, query):
    with Cluster(1, binary_path=get_binary_path("0.5.0")) as old_cluster:
        old_cluster.run_checked_command("load", "ads", old_cluster.write_file("events.csv", EVENTS_CSV))
        old_cluster.run_checked_command("sql", f"CREATE VIEW old AS SELECT item.* FROM ads, ({query}) item")
        old_cluster.stop()
        old_cluster.binary_path = get_binary_path()
        old_cluster.start()
        old_cluster.run_checked_command("backup", "ads", cluster.directory / "backup")
    cluster.run_checked_command("restore", "ads", cluster.directory / "backup")
    check_rows(cluster, "SELECT count(*) FROM ads", [[2]], may_be_refused=False)
    assert "not supported" in cluster.run_command("sql", "SELECT * FROM old").stderr
    cluster.run_checked_command("sql", "DROP VIEW old")
