"""A query that runs for longer than the snapshot retention returns a snapshot that has already expired.

Promise: docs/queries.md: each snapshot that a query returned "is kept for at least a minute after that", unless the
node was cut off from the catalog; docs/cli.md: the retention "restarts when a slow query returns the snapshot".

Steps, on one node with default settings and no fault:
1. Load 16 million generated events, and send a small live batch every second.
2. Start one long query with `"timeout": "10m"`.
3. For 85 s, other clients run short queries, which are served first. With --control they run for 10 s.
4. As soon as the long query is answered, send another query with its `snapshot`.

Got: 410 `snapshot_expired`, less than a second after the node returned that snapshot.
Expected: 200.

Cause: nothing retains a snapshot while a query runs. The retention (75 s) is renewed only when the answer is ready
(crates/cluster/src/query/mod.rs:95, `retain_snapshot`), which cannot restore a snapshot below the floor. For the same
reason a query of several rounds that outlasts the retention starts again twice, and ends with 503 `partition_unavailable`
although every node is up.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, check, run_case

RETENTION_SECONDS = 75
SHORT_QUERY_SECONDS = 10 if IS_CONTROL else RETENTION_SECONDS + 10
SHORT_QUERY_CLIENT_COUNT = 4
SHORT_QUERY = {"type": "count", "breakdown": ["campaign", "device"], "limit": 1, "cache": False}
LONG_QUERY = {
    "type": "attribution",
    "conversion": {},
    "touches": [{}],
    "breakdown": ["campaign"],
    "limit": 1,
    "models": ["linear", "time_decay", "position_based", "shapley"],
    "timeout": "10m",
}


def feed_events(cluster, stop_event):
    for batch_index in range(600):
        body = f"user_id,timestamp,event_type,event_id\n1,2026-11-01T10:00:00Z,click,live-{batch_index}\n"
        cluster.request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})
        if stop_event.wait(1):
            return


def run_short_queries(cluster, stop_event):
    deadline = time.monotonic() + SHORT_QUERY_SECONDS
    # The delay gives them newer snapshots than that of the long query.
    stop_event.wait(2)
    while time.monotonic() < deadline and not stop_event.is_set():
        cluster.query("ads", SHORT_QUERY)


def case():
    with Cluster(node_count=1, thread_count=1) as cluster, ThreadPoolExecutor(SHORT_QUERY_CLIENT_COUNT + 1) as executor:
        input_directory = cluster.directory / "events"
        for arguments in (["generate", input_directory, "--events", "16e6"], ["load", "ads", input_directory]):
            process = cluster.run_command(*arguments)
            assert process.returncode == 0, process.stderr
        stop_event = threading.Event()
        try:
            executor.submit(feed_events, cluster, stop_event)
            for _ in range(SHORT_QUERY_CLIENT_COUNT):
                executor.submit(run_short_queries, cluster, stop_event)
            status, answer = cluster.query("ads", LONG_QUERY, timeout=600)
            assert status == 200, answer
            status, reply = cluster.query("ads", {"type": "count", "snapshot": answer["snapshot"]})
        finally:
            stop_event.set()
        elapsed_seconds = answer["stats"]["elapsed_seconds"]
        print(f"the long query returned snapshot {answer['snapshot']} after {elapsed_seconds:.0f} s")
        check(status != 410, f"the snapshot that a query returned after {elapsed_seconds:.0f} s has expired: {reply}")
        assert status == 200, reply
        assert IS_CONTROL or elapsed_seconds > RETENTION_SECONDS, f"the long query took only {elapsed_seconds:.0f} s"


run_case(case)
