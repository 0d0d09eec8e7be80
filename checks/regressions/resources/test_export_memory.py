"""Exports, backups and restores stay within `--memory-limit`."""

import hashlib
import json
import random
import time

import numpy
import pyarrow
import pyarrow.parquet
import pytest

from support.harness import Cluster, has_exited
from support.memory_watchdog import MemoryWatchdog
from support.node_processes import list_exited_nodes

MAX_RESIDENT_BYTES = 1_500_000_000
MEMORY_LIMIT = 400_000_000
START_TIME = 1_780_000_000_000


EVENT_COUNT = 1_200_000
TYPE_COUNT = 200
PROPERTIES_PER_TYPE = 5


def write_events(path):
    generator = random.Random(1)
    with open(path, "w") as output:
        for event_id in range(EVENT_COUNT):
            type_index = generator.randrange(TYPE_COUNT)
            event = {
                "user_id": generator.randrange(50_000),
                "timestamp": "2026-05-01T00:00:00Z",
                "event_type": f"type_{type_index}",
                "event_id": event_id,
            }
            first_property = type_index * PROPERTIES_PER_TYPE
            for index in range(PROPERTIES_PER_TYPE):
                event[f"p{first_property + index}"] = [f"v{event_id % 50}", event_id % 100, event_id % 100 + 0.5][
                    index % 3
                ]
            output.write(json.dumps(event) + "\n")


@pytest.mark.slow
def test_backup_of_sparse_dataset_stays_within_memory_limit():
    """A backup of a sparse dataset stays within the memory limit.

    Steps: three nodes with `--memory-limit 1GB`. A watchdog stands in for the kernel's OOM killer: it kills a node
    whose anonymous memory exceeds 1.5 times the limit. Load 1.2 million events of 200 types, each type with five
    properties of its own. Run `userseq backup` with its defaults.
    """
    with Cluster(3, node_options=["--memory-limit", "1GB"]) as cluster:
        watchdog = MemoryWatchdog(cluster, MAX_RESIDENT_BYTES)
        write_events(cluster.directory / "events.ndjson")
        cluster.run_checked_command("load", "ads", cluster.directory / "events.ndjson")
        disk_bytes = cluster.request("GET", "/v1/cluster")[1]["nodes"][0]["disk_bytes"]
        print(f"after the load: disk_bytes={disk_bytes}, peak memory={watchdog.peak_bytes} bytes")
        backup = cluster.run_command("backup", "ads", cluster.directory / "backup", timeout=300)
        print(f"after the backup: peak memory={watchdog.peak_bytes} bytes")
        exited_nodes = list_exited_nodes(cluster)
        assert not exited_nodes and backup.returncode == 0, (
            f"nodes that exceeded {MAX_RESIDENT_BYTES} bytes: {exited_nodes}; backup exited with "
            f"{backup.returncode}: {backup.stderr.strip()[-200:]}"
        )


ROW_COUNT = 10_000_000


def create_url(index: int) -> str:
    return "https://example.com/" + hashlib.sha256(str(index).encode()).hexdigest()


# The timestamp, the event id and the URL of the row at an index.
BOTS = {
    "identical_rows": lambda index: (START_TIME, "", "/a"),
    "unique_urls": lambda index: (START_TIME + index * 7919 % ROW_COUNT, "", create_url(index)),
    "one_timestamp": lambda index: (START_TIME, "", create_url(index)),
    "one_event_id": lambda index: (START_TIME, "null-id", create_url(index)),
}


def check_bot(kind: str) -> None:
    with Cluster(1, node_options=["--memory-limit", str(MEMORY_LIMIT)]) as cluster:
        watchdog, path = MemoryWatchdog(cluster, 1.5 * MEMORY_LIMIT), cluster.directory / "bot.csv"
        user_count = 1
        with open(path, "w") as file:
            file.write("user_id,event_type,timestamp,event_id,url\n")
            rows = ((index % user_count, *BOTS[kind](index)) for index in range(ROW_COUNT))
            file.writelines("{},click,{},{},{}\n".format(*row) for row in rows)
        for _ in range(2):
            watchdog.run_command("load", "ads", path, "--threads", 1, "--on-conflict", "keep-first")
        path.unlink()
        watchdog.run_command("backup", "ads", cluster.directory / "backup")
        watchdog.run_command("restore", "copy", cluster.directory / "backup")
        counts = [watchdog.count_events(name) for name in ["ads", "copy"]]
        expected_count = user_count if kind == "one_event_id" else ROW_COUNT
        assert counts == [expected_count] * 2, f"{kind}: counted {counts}, expected {expected_count}"


@pytest.mark.parametrize("kind", BOTS)
@pytest.mark.slow
def test_bot_can_be_reloaded_and_restored(kind):
    """A bot can be reloaded and restored.

    Steps: one node with `--memory-limit 400MB`, and a watchdog that kills it at 1.5 times the limit. For each kind of
    bot, load its file twice, back the dataset up, and restore it.
    """
    check_bot(kind)


@pytest.mark.slow
def test_export_of_over_2_gib_of_text_ends_no_node():
    """An export of over 2 GiB of text ends no node.

    Steps: one node with `--memory-limit 16GB`. Put a user table of 1.1 million rows whose column has one of four
    documents of 40,000 bytes. Then `GET D/tables/crm/export`, which needs only the role `read`; `userseq backup` sends
    the same request.
    """
    row_count = 1_100_000
    document_bytes = 40_000
    with Cluster(1, node_options=["--memory-limit", "16GB"]) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {})[0] == 200
        path, user_ids = cluster.directory / "crm.parquet", numpy.arange(row_count)
        documents = [letter * document_bytes for letter in "abcd"]
        terms = pyarrow.DictionaryArray.from_arrays((user_ids % len(documents)).astype("int32"), documents)
        pyarrow.parquet.write_table(pyarrow.table({"user_id": user_ids, "terms": terms}), path)
        cluster.run_checked_command("table", "put", "ads", "crm", path, "--key", "user_id")
        status, _ = cluster.request("GET", "/v1/datasets/ads/tables/crm/export", timeout=150)
        time.sleep(2)
        log_lines = [
            line for log_path in cluster.directory.rglob("*.log") for line in log_path.read_text().splitlines()
        ]
        panic_lines = [line for line in log_lines if "panicked" in line or "overflow" in line]
        print(f"export status: {status}")
        assert not has_exited(cluster.pids[0]), f"the node exited: {panic_lines}"


@pytest.mark.slow
def test_parallel_backup_stays_within_memory_limit():
    """A parallel backup stays within the memory limit.

    Steps: one node with `--memory-limit 1GB`. A watchdog stands in for the kernel's OOM killer: it kills the node if
    its anonymous memory exceeds 1.5 times the limit. Load eight million events of `userseq generate --shape wide`, and
    back them up in eight files. `--file-events` only shortens the test: by default eight files are in progress from 32
    million events on.
    """
    backup_options = ["--file-events", "1000000"]
    with Cluster(1, node_options=["--memory-limit", "1GB"]) as cluster:
        watchdog = MemoryWatchdog(cluster, MAX_RESIDENT_BYTES)
        input_directory = cluster.directory / "events"
        cluster.run_checked_command("generate", input_directory, "--shape", "wide", "--events", "8e6")
        cluster.run_checked_command("load", "ads", input_directory, "--threads", "2")
        print(f"peak memory after the load: {watchdog.peak_bytes} bytes")
        backup = cluster.run_command("backup", "ads", cluster.directory / "backup", *backup_options, timeout=150)
        print(f"peak memory after the backup: {watchdog.peak_bytes} bytes")
        assert not list_exited_nodes(cluster) and backup.returncode == 0, (
            f"the node exceeded {MAX_RESIDENT_BYTES} bytes or the backup failed: {backup.stderr.strip()[-200:]}"
        )
