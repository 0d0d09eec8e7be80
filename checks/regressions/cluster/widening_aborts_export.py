"""A property that widens during an export aborts it, without any fault.

Steps, on one node with default settings:
1. Load 400,000 events. A live feed sends purchases with the integer `revenue` 5.
2. Start `GET D/export?format=arrow`, and stop reading after the headers, like a client on a slow link.
3. One refund with `revenue` 0.5 arrives, and the feed continues for 5 s. With --control the refund has `revenue` 1.
4. Read the rest of the export.

Got: the node aborts the connection midway, and logs "expected Int64 but found Decimal128(31, 12)".
A widening from unknown to string aborts it too.
Expected: the whole snapshot, as when a property is added meanwhile.

Cause: the writer keeps the schema of the export's start (crates/cluster/src/export.rs:227). The replica merges the
snapshot's young layers with later ones into a run that stores the property as decimal, and returns later pages with that
type. `RecordBatchEncoder::encode` (crates/formats/src/write/arrow.rs) only widens columns, so it rejects them.
"""

import http.client
import random
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow.ipc

from harness import IS_CONTROL, Cluster, check, run_case

LOADED_EVENT_COUNT, BATCH_EVENT_COUNT = 400_000, 200


def send_events(cluster, dataset_name, rows):
    body = "user_id,timestamp,event_type,event_id,revenue\n" + "\n".join(rows)
    status, reply = cluster.request("POST", f"/v1/datasets/{dataset_name}/events", body, {"Content-Type": "text/csv"})
    assert status == 200, (status, reply)


def feed_purchases(cluster, dataset_name, stop_event):
    for batch_index in range(1000):
        send_events(
            cluster,
            dataset_name,
            [f"{user_id},2026-11-01T10:00:00Z,purchase,{batch_index},5" for user_id in range(BATCH_EVENT_COUNT)],
        )
        if stop_event.wait(0.05):
            return


def run_attempt(cluster, dataset_name, path):
    assert cluster.request("PUT", f"/v1/datasets/{dataset_name}", {"properties": {"revenue": "integer"}})[0] == 200
    result = cluster.run_command("load", dataset_name, path)
    assert result.returncode == 0, result.stderr
    stop_event, connection = (
        threading.Event(),
        http.client.HTTPConnection(cluster.urls[0].removeprefix("http://"), timeout=60),
    )
    with ThreadPoolExecutor(1) as executor:
        feed = executor.submit(feed_purchases, cluster, dataset_name, stop_event)
        try:
            time.sleep(2)
            connection.connect()
            connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 128 << 10)
            connection.request("GET", f"/v1/datasets/{dataset_name}/export?format=arrow")
            response = connection.getresponse()
            assert response.status == 200, response.read()
            send_events(cluster, dataset_name, [f"0,2026-11-01T11:00:00Z,refund,1,{1 if IS_CONTROL else 0.5}"])
            time.sleep(5)
        finally:
            stop_event.set()
        feed.result()
    try:
        table = pyarrow.ipc.open_stream(response.read()).read_all()
    except (http.client.IncompleteRead, ConnectionError) as error:
        check(False, f"the export was aborted: {error!r}")
    status, answer = cluster.query(
        dataset_name, {"type": "count", "sum": "revenue", "snapshot": int(response.headers["Userseq-Snapshot"])}
    )
    assert status == 200, answer
    actual = (table.num_rows, sum(value for value in table["revenue"].to_pylist() if value is not None))
    expected = (answer["rows"][0]["events"], 5 * (answer["rows"][0]["events"] - LOADED_EVENT_COUNT))
    check(actual == expected, f"the export's row count and revenue are {actual}, expected {expected}")


def case():
    with Cluster(node_count=1) as cluster:
        rows = "".join(
            f"{user_id},2026-11-01T09:00:00Z,click,{random.randbytes(40).hex()}\n"
            for user_id in range(LOADED_EVENT_COUNT)
        )
        path = cluster.write_file("clicks.csv", "user_id,timestamp,event_type,event_id\n" + rows)
        for attempt_index in range(3):
            run_attempt(cluster, f"shop{attempt_index}", path)


run_case(case)
