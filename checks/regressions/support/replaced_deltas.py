"""A dataset `ads` on three nodes with live events that a load is going to replace."""

import time

import numpy as np
import pyarrow as pa

DATASET_PATH = "/v1/datasets/ads"
NODE_OPTIONS = ["--flush-interval", "1s", "--snapshot-retention", "1s"]
# Each of the 16 stores needs over 65,536 rows, or its base and its deltas are merged into one cached layer.
BASE_IDS = range(1_500_000)
LIVE_IDS = range(1_500_000, 2_000_000)


def send_events(cluster, method, path, event_ids, url_bytes):
    """Each event has a random `url` of `url_bytes` bytes of entropy."""
    ids = np.asarray(event_ids)
    content = np.random.default_rng().bytes(len(ids) * url_bytes).hex()
    table = pa.table(
        {
            "user_id": ids % 50_021,
            "timestamp": pa.array(1_790_000_000 + ids % 86_400, pa.timestamp("s", "UTC")),
            "event_type": ["click"] * len(ids),
            "event_id": ids,
            "url": [content[2 * url_bytes * index : 2 * url_bytes * (index + 1)] for index in range(len(ids))],
        }
    )
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table)
    headers = {"Content-Type": "application/vnd.apache.arrow.stream"}
    status, reply = cluster.request(method, path, sink.getvalue().to_pybytes(), headers, timeout=120)
    assert status == 200, reply


def stage_load(cluster, event_ids, url_bytes):
    """Return the path that commits the load."""
    path = f"{DATASET_PATH}/loads/{cluster.request('POST', DATASET_PATH + '/loads', {})[1]['load_id']}"
    send_events(cluster, "PUT", path + "/parts/0/attempts/1/slices/0", event_ids, url_bytes)
    part = {"attempt": 1, "slice_count": 1, "event_count": len(event_ids)}
    assert cluster.request("PUT", path + "/parts/0", part)[0] == 200
    return path + "/commit"


def list_run_paths(cluster):
    return {path for index in range(3) for path in cluster.get_data_directory(index).glob("replicas/*/*.run")}


def create_dataset(cluster, url_bytes):
    """Load BASE_IDS, send LIVE_IDS, and wait for their flush."""
    cluster.start_first_nodes(3)
    assert cluster.request("PUT", DATASET_PATH, {"properties": {"url": "string"}})[0] == 200
    assert cluster.request("POST", stage_load(cluster, BASE_IDS, 0), timeout=120)[0] == 200
    send_events(cluster, "POST", DATASET_PATH + "/events", LIVE_IDS, url_bytes)
    time.sleep(6)


def count_events(cluster, **fields):
    """Return the number of events. Each node then knows its share of the scans."""
    status, reply = cluster.query("ads", {"type": "count", "cache": False, **fields})
    assert status == 200, reply
    return reply["rows"][0]["events"]
