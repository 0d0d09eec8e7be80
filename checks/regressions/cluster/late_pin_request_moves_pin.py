"""A late copy of the request that creates a pin moves it to a newer snapshot, so the export that relies on it gets 410.

Steps: send `PUT D/pins/1` without a snapshot to a paused node, and repeat it on another. Commit a batch, and resume the node. Write
until the retention has passed, and export the snapshot that the repeat returned. With --control, the paused node gets no request.

Got: the renewal names another snapshot, and the export gets 410.
Expected: the file, since a request without an Idempotency-Key "is safe to repeat as it is" (docs/http-api.md).

Cause: `create_pin` (crates/cluster/src/pins.rs) chooses a new snapshot although the pin exists, and both the replicas and
`RecordPin` overwrite the earlier one.
"""

import http.client
import signal
import time

from harness import IS_CONTROL, Cluster, check, run_case, wait_until

PATH = "/v1/datasets/ads"


def send_batch(cluster):
    body, headers = "user_id,timestamp,event_type\nana,2026-11-01,click\n", {"Content-Type": "text/csv"}
    wait_until(lambda: cluster.request("POST", f"{PATH}/events", body, headers)[0] == 200, 30, "a commit")


def run_attempt():
    with Cluster(node_options=["--snapshot-retention", "1s"]) as cluster:
        assert cluster.request("PUT", PATH, {})[0] == 200
        send_batch(cluster)
        cluster.signal_node(2, signal.SIGSTOP)
        connection = http.client.HTTPConnection(cluster.urls[2].removeprefix("http://"), timeout=30)
        if not IS_CONTROL:
            connection.request("PUT", f"{PATH}/pins/1", '{"seconds": 600}')
        snapshot = cluster.request("PUT", f"{PATH}/pins/1", {"seconds": 600})[1]["snapshot"]
        send_batch(cluster)
        cluster.signal_node(2, signal.SIGCONT)
        for _ in range(8):
            send_batch(cluster)
            time.sleep(1)
        connection.close()
        assert cluster.request("POST", f"{PATH}/compact")[0] == 200
        renewal = cluster.request("PATCH", f"{PATH}/pins/1", {"seconds": 600})[1]
        status, _ = cluster.request("GET", f"{PATH}/export?snapshot={snapshot}&part=0&part_count=1")
        is_pinned = status == 200 and renewal == {"snapshot": snapshot}
        check(is_pinned, f"the export of snapshot {snapshot} got {status}, and the renewal {renewal}")


def case():
    """The late copy does not take effect in every attempt."""
    for _ in range(4):
        run_attempt()


run_case(case)
