"""A date in a standalone table stays that date."""

from datetime import datetime

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.harness import Cluster

EVENTS_CSV = "user_id,timestamp,event_type,event_id\nana,2025-03-01T02:00:00Z,click,1\n"


@pytest.mark.parametrize("has_trigger", [True, False])
def test_date_keeps_its_day(has_trigger):
    """The trigger is a time in another row of the column."""
    content = f"starts,amount\n2025-03-01,1\n2025-03-03{'T10:00:00Z' if has_trigger else ''},2\n"
    with Cluster(1) as cluster:
        cluster.run_checked_command("load", "ads", cluster.write_file("events.csv", EVENTS_CSV))
        path = cluster.write_file("flights.csv", content)
        cluster.run_checked_command("table", "put", "ads", "flights", path, "--timezone", "Europe/Paris")
        body = {"sql": "SELECT starts::date FROM flights WHERE amount = 1", "variables": {"timezone": "Europe/Paris"}}
        actual_rows = cluster.request("POST", "/v1/sql", body)[1]["rows"]
    if actual_rows != [["2025-03-01"]]:
        pytest.fail(f"expected [['2025-03-01']], actual {actual_rows}")


@pytest.mark.parametrize("is_spark_file", [True, False])
def test_midnight_has_zone_of_other_hours(cluster, is_spark_file):
    """Spark's timestamps are in UTC, and those of other writers in `--timezone`. The column `day` has only midnights."""
    cluster.run_checked_command("load", "ads", cluster.write_file("events.csv", EVENTS_CSV))
    table = pa.table({"hour": [datetime(2025, 3, 1, hour) for hour in range(2)], "day": [datetime(2025, 3, 1)] * 2})
    path = cluster.directory / "spend.parquet"
    with pq.ParquetWriter(path, table.schema, use_deprecated_int96_timestamps=True, store_schema=False) as writer:
        writer.write_table(table)
        if is_spark_file:
            writer.add_key_value_metadata({"org.apache.spark.sql.parquet.row.metadata": "{}"})
    cluster.run_checked_command("table", "put", "ads", "spend", path, "--timezone", "Europe/Paris")
    rows = cluster.request("POST", "/v1/sql", {"sql": "SELECT hour, day FROM spend ORDER BY 1"})[1]["rows"]
    hours = ["2025-02-28T23:00:00Z", "2025-03-01T00:00:00Z", "2025-03-01T01:00:00Z"]
    assert rows == [[hour, "2025-03-01"] for hour in (hours[1:] if is_spark_file else hours[:2])]
