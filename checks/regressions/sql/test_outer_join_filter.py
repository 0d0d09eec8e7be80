"""A filter that rejects the nulls of an outer join reaches the scan, as in release 0.5.0."""

import psycopg
import pytest

from support.harness import Cluster
from support.sql_oracle import EVENTS_SQL, TABLES, connect, create_oracle


@pytest.fixture(scope="module")
def engines():
    with Cluster(1, node_options=["--memory-limit", "1GB"]) as cluster:
        oracle = create_oracle()
        for name, sql in ("ads", EVENTS_SQL.format(rows=2_500_000, version=0)), ("campaigns", TABLES["campaigns"][1]):
            oracle.execute(f"CREATE TABLE {name} AS {sql}; COPY {name} TO '{cluster.directory / name}.parquet'")
        cluster.run_checked_command("load", "ads", cluster.directory / "ads.parquet")
        table_path = cluster.directory / "campaigns.parquet"
        cluster.run_checked_command("table", "put", "ads", "campaigns", "--key", "campaign", table_path)
        with connect(cluster) as connection:
            yield connection, oracle


@pytest.mark.slow
@pytest.mark.parametrize("condition", ["event_type = 'click'", "timestamp >= '2025-04-09'", "user_id = '4'"])
@pytest.mark.parametrize("has_trigger", [True, False])
def test_filter_on_nullable_side_reaches_scan(engines, has_trigger, condition):
    """The trigger is the word LEFT, which does not change the rows."""
    connection, oracle = engines
    sql = f"""SELECT advertiser, count(DISTINCT user_id) FROM campaigns {"LEFT" if has_trigger else ""} JOIN ads
        ON ads.campaign = campaigns.campaign WHERE {condition} GROUP BY 1 ORDER BY 1"""
    try:
        actual_rows = connection.execute(sql).fetchall()
    except psycopg.Error as error:
        pytest.fail(f"expected rows, actual error: {error}")
    assert actual_rows == oracle.execute(sql).fetchall()
