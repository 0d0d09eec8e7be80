"""A replica that is briefly paused makes a load report erased events as replaced.

Steps: the dataset has 5,000 clicks, and an open load has the same 5,000. Pause one follower for about two seconds. Meanwhile
send four live batches, erase the users of the clicks, wait until the erasure is published, and begin the commit of the load.
The control does not pause the node.

Got: `replaced_count` up to 5,000 and `inserted_count` down to 0, although the dataset had none of the events when the commit
began. A repeated commit returns the same counts.
Expected: `inserted_count` 5,000 and `replaced_count` 0.

Cause: a store that lags behind the published snapshot counts without waiting (`find_last_unapplied_sequence`,
crates/cluster/src/replica/preparation.rs), and `sum_counts` (crates/cluster/src/load/commit.rs) takes the largest
`replaced_count` of each range. That assumes that a lagging store has fewer events, which is false after a deletion.
"""

import signal
import threading
import time

from harness import IS_CONTROL, Cluster, check, run_case, wait_until

CSV_HEADERS = {"Content-Type": "text/csv"}
CLICK_COUNT = 5000
ATTEMPT_COUNT = 3


def format_csv(row_count, event_type):
    rows = (f"user{index},2026-11-02T10:00:00Z,{event_type},{index}\n" for index in range(row_count))
    return "user_id,timestamp,event_type,event_id\n" + "".join(rows)


def commit_load_after_erasure(cluster, dataset_path):
    nodes = cluster.request("GET", "/v1/cluster")[1]["nodes"]
    leader_index = next(cluster.urls.index(node["url"].rstrip("/")) for node in nodes if node["leader"])
    paused_index = (leader_index + 1) % 3

    def send(method, path, body=None, headers=None):
        status, reply = cluster.request(method, path, body, headers, index=leader_index)
        assert status == 200, f"{method} {path}: {status} {reply}"
        return reply

    def wait_until_published(sequence):
        wait_until(lambda: send("GET", "/v1/cluster/snapshot")["snapshot"] >= sequence, 60, f"snapshot {sequence}")

    clicks, backlog = format_csv(CLICK_COUNT, "click"), [format_csv(100_000, f"view{index}") for index in range(4)]
    send("PUT", dataset_path, {})
    wait_until_published(send("POST", f"{dataset_path}/events", clicks, CSV_HEADERS)["sequence"])
    load_path = f"{dataset_path}/loads/{send('POST', f'{dataset_path}/loads', {})['load_id']}"
    send("PUT", f"{load_path}/parts/0/attempts/1/slices/0", clicks, CSV_HEADERS)
    send("PUT", f"{load_path}/parts/0", {"attempt": 1, "slice_count": 1, "event_count": CLICK_COUNT})
    time.sleep(1)
    if not IS_CONTROL:
        cluster.signal_node(paused_index, signal.SIGSTOP)
    for batch in backlog:
        send("POST", f"{dataset_path}/events", batch, CSV_HEADERS)
    user_ids = [f"user{index}" for index in range(CLICK_COUNT)]
    wait_until_published(send("POST", f"{dataset_path}/deletions", {"user_ids": user_ids})["sequence"])
    resumption = threading.Timer(0.3, cluster.signal_node, [paused_index, signal.SIGCONT])
    resumption.start()
    report = send("POST", f"{load_path}/commit")
    resumption.join()
    return report


def case():
    with Cluster() as cluster:
        for attempt in range(ATTEMPT_COUNT):
            report = commit_load_after_erasure(cluster, f"/v1/datasets/ads{attempt}")
            check(
                (report["inserted_count"], report["replaced_count"]) == (CLICK_COUNT, 0),
                f"the load reported {report}, expected inserted_count {CLICK_COUNT} and replaced_count 0",
            )
            time.sleep(3)


run_case(case)
