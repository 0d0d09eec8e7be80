"""Writes whose generated ids have changed since release 0.5.0 add nothing to the events that it has stored."""

import json

import numpy as np
import pyarrow as pa
import pytest
from userseq import Client, RequestError

from support.harness import Cluster, get_binary_path
from support.kafka_broker import count_events

pytestmark = pytest.mark.releases


def upgrade_cluster(cluster):
    cluster.stop()
    cluster.binary_path = get_binary_path()
    cluster.start()


def test_batch_with_offsets_adds_nothing_after_upgrade():
    def send_batch(source):
        offsets = {"source": source, "partitions": [{"partition": 0, "from": None, "to": 2}]}
        headers = {"Content-Type": "text/csv", "Userseq-Offsets": json.dumps(offsets)}
        body = b"user_id,timestamp,event_type\n" + b"ana,2026-11-01T10:00:00Z,view\n" * 2
        assert cluster.request("POST", "/v1/datasets/ads/events", body, headers)[0] == 200

    with Cluster(1, binary_path=get_binary_path("0.5.0")) as cluster:
        cluster.run_checked_command("dataset", "put", "ads", "--append")
        send_batch("first")
        upgrade_cluster(cluster)
        send_batch("second")
        assert count_events(cluster) == 2


def test_frame_with_empty_ids_adds_nothing_after_upgrade():
    columns = {"user_id": [1, 2, 3], "timestamp": [1_790_000_000] * 3, "event_type": ["view"] * 3}
    frame = pa.table(columns | {"event_id": ["e1", "", "NULL"]})
    with Cluster(1, binary_path=get_binary_path("0.5.0")) as cluster, Client(cluster.urls) as client:
        client.load("ads", frame, append=True)
        upgrade_cluster(cluster)
        assert client.load("ads", frame).inserted_count == 0
        assert count_events(cluster) == 3


@pytest.mark.extended
def test_frame_is_split_for_memory_only_in_new_dataset():
    """The slices decide the ids in an upgraded dataset, so a node with more memory would store the rows again."""
    indexes = np.arange(500_000)
    user_ids = pa.DictionaryArray.from_arrays(indexes.astype("int32") % 2, ["a" * 400, "b" * 400])
    frame = pa.table({"user_id": user_ids, "timestamp": indexes + 1_790_000_000, "event_type": ["view"] * len(indexes)})
    options = {"binary_path": get_binary_path("0.5.0"), "node_options": ["--memory-limit", "512MB"]}
    with Cluster(1, **options) as cluster, Client(cluster.urls) as client:
        client.load("upgraded", frame.slice(0, 1), append=True)
        upgrade_cluster(cluster)
        with pytest.raises(RequestError, match="raise --memory-limit"):
            client.load("upgraded", frame)
        assert client.load("new", frame).event_count == frame.num_rows
