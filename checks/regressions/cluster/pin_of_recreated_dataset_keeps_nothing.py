"""A briefly paused node acknowledges a pin of a re-created dataset, and the pin keeps nothing.

Steps, on four nodes with a snapshot retention of 5 s: pause the node that is no voter. Drop `ads`, create it again and
load an event. Send the paused node a pin of the new snapshot for 600 s, and resume it. Commit another event, wait until
the snapshot's retention has passed, and export part 0 of 1 of it. With --control the node catches up before it gets the
pin.

Got: the pin gets 200, and the export 410 `snapshot_expired`.
Expected: the export succeeds, or the pin gets an error.

Cause: `create_pin` (crates/cluster/src/pins.rs) takes the dataset's id from the node's stale state, before
`find_exported_snapshot` refreshes that state. `Replicas::pin_snapshot` accepts the id of a dropped dataset. It is a
lead of KNOWN-BUGS.md.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, check, run_case, wait_until

PATH = "/v1/datasets/ads"


def commit_event(cluster, user_id, index):
    """Send one event through the node `index`, and return a snapshot that has it."""
    assert cluster.request("PUT", PATH, {}, index=index)[0] == 200
    body = f"user_id,timestamp,event_type\n{user_id},2026-11-01T10:00:00Z,click\n"
    status, reply = cluster.request("POST", f"{PATH}/events", body, {"Content-Type": "text/csv"}, index)
    assert status == 200, reply
    return cluster.query("ads", {"type": "count", "min_snapshot": reply["sequence"]}, index)[1]["snapshot"]


def find_idle_non_voter(cluster):
    status = cluster.request("GET", "/v1/cluster")[1]
    urls = [node["url"].rstrip("/") for node in status["nodes"] if not node["voter"] and node["state"] == "up"]
    return urls[0] if len(urls) == 1 and status["under_replicated_partitions"] == 0 else None


def get_snapshot(cluster, index):
    return cluster.request("GET", "/v1/cluster/snapshot", index=index)[1].get("snapshot", 0)


def case():
    with Cluster(node_count=4, node_options=["--snapshot-retention", "5s"]) as cluster:
        paused_index = cluster.urls.index(wait_until(lambda: find_idle_non_voter(cluster), 60, "a healthy cluster"))
        other_index = (paused_index + 1) % len(cluster.urls)
        commit_event(cluster, 1, paused_index)
        cluster.signal_node(paused_index, signal.SIGSTOP)
        assert cluster.request("DELETE", PATH, index=other_index)[0] == 200
        snapshot = commit_event(cluster, 2, other_index)
        if IS_CONTROL:
            cluster.signal_node(paused_index, signal.SIGCONT)
            wait_until(lambda: get_snapshot(cluster, paused_index) >= snapshot, 30, f"snapshot {snapshot}")
        with ThreadPoolExecutor(1) as executor:
            body = {"snapshot": snapshot, "seconds": 600}
            future = executor.submit(cluster.request, "PUT", f"{PATH}/pins/7", body, index=paused_index)
            time.sleep(0.3)
            cluster.signal_node(paused_index, signal.SIGCONT)
        if future.result()[0] != 200:
            return
        commit_event(cluster, 3, other_index)
        wait_until(
            lambda: cluster.query("ads", {"type": "count", "snapshot": snapshot}, other_index)[0] == 410,
            400,
            f"the expiry of snapshot {snapshot}",
        )
        time.sleep(3)
        export_path = f"{PATH}/export?format=csv&snapshot={snapshot}&part=0&part_count=1"
        status, reply = cluster.request("GET", export_path, index=other_index)
        check(status == 200, f"the pin got 200, and the export of its snapshot {status}: {reply}")


run_case(case)
