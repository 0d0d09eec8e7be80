"""The snapshot of an interrupted backup at most doubles the disk use of the nodes."""

import time

import duckdb
import pytest

from support.harness import Cluster
from support.s3_server import BUCKET_URL, S3Server

EVENT_COUNT = 200_000
CORRECTION_COUNT = 12
# The pinned base, the current one, and a margin for the corrections, which add up to a quarter of the events.
MAX_SIZE_RATIO = 3


def load_events(cluster, condition, cost_offset):
    path = cluster.directory / "events.parquet"
    duckdb.sql(
        f"""COPY (SELECT i % 20000 AS user_id, TIMESTAMP '2026-11-01' + to_seconds(i) AS timestamp, i AS event_id,
            'click' AS event_type, (hash(i) % 1000000)::bigint + {cost_offset} AS cost
            FROM range({EVENT_COUNT}) AS numbers(i) WHERE {condition}) TO '{path}'"""
    )
    cluster.run_checked_command("load", "ads", path)


def measure_replica_bytes(cluster):
    time.sleep(10)
    return sum(path.stat().st_size for path in (cluster.directory / "cluster/node-0/replicas").glob("*/*"))


def refuse_upload(handler):
    if is_upload := handler.command == "PUT":
        handler.send_reply(403, b"<Error><Code>AccessDenied</Code></Error>")
    return is_upload


@pytest.mark.extended
@pytest.mark.parametrize("has_trigger", [True, False])
def test_failed_backup_at_most_doubles_disk_use(has_trigger):
    """Steps: with the trigger, a backup fails at its first upload. Twelve loads then correct 2% of the events each."""
    with S3Server() as server, Cluster(1, ["--flush-interval", "2s", "--snapshot-retention", "2s"]) as cluster:
        load_events(cluster, "true", 0)
        initial_bytes = measure_replica_bytes(cluster)
        if has_trigger:
            server.intercept_request = refuse_upload
        assert cluster.run_command("backup", "ads", f"{BUCKET_URL}/backup").returncode == int(has_trigger)
        for index in range(CORRECTION_COUNT):
            load_events(cluster, f"i // {EVENT_COUNT // 50} = {index}", 1)
            time.sleep(5)
        size_ratio = measure_replica_bytes(cluster) / initial_bytes
        if size_ratio > MAX_SIZE_RATIO:
            pytest.fail(f"expected at most {MAX_SIZE_RATIO} times {initial_bytes} bytes, actual {size_ratio:.1f} times")
