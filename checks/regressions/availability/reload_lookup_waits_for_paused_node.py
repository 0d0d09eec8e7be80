"""One paused node of six stalls live batches on healthy nodes for 11 s, if a property has a date.

Steps: six nodes, and a dataset with the `string` property `check_in`. Each node but the first is paused in turn, and the first gets
a batch of 500 new events without an `event_id`, whose `check_in` is `2026-03-01`. The script ends at the first slow batch. A batch
without a date, sent at the same time, is the reference for the time of a commit.
Got: the batch takes about 11 s, until the paused node is declared down. The reference takes 0.02 s, as both do in release 0.3.0.
Expected: a silent replica fails over within a second, as it does in a query.
Cause: `request_events` (crates/cluster/src/event_lookup.rs) asks one replica at a time, with `bulk_rpc_timeout` (120 s) and no
hedge. Every row with an ISO date or time, `NA` or `1.250` in a property and no `event_id` is looked up before it is written.
Control: `check_in` is `monday`.
"""

import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, check, run_case


def time_batch(cluster, check_in, timestamp):
    events = [
        {"user_id": f"u{index}", "timestamp": timestamp, "event_type": "book", "check_in": check_in}
        for index in range(500)
    ]
    started_at = time.monotonic()
    body = "\n".join(map(json.dumps, events))
    status, reply = cluster.request(
        "POST", "/v1/datasets/ads/events", body, {"Content-Type": "application/x-ndjson"}, timeout=150
    )
    assert status == 200, reply
    return time.monotonic() - started_at


def case():
    with Cluster(6) as cluster, ThreadPoolExecutor() as executor:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"check_in": "string"}})[0] == 200
        time_batch(cluster, "monday", 1790000000)
        time.sleep(2)
        for index in range(5, 0, -1):
            cluster.signal_node(index, signal.SIGSTOP)
            reference = executor.submit(time_batch, cluster, "sunday", 1790000100 + index)
            seconds = time_batch(cluster, "monday" if IS_CONTROL else "2026-03-01", 1790000200 + index)
            reference_seconds = reference.result()
            cluster.signal_node(index, signal.SIGCONT)
            check(
                seconds < reference_seconds + 3,
                f"with node {index} paused, the batch took {seconds:.2f} s, and one without a date {reference_seconds:.2f} s",
            )
            time.sleep(2)


run_case(case)
