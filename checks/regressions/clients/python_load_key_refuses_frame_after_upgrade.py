"""After the upgrade from 0.3.0, a keyed Python `load` of the same frame gets 409 if that was filtered or has over a million rows.

Steps: on the released build, load two pandas frames with keys, by the requests of its Python client. One is filtered, so its
index is no range; the other has 1,100,000 rows. Upgrade, and repeat both loads. With --control the frames are small and unfiltered.

Got: 409 "whose input differs; use a new key". With a new key, a `replace_range` deletes the events that have arrived since.
Expected: the first commit. docs/guarantees.md: a load's key lasts a day. CHANGELOG.md excepts only Polars frames with nested text.

Cause: the fallback of `_begin_load` (python/src/userseq/client.py) is not the fingerprint of 0.3.0. It hashes the table without
`__index_level_0__`, and `fingerprint_table` cuts it with the present `split_table`, which has a row limit and trims dictionaries.
"""

import zlib

import pandas as pd
import pyarrow as pa
from userseq import Client, RequestError

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case


def create_frame(row_count):
    return pd.DataFrame(
        {"user_id": range(row_count), "timestamp": 1790000000, "event_type": pd.Categorical(["view"] * row_count)}
    )


def load_as_released_client(cluster, dataset_name, frame):
    """Send `frame`, which is below 32 MiB, as one slice. Return the sequence of the commit."""
    table = pa.RecordBatchReader.from_stream(frame).read_all().replace_schema_metadata().combine_chunks()
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table)
    body, path = bytes(sink.getvalue()), f"/v1/datasets/{dataset_name}/loads"
    request = {"dataset": {"properties": {}}, "fingerprint": zlib.crc32(body)}
    path += f"/{cluster.request('POST', path, request, {'Idempotency-Key': 'night'})[1]['load_id']}"
    headers = {"Content-Type": "application/vnd.apache.arrow.stream"}
    status, reply = cluster.request("PUT", f"{path}/parts/0/attempts/1/slices/0", body, headers)
    assert status == 200, reply
    cluster.request("PUT", f"{path}/parts/0", {"attempt": 1, "slice_count": 1, "event_count": len(frame)})
    return cluster.request("POST", f"{path}/commit")[1]["sequence"]


def case():
    frames = {
        "filtered": create_frame(3) if IS_CONTROL else create_frame(10).iloc[[0, 1, 5]],
        "large": create_frame(1000 if IS_CONTROL else 1_100_000),
    }
    with Cluster(1, binary_path=get_binary_path("USERSEQ_RELEASED_BIN")) as cluster:
        sequences = {name: load_as_released_client(cluster, name, frame) for name, frame in frames.items()}
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        outcomes = {}
        with Client(cluster.urls) as client:
            for name, frame in frames.items():
                try:
                    outcomes[name] = client.load(name, frame, idempotency_key="night").sequence
                except RequestError as error:
                    outcomes[name] = str(error)
        check(outcomes == sequences, f"the repeated loads gave {outcomes}, expected the sequences {sequences}")


run_case(case)
