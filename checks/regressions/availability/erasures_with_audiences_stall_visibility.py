"""A few hundred single-user erasures in a dataset with many audiences stop visibility in all datasets for minutes.

Steps, on three healthy nodes with default settings:
1. Load 200 events into `ads`, and save 100 audiences (the limit is 200).
2. Send 200 erasures of one user each, in sequence. All are acknowledged within a few seconds.
3. Send a live batch to the dataset `other`, and query it with `min_snapshot`.
With --control, there are no audiences.

Got: the batch is not visible after 120 s; with VISIBILITY_TIMEOUT=700, `lag_seconds` passed 340. Meanwhile `audience save`
and `table list` get 503.
Expected: visible within seconds, as in the control, and in any case within five minutes.

Cause: `DeleteEvents::apply` (crates/catalog/src/state/deletions.rs:228) makes one commit for each user table. Every store of every
dataset and table then passes each of these commits as a job of its own, followed by `notify_change`: `plan_action`
(crates/cluster/src/replica/follower.rs:212) skips in bulk only unrelated live segments. An erasure thus costs
tables x tables x partitions jobs on each node, and erasures have no back-pressure.
"""

import os
import time

from harness import IS_CONTROL, Cluster, check, run_case

AUDIENCE_COUNT = 0 if IS_CONTROL else 100
ERASURE_COUNT = 200
VISIBILITY_TIMEOUT = int(os.environ.get("VISIBILITY_TIMEOUT", "120"))
HEADER = "user_id,timestamp,event_type\n"


def send_checked(cluster, method, path, body=None):
    status, response = cluster.request(method, path, body, {"Content-Type": "text/csv"}, timeout=VISIBILITY_TIMEOUT)
    assert status == 200, (method, path, status, response)
    return response


def case():
    with Cluster(3) as cluster:
        events_path = cluster.write_file(
            "events.csv", HEADER + "".join(f"u{index},1790000000,click\n" for index in range(200))
        )
        for dataset_name in ("ads", "other"):
            assert cluster.run_command("load", dataset_name, events_path).returncode == 0
        for index in range(AUDIENCE_COUNT):
            sequence = send_checked(
                cluster, "PUT", f"/v1/datasets/ads/tables/audience{index}?key=user_id", "user_id\nu1\nu2\n"
            )["sequence"]
        if AUDIENCE_COUNT:
            send_checked(cluster, "POST", "/v1/datasets/other/query", {"type": "count", "min_snapshot": sequence})
        for index in range(ERASURE_COUNT):
            while (
                status := cluster.request("POST", "/v1/datasets/ads/deletions", {"user_ids": [f"u{index}"]})[0]
            ) == 429:
                time.sleep(1)
            assert status == 200, status
        sequence = send_checked(cluster, "POST", "/v1/datasets/other/events", HEADER + "new,1790000001,click\n")[
            "sequence"
        ]
        start_time = time.monotonic()
        query = {"type": "count", "min_snapshot": sequence, "timeout": f"{VISIBILITY_TIMEOUT}s"}
        status, answer = cluster.query("other", query, timeout=VISIBILITY_TIMEOUT + 30)
        assert status in (200, 504), (status, answer)
        elapsed_seconds = time.monotonic() - start_time
        listing_status = cluster.request("GET", "/v1/datasets/other/tables")[0]
        check(
            status == 200 and elapsed_seconds < 120,
            f"the batch of another dataset is {'' if status == 200 else 'not '}visible after {elapsed_seconds:.0f} s "
            f"(status {status}); listing its tables gives {listing_status}",
        )


run_case(case)
