"""Files that are loaded on both sides of an upgrade, and exports of an upgraded dataset."""

from datetime import UTC, datetime

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.harness import Cluster, get_binary_path, wait_until

pytestmark = pytest.mark.releases


def upgrade_cluster(cluster):
    cluster.stop()
    cluster.binary_path = cluster.nodes[0]["argv"][0] = get_binary_path()
    cluster.restart_nodes(0)
    wait_until(lambda: cluster.query("ads", {"type": "count"})[0] == 200, 30, "the upgraded node to answer")


def write_spark_file(path, user_id):
    """Write the INT96 timestamps and the metadata key of Spark."""
    row = {"user_id": user_id, "timestamp": datetime(2026, 11, 2, 10, tzinfo=UTC), "event_type": "click"}
    table = pa.Table.from_pylist([{**row, "event_id": "1", "signup_day": datetime(2026, 10, 1, tzinfo=UTC)}])
    with pq.ParquetWriter(path, table.schema, use_deprecated_int96_timestamps=True, store_schema=False) as writer:
        writer.write_table(table)
        writer.add_key_value_metadata({"org.apache.spark.sql.parquet.row.metadata": "{}"})
    return path


@pytest.mark.parametrize("has_trigger", [True, False])
def test_spark_midnight_stays_one_group(has_trigger):
    """Steps: load one Spark file before an upgrade and one after it, with `--timezone UTC` as the trigger."""
    options = ["--timezone", "UTC"] if has_trigger else []
    with Cluster(1, binary_path=get_binary_path("0.5.0")) as cluster:
        cluster.run_checked_command("load", "ads", write_spark_file(cluster.directory / "1.parquet", "ana"), *options)
        upgrade_cluster(cluster)
        cluster.run_checked_command("load", "ads", write_spark_file(cluster.directory / "2.parquet", "ben"), *options)
        groups = [
            row["group"] for row in cluster.query("ads", {"type": "count", "breakdown": ["signup_day"]})[1]["rows"]
        ]
        if len(groups) != 1:
            pytest.fail(f"expected one group, actual {groups}")


OPEN_BUG = pytest.mark.xfail(raises=pytest.fail.Exception, reason="Files give the property another name than it has")


@pytest.mark.parametrize(
    ("has_trigger", "operation"),
    [
        *((False, operation) for operation in ["reload", "columns", "report"]),
        (True, "columns"),
        *(pytest.param(True, operation, marks=OPEN_BUG) for operation in ["reload", "report"]),
    ],
)
def test_reserved_property_survives_copies(has_trigger, operation):
    """Steps: upgrade a dataset of 0.4.0 whose property is `_generated_id` with the trigger. Then load its export into
    it, export that property, or run a report on it after a restore.
    """
    name = "_generated_id" if has_trigger else "source_id"
    with Cluster(1, binary_path=get_binary_path("0.4.0")) as cluster:
        path = cluster.write_file(
            "events.csv", f"user_id,timestamp,event_type,event_id,{name}\nana,2026-11-01,click,1,a\n"
        )
        cluster.run_checked_command("load", "ads", path)
        cluster.run_checked_command("report", "save", "ads", "ids", f'{{"type": "count", "breakdown": ["{name}"]}}')
        upgrade_cluster(cluster)
        output_directory = cluster.directory / "output"
        if operation == "columns":
            cluster.run_checked_command("export", "ads", output_directory, "--columns", name)
            column_names = pq.read_table(output_directory).column_names
            if not any(column_name.startswith(name) for column_name in column_names):
                pytest.fail(f"expected a column of the property {name!r}, actual {column_names}")
            return
        if operation == "reload":
            cluster.run_checked_command("export", "ads", output_directory)
            result = cluster.run_command("load", "ads", output_directory)
        else:
            cluster.run_checked_command("backup", "ads", output_directory)
            cluster.run_checked_command("restore", "restored", output_directory)
            result = cluster.run_command("report", "run", "restored", "ids")
        if result.returncode != 0:
            pytest.fail(f"expected exit code 0, actual {result.returncode}: {result.stderr}")
