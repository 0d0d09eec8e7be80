"""A load with ?complete_until=TIME does not advance complete_until beyond TIME, and deletions do not move it.

Steps, on a new cluster with default settings and no fault:
  1. Create a dataset and set its time to live. The first expiry is the cluster's first commit.
  2. Load events of three days ago and of one day ago, with complete_until two days ago.
  3. Query. Erase the user of the later event, and query again.
With --control, the time to live is set after the load.

Got: complete_until is one day ago, so the day in between is not marked `open`. After the erasure it moves back.
Expected: two days ago both times.

Cause: record_latest_timestamp (catalog/src/state/completeness.rs) marks a cluster as new only if its first commit has a
timestamp. After any other first commit, such as an expiry, an erasure or a batch of future-dated events, the leader
proposes RecordUpgrade, and the datasets that exist by then count for good as datasets of release 0.2.0. Their
complete_until is read from the stored events, and their writes go through the reload check (server/src/http/reload.rs).
"""

import time

from harness import IS_CONTROL, Cluster, check, run_case

DAY_SECONDS = 86_400


def format_days_ago(day_count):
    return time.strftime("%Y-%m-%dT00:00:00Z", time.gmtime(time.time() - day_count * DAY_SECONDS))


def case():
    with Cluster(node_count=3) as cluster:

        def send(method, path, body=None, headers=None):
            status, reply = cluster.request(method, "/v1/datasets/ads" + path, body, headers)
            assert status == 200, reply
            return reply

        def set_time_to_live():
            send("PUT", "/time-to-live", {"time_to_live": "90d"})
            time.sleep(3)

        send("PUT", "", {})
        if not IS_CONTROL:
            set_time_to_live()
        bound, path = format_days_ago(2), f"/loads/{send('POST', '/loads')['load_id']}"
        rows = f"user_id,timestamp,event_type\nana,{format_days_ago(3)},click\nben,{format_days_ago(1)},click\n"
        send("PUT", f"{path}/parts/0/attempts/1/slices/0", rows, {"Content-Type": "text/csv"})
        send("PUT", f"{path}/parts/0", {"attempt": 1, "slice_count": 1, "event_count": 2})
        sequence = send("POST", f"{path}/commit?complete_until={bound}")["sequence"]
        if IS_CONTROL:
            set_time_to_live()

        after_load = send("POST", "/query", {"type": "count", "min_snapshot": sequence})["complete_until"]
        sequence = send("POST", "/deletions", {"user_ids": ["ben"]})["sequence"]
        after_erasure = send("POST", "/query", {"type": "count", "min_snapshot": sequence})["complete_until"]
        check(
            after_load == after_erasure == bound,
            f"complete_until is {after_load} after the load and {after_erasure} after the erasure; expected {bound}",
        )


run_case(case)
