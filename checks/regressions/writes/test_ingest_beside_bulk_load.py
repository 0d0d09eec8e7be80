"""A feed that sends small files with `ingest FILE` neither waits for a bulk load nor blocks the declaration of a key."""

import itertools
import json
import threading
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest

from support.harness import Cluster, wait_until

WRITER_COUNT = 4
ATTEMPT_COUNT = 3


def write_history_file(cluster, row_count):
    path = cluster.directory / "history.parquet"
    duckdb.sql(f"""COPY (SELECT i % 100000 AS user_id, 1793491200 + i % 86399 AS timestamp, 'view' AS event_type,
        i AS event_id, 'a' || i AS auction FROM range({row_count}) numbers(i)) TO '{path}'""")
    return path


def ingest_click(cluster, number, is_file):
    """Send one click of a later day as a file or as standard input, and return the sequence of its commit."""
    content = f"user_id,timestamp,event_type,event_id,auction\nana,2026-11-05,click,{number},b{number}\n"
    source = cluster.write_file(f"{number}.csv", content) if is_file else "-"
    result = cluster.run_checked_command("ingest", "ads", source, "--format", "json", input=content, timeout=600)
    return json.loads(result.stdout)["sequence"]


def list_loads(cluster):
    return cluster.request("GET", "/v1/datasets/ads/loads")[1]["loads"]


@pytest.mark.slow
@pytest.mark.parametrize("has_trigger", [True, False])
def test_small_ingest_commits_before_large_load(has_trigger):
    """Steps: ingest two clicks, one after the other, once a large load begins its commit. The trigger is that each is a file."""
    with Cluster(1) as cluster, ThreadPoolExecutor(1) as executor:
        cluster.run_checked_command("dataset", "put", "ads", "auction=string")
        arguments = ("load", "ads", write_history_file(cluster, 24_000_000), "--format", "json")
        load = executor.submit(cluster.run_checked_command, *arguments, timeout=600)
        wait_until(lambda: any(it["state"] != "open" for it in list_loads(cluster)), 600, "the commit of the load")
        sequences = [ingest_click(cluster, number, has_trigger) for number in range(2)]
        load_sequence = json.loads(load.result().stdout)["sequence"]
    if max(sequences) > load_sequence:
        pytest.fail(f"expected both commits before the load's sequence {load_sequence}, actual {sequences}")


@pytest.mark.slow
@pytest.mark.parametrize("has_trigger", [True, False])
def test_key_is_declared_beside_ingest(has_trigger):
    """Steps: declare a key while writers repeat `ingest`. The trigger is that they send files, and not standard input."""
    with Cluster(1) as cluster, ThreadPoolExecutor(WRITER_COUNT) as executor:
        cluster.run_checked_command("load", "ads", write_history_file(cluster, 6_000_000), timeout=600)
        numbers, sequences, is_done = itertools.count(), [], threading.Event()

        def ingest_clicks():
            while not is_done.is_set():
                sequences.append(ingest_click(cluster, next(numbers), has_trigger))

        writers = [executor.submit(ingest_clicks) for _ in range(WRITER_COUNT)]
        try:
            for attempt in range(1, ATTEMPT_COUNT + 1):
                wait_until(lambda count=attempt * WRITER_COUNT: len(sequences) >= count, 120, "further commits")
                result = cluster.run_command("dataset", "put", "ads", "--key", "auction", timeout=600)
                if result.returncode == 0:
                    break
        finally:
            is_done.set()
        for writer in writers:
            writer.result()
    if result.returncode != 0:
        assert "is committing" in result.stderr, result.stderr
        pytest.fail(f"expected a key within {ATTEMPT_COUNT} attempts, actual {result.stderr!r}")
