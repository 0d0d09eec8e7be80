"""One item of an ordered `array_agg` needs no memory for the others."""

import psycopg
import pytest

from support.harness import Cluster
from support.sql_oracle import EVENTS_SQL, connect, create_oracle


@pytest.fixture(scope="module")
def engines():
    with Cluster(1, node_options=["--memory-limit", "1GB"]) as cluster:
        oracle = create_oracle()
        sql = EVENTS_SQL.format(rows=2_500_000, version=0)
        oracle.execute(f"CREATE TABLE ads AS {sql}; COPY ads TO '{cluster.directory}/ads.parquet'")
        cluster.run_checked_command("load", "ads", cluster.directory / "ads.parquet")
        with connect(cluster) as connection:
            yield connection, oracle


@pytest.mark.slow
@pytest.mark.parametrize("has_trigger", [True, False])
def test_item_of_ordered_array_fits_memory_budget(engines, has_trigger):
    """The trigger is a subscript other than 1."""
    connection, oracle = engines
    sql = f"SELECT (array_agg(event_id ORDER BY timestamp, event_id))[{2 if has_trigger else 1}] FROM ads"
    try:
        actual_rows = connection.execute(sql).fetchall()
    except psycopg.Error as error:
        pytest.fail(f"expected rows, actual error: {error}")
    assert actual_rows == oracle.execute(sql).fetchall()
