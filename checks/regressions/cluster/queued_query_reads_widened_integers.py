"""A query that waits for admission while an integer property widens to decimal returns values 1,000,000 times too large.

Promises: an answer equals the reference over exactly its snapshot; integer widens to decimal.

Steps, on one node with default settings and no fault:
1. A live feed sends purchases with `revenue` 5. The property has the type integer.
2. A burst of slow queries on another dataset fills the 16 admission slots, so that later queries wait up to 5 s.
3. Clients ask for the count and the sum of `revenue` of the purchases, and for the purchases with `revenue` above 100.
4. While those queries wait, one refund with `revenue` 0.5 arrives, which widens the property to decimal.
   With --control the refund has `revenue` 1, so the type does not change.

Got: status 200 without a warning, with a sum up to 1,000,000 times too large, and purchases that pass `revenue > 100`.
Expected: a sum of 5 for each purchase, and no purchase above 100. An error is accepted too.

Cause: the query is parsed, and its snapshot chosen, before admission (crates/cluster/src/query/mod.rs, `pin_query`), so
it keeps the type integer. The replica then merges the young layers of that snapshot with later ones into a run that
stores the property as decimal, in millionths (crates/storage/src/build/source_reader.rs:173), and serves the old
snapshot from that run through a mask. `Section::widen` (crates/storage/src/run/values.rs:76) converts only from a stored
integer to a requested decimal, so the scan reads the millionths as integers.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, check, run_case

REVENUE = 5
BATCH_EVENT_COUNT = 200
SLOW_QUERY_COUNT = 24
SLOW_QUERY = {
    "type": "attribution",
    "conversion": {},
    "touches": [{}],
    "breakdown": ["campaign"],
    "limit": 1,
    "models": ["linear", "time_decay", "position_based"],
    "cache": False,
    "timeout": "5s",
}
SUM_QUERY = {"type": "count", "events": {"event": "purchase"}, "sum": "revenue", "cache": False}
FILTER_QUERY = {
    "type": "count",
    "cache": False,
    "events": {"event": "purchase", "where": [{"property": "revenue", "op": "gt", "value": 100}]},
}


def send_events(cluster, dataset_name, rows):
    body = "user_id,timestamp,event_type,event_id,revenue\n" + "\n".join(rows)
    status, reply = cluster.request("POST", f"/v1/datasets/{dataset_name}/events", body, {"Content-Type": "text/csv"})
    assert status in (200, 429), (status, reply)
    return status == 200


def feed_purchases(cluster, dataset_name, stop_event):
    for batch_index in range(1000):
        send_events(
            cluster,
            dataset_name,
            [
                f"{user_id},2026-11-01T10:00:00Z,purchase,{batch_index},{REVENUE}"
                for user_id in range(BATCH_EVENT_COUNT)
            ],
        )
        if stop_event.wait(0.2):
            return


def run_attempt(cluster, dataset_name):
    """Return the number of answers, and a description of each wrong one."""
    status, reply = cluster.request("PUT", f"/v1/datasets/{dataset_name}", {"properties": {"revenue": "integer"}})
    assert status == 200, reply
    stop_event = threading.Event()
    with ThreadPoolExecutor(100) as executor:
        feed = executor.submit(feed_purchases, cluster, dataset_name, stop_event)
        try:
            time.sleep(3)
            for _ in range(SLOW_QUERY_COUNT):
                executor.submit(cluster.query, "history", SLOW_QUERY, timeout=90)
            time.sleep(0.2)
            probes = [
                (query, executor.submit(cluster.query, dataset_name, query, timeout=90))
                for query in (SUM_QUERY, FILTER_QUERY) * 2
            ]
            time.sleep(0.2)
            assert send_events(cluster, dataset_name, [f"0,2026-11-01T11:00:00Z,refund,1,{1 if IS_CONTROL else 0.5}"])
            replies = [(query, *probe.result()) for query, probe in probes]
        finally:
            stop_event.set()
        feed.result()
    answer_count, errors = 0, []
    for query, status, answer in replies:
        if status != 200:
            print(f"status {status}: {answer}")
            continue
        answer_count += 1
        row, wait_seconds = answer["rows"][0], answer["stats"]["critical_path"]["admission_seconds"]
        print(f"snapshot {answer['snapshot']}, admitted after {wait_seconds:.1f} s: {row}")
        if query is SUM_QUERY and row["sum"] != REVENUE * row["events"]:
            errors.append(f"{row['events']} purchases have the sum {row['sum']}, expected {REVENUE * row['events']}")
        if query is FILTER_QUERY and row["events"] != 0:
            errors.append(f"{row['events']} purchases have revenue > 100, expected 0")
    return answer_count, errors


def case():
    with Cluster(node_count=1, thread_count=1) as cluster:
        input_directory = cluster.directory / "history"
        for arguments in (["generate", input_directory, "--events", "2e6"], ["load", "history", input_directory]):
            process = cluster.run_command(*arguments)
            assert process.returncode == 0, process.stderr
        total_answer_count = 0
        for attempt_index in range(3):
            answer_count, errors = run_attempt(cluster, f"shop{attempt_index}")
            check(not errors, "; ".join(errors))
            total_answer_count += answer_count
        assert total_answer_count > 0, "no probe query was answered"


run_case(case)
