"""Writes that an earlier release parsed differently add nothing when they are repeated after the upgrade."""

import io
import subprocess

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from userseq import Client

from support.harness import REPOSITORY_DIRECTORY, Cluster, get_binary_path, wait_until

HEADER = "user_id,timestamp,event_type,revenue\n"
PARQUET_TYPE = "application/vnd.apache.parquet"


def upgrade_cluster(cluster):
    cluster.stop()
    cluster.binary_path = get_binary_path()
    cluster.start()


def count_events(cluster, dataset_name):
    """Return the number of events after every acknowledged commit."""
    cluster.request("PUT", "/v1/datasets/markers", {})
    body = "user_id,timestamp,event_type,event_id\nana,2026-11-01,click,1\n"
    sequence = cluster.request("POST", "/v1/datasets/markers/events", body, {"Content-Type": "text/csv"})[1]["sequence"]
    return cluster.query(dataset_name, {"type": "count", "min_snapshot": sequence})[1]["rows"][0]["events"]


def encode_parquet(values):
    row_count, body = len(values), io.BytesIO()
    columns = {"user_id": range(row_count), "timestamp": ["2026-11-01"] * row_count, "event_type": ["buy"] * row_count}
    pq.write_table(pa.table({**columns, "v": pa.array(values, pa.float32())}), body)
    return body.getvalue()


def create_csv_batch(property_type, value, column_name="v"):
    body = f"user_id;timestamp;event_type;{column_name}\nana;2026-11-01;buy;{value}\n"
    return {column_name: property_type}, "text/csv", body


@pytest.mark.releases
def test_repeated_batch_adds_nothing():
    batches = {
        "padded": create_csv_batch("integer", "01067"),
        "exponent": create_csv_batch("integer", "1.23457E+11"),
        "comma": create_csv_batch("decimal", "19,99"),
        "na": create_csv_batch("unknown", "NA"),
        "null": create_csv_batch("unknown", "NULL"),
        "id_property": create_csv_batch("string", "abc", "eventId"),
        "float_tie": ({"v": "decimal"}, PARQUET_TYPE, encode_parquet([2097152.25])),
        "float_label": ({"v": "string"}, PARQUET_TYPE, encode_parquet([123456792.0])),
    }

    def send_batch(name):
        _, content_type, body = batches[name]
        headers = {"Content-Type": content_type, "Idempotency-Key": f"the-first-batch-of-{name}"}
        return cluster.request("POST", f"/v1/datasets/{name}/events", body, headers)

    with Cluster(1, binary_path=get_binary_path("0.3.0")) as cluster:
        for name, (properties, _, _) in batches.items():
            assert cluster.request("PUT", f"/v1/datasets/{name}", {"properties": properties})[0] == 200
        first_replies = {name: send_batch(name) for name in batches}
        assert all(status == 200 for status, _ in first_replies.values()), first_replies
        upgrade_cluster(cluster)
        assert cluster.request("PUT", "/v1/datasets/null", {"properties": {"v": "string"}})[0] == 200
        for name in batches:
            status, reply = send_batch(name)
            assert status in (400, 409) or reply["sequence"] == first_replies[name][1]["sequence"], (name, reply)
            assert count_events(cluster, name) == 1, name


@pytest.mark.releases
def test_repeated_writes_of_previous_release_enter_neither_table_nor_recreated_dataset():
    def send_batch(name):
        headers = {"Content-Type": "text/csv", "Idempotency-Key": "batch-of-monday"}
        return cluster.request("POST", f"/v1/datasets/{name}/events", f"{HEADER}ana,2026-11-01,click,1\n", headers)

    def put_table(plan):
        headers = {"Content-Type": "text/csv", "Idempotency-Key": plan}
        return cluster.request(
            "PUT", "/v1/datasets/ads/tables/plans?key=user_id", f"user_id,plan\nana,{plan}\n", headers
        )

    def recreate_dataset(name):
        assert cluster.request("DELETE", f"/v1/datasets/{name}")[0] == 200
        assert cluster.request("PUT", f"/v1/datasets/{name}", {"properties": {"revenue": "decimal"}})[0] == 200

    with Cluster(1, binary_path=get_binary_path("0.4.0")) as cluster:
        for name in ("ads", "before", "after"):
            assert cluster.request("PUT", f"/v1/datasets/{name}", {"properties": {"revenue": "decimal"}})[0] == 200
            assert send_batch(name)[0] == 200
        first_sequence = put_table("free")[1]["sequence"]
        assert put_table("paid")[0] == 200
        recreate_dataset("before")
        upgrade_cluster(cluster)
        recreate_dataset("after")
        assert [send_batch(name)[0] for name in ("before", "after")] == [409, 409]
        status, reply = put_table("free")
        assert status == 409 or reply["sequence"] == first_sequence, reply


@pytest.mark.releases
@pytest.mark.parametrize(
    ("release", "file_name", "content", "event_count"),
    [
        ("0.2.0", "floats.parquet", encode_parquet([18.1015625, *np.random.default_rng(1).uniform(0, 100, 999)]), 1000),
        ("0.3.0", "number.csv", f"{HEADER}ana,2026-11-01,buy,19.90\n{HEADER}", 1),
        ("0.3.0", "date.csv", f"{HEADER}ana,2026-11-01,buy,13/03/2026\n{HEADER}", 1),
    ],
    ids=["float32", "number_beside_skipped_row", "date_beside_skipped_row"],
)
def test_reloaded_file_adds_nothing(release, file_name, content, event_count):
    with Cluster(1, binary_path=get_binary_path(release)) as cluster:
        path = cluster.write_file(file_name, content)
        options = ["--rejected-rows", cluster.directory / "rejected.ndjson"] if path.suffix == ".csv" else []
        cluster.run_checked_command("load", "ads", path, *options)
        upgrade_cluster(cluster)
        for command in ("load", "ingest"):
            (cluster.directory / "rejected.ndjson").unlink(missing_ok=True)
            result = cluster.run_command(command, "ads", path, *options)
            assert result.returncode == 0 or "--replace-from" in result.stderr, result.stderr
            assert count_events(cluster, "ads") == event_count


@pytest.mark.parametrize("client_name", ["python", "csv"])
def test_reload_adds_nothing_after_move_of_rounded_events(cluster, client_name):
    """Release 0.2.0 stored the revenue 1.0000001 as 1, in the first event of its sample."""
    sample_path = REPOSITORY_DIRECTORY / "crates/userseq/tests/samples/decimals-0.2.0.tar.gz"
    subprocess.run(["tar", "-xzf", sample_path, "-C", cluster.directory, "backup"], check=True)
    cluster.run_checked_command("restore", "old", cluster.directory / "backup")
    if client_name == "python":
        export_path = cluster.directory / "export"
        cluster.run_checked_command("export", "old", export_path)
        with Client(cluster.urls) as client:
            client.load("new", pa.concat_tables(map(pq.read_table, sorted(export_path.glob("*.parquet")))))
    else:
        content = cluster.request("GET", "/v1/datasets/old/export?format=csv")[1]
        cluster.run_checked_command("load", "new", cluster.write_file("export.csv", content))
    path = cluster.write_file("day.csv", f"{HEADER}ann,2026-11-01T10:00:00Z,click,1.0000001\n")
    result = cluster.run_command("load", "new", path)
    assert result.returncode == 0 or "--replace-from" in result.stderr, result.stderr
    assert count_events(cluster, "new") == 4


def format_bids(dates, revenues=("0.0000124", "0.0000121")):
    return HEADER + "".join(
        f"u{user},{date},bid,{revenue}\n" for user in range(5) for date in dates for revenue in revenues
    )


@pytest.mark.releases
@pytest.mark.parametrize("release", ["0.2.0", "0.3.0", "0.4.0"])
def test_rows_that_differ_in_seventh_decimal_place_count_once_after_upgrade(release):
    """The nodes are killed before a flush. Reloads follow the upgrade, a compaction with a restart, and restores."""
    old_file, old_batch = format_bids(["2026-03-01", "2099-01-01"]), format_bids(["2026-04-01"])

    def send_batch(content):
        status, reply = cluster.request("POST", "/v1/datasets/ads/events", content, {"Content-Type": "text/csv"})
        assert status == 200, reply

    def check_reloads(dataset_name, contents, expected_count):
        for command in ("ingest", "load"):
            for content in contents:
                result = cluster.run_command(command, dataset_name, cluster.write_file("rows.csv", content))
                assert result.returncode == 0 or "--append" in result.stderr, result.stderr
                assert count_events(cluster, dataset_name) == expected_count, (command, content)

    with Cluster(3, binary_path=get_binary_path(release)) as cluster:
        cluster.run_checked_command("load", "ads", cluster.write_file("old.csv", old_file))
        cluster.run_checked_command("backup", "ads", cluster.directory / "old-backup")
        send_batch(old_batch)
        upgrade_cluster(cluster)
        wait_until(lambda: cluster.query("ads", {"type": "count"})[0] == 200, 60, "the first answer")
        for revenue, expected_count in [("0.0000121", 35), ("0.0000124", 40)]:
            send_batch(format_bids(["2026-04-02"], [revenue]))
            assert count_events(cluster, "ads") == expected_count
        contents = [old_file, old_batch, format_bids(["2026-04-02"])]
        check_reloads("ads", contents, 40)
        cluster.run_checked_command("dataset", "compact", "ads")
        upgrade_cluster(cluster)
        cluster.run_checked_command("backup", "ads", cluster.directory / "new-backup")
        for name in ("old", "new"):
            cluster.run_checked_command("restore", name, cluster.directory / f"{name}-backup")
        check_reloads("ads", contents, 40)
        check_reloads("new", contents, 40)
        check_reloads("old", [old_file], 20)
