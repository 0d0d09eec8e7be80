"""A node that was paused during a widening returns sums that are up to 1,000,000 times too large.

Steps, on four nodes: load purchases whose integer `revenue` is 5. Pause the node that is no voter, and send it queries
for the sum. Through another node send a refund of 0.5, which widens the property to decimal, and five more batches.
Resume the node. With --control the refund is 1, so the type does not change.

Got: status 200 without a warning, and 400 purchases with a sum such as 1,370,000,630.
Expected: a sum of 5 for each purchase. An error is accepted too.

Cause: the resumed node answers before its catalog state has caught up, so it sends its old snapshot and its old schema
to the other replicas. They have merged the layers of that snapshot into a run that stores decimals, and
`Section::widen` (crates/storage/src/run/values.rs) reads the millionths as integers. The scan is at fault as in
`queued_query_reads_widened_integers`, but no query waits for admission here and the coordinator does not know the new
schema. A fix that compares schemas on the coordinator therefore leaves this case. It is the first lead of
KNOWN-BUGS.md.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, check, run_case, wait_until

REVENUE = 5
SUM_QUERY = {"type": "count", "events": {"event": "purchase"}, "sum": "revenue", "cache": False}


def send_events(cluster, dataset_name, rows, index):
    """Send `rows` to the node `index`, and wait until they are visible there."""
    body = "user_id,timestamp,event_type,event_id,revenue\n" + "\n".join(rows)
    path = f"/v1/datasets/{dataset_name}/events"
    status, reply = cluster.request("POST", path, body, {"Content-Type": "text/csv"}, index)
    assert status == 200, reply
    status, answer = cluster.query(dataset_name, {"type": "count", "min_snapshot": reply["sequence"]}, index)
    assert status == 200, answer


def format_purchases(event_id):
    return [f"{user_id},2026-11-01T10:00:00Z,purchase,{event_id},{REVENUE}" for user_id in range(200)]


def find_idle_non_voter(cluster):
    status = cluster.request("GET", "/v1/cluster")[1]
    urls = [node["url"].rstrip("/") for node in status["nodes"] if not node["voter"] and node["state"] == "up"]
    return urls[0] if len(urls) == 1 and status["under_replicated_partitions"] == 0 else None


def run_attempt(cluster, dataset_name):
    paused_index = cluster.urls.index(wait_until(lambda: find_idle_non_voter(cluster), 60, "a healthy cluster"))
    other_index = (paused_index + 1) % len(cluster.urls)
    assert cluster.request("PUT", f"/v1/datasets/{dataset_name}", {"properties": {"revenue": "integer"}})[0] == 200
    for event_id in range(2):
        send_events(cluster, dataset_name, format_purchases(event_id), paused_index)
    cluster.signal_node(paused_index, signal.SIGSTOP)
    with ThreadPoolExecutor(8) as executor:
        try:
            futures = [executor.submit(cluster.query, dataset_name, SUM_QUERY, paused_index, 90) for _ in range(8)]
            refund = f"0,2026-11-01T11:00:00Z,refund,1,{1 if IS_CONTROL else 0.5}"
            send_events(cluster, dataset_name, [refund], other_index)
            for event_id in range(2, 7):
                send_events(cluster, dataset_name, format_purchases(event_id), other_index)
        finally:
            cluster.signal_node(paused_index, signal.SIGCONT)
    rows = [answer["rows"][0] for status, answer in (future.result() for future in futures) if status == 200]
    for row in rows:
        expected = REVENUE * row["events"]
        check(row["sum"] == expected, f"{row['events']} purchases have the sum {row['sum']}, expected {expected}")
    time.sleep(2)
    return len(rows)


def case():
    with Cluster(node_count=4) as cluster:
        assert sum(run_attempt(cluster, f"shop{index}") for index in range(5)) > 0, "no query was answered"


run_case(case)
