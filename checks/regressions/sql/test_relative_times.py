"""All analyses of a statement resolve `now` to the time of the statement."""

import json
from datetime import UTC, datetime, timedelta

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.sql_oracle import connect

EVENT_COUNT = 600_000


@pytest.mark.parametrize("fields", [{"from": "now-1h"}, {"user_filters": [{"from": "now-1h"}]}])
def test_analysis_has_time_of_statement(cluster, fields):
    """For ten minutes, one user's event leaves the range each millisecond."""
    start = datetime.now(UTC) - timedelta(hours=1)
    times = [start + timedelta(milliseconds=index) for index in range(EVENT_COUNT)]
    table = pa.table({"user_id": range(EVENT_COUNT), "timestamp": times, "event_type": ["click"] * EVENT_COUNT})
    pq.write_table(table, cluster.directory / "events.parquet")
    cluster.run_checked_command("load", "ads", cluster.directory / "events.parquet")
    analysis = f"(SELECT events FROM analysis('ads', '{json.dumps({'type': 'count', **fields})}'))"
    sql = f"SELECT count(*), {analysis}, {analysis} FROM ads WHERE timestamp >= now() - interval '1 hour'"
    with connect(cluster) as connection:
        expected_count, *counts = connection.execute(sql).fetchone()
    assert expected_count > 0
    assert counts == [expected_count] * 2
