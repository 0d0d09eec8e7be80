"""Narrow Kafka messages without ids take at most 12 bytes each."""

import csv
import io

import pytest

from support.harness import Cluster, wait_until
from support.kafka_broker import KafkaBroker, consume_until_end, count_events

EVENT_COUNT = 300_000
PARTITION_COUNT = 16
MAX_BYTES_PER_EVENT = 12
PROPERTIES = ["campaign=string", "channel=string", "page=string", "device=string", "revenue=decimal"]
OPEN_BUG = pytest.mark.xfail(raises=pytest.fail.Exception, reason="Without a topic id, the checksum adds 2 bytes")


def read_gauge(cluster, name):
    lines = cluster.request("GET", "/metrics")[1].decode().splitlines()
    return next(float(line.split()[1]) for line in lines if line.startswith(f"userseq_{name} "))


@pytest.mark.slow
@pytest.mark.parametrize("topic_id", [1, pytest.param(None, marks=OPEN_BUG)])
def test_compacted_topic_without_ids_is_small(topic_id):
    """Steps: consume a topic whose partitions start at offsets between one and two billion, and compact the dataset."""
    with Cluster(1) as cluster, KafkaBroker({"events": PARTITION_COUNT}, topic_id=topic_id) as broker:
        options = ["--events", EVENT_COUNT, "--bots", 0, "--file-format", "csv"]
        rows = csv.DictReader(io.StringIO(cluster.run_checked_command("generate", "-", *options).stdout))
        messages = [{name: value for name, value in row.items() if value and name != "event_id"} for row in rows]
        messages.sort(key=lambda message: message["timestamp"])
        for index, partition in enumerate(broker.topics["events"]):
            partition.start_offset = partition.end_offset = 1_000_000_000 + index * 60_000_000
            partition_messages = messages[index::PARTITION_COUNT]
            for start_index in range(0, len(partition_messages), 2000):
                broker.append_messages("events", index, partition_messages[start_index : start_index + 2000])
        cluster.run_checked_command("dataset", "put", "ads", *PROPERTIES)
        assert consume_until_end(cluster, broker.address).returncode == 0
        assert count_events(cluster) == EVENT_COUNT
        cluster.run_checked_command("dataset", "compact", "ads")
        wait_until(lambda: read_gauge(cluster, "delta_events") == 0, 60, "the compaction")
        bytes_per_event = read_gauge(cluster, "stored_bytes") / EVENT_COUNT
        if bytes_per_event > MAX_BYTES_PER_EVENT:
            pytest.fail(f"an event takes {bytes_per_event:.1f} bytes, expected at most {MAX_BYTES_PER_EVENT}")
