"""One of two overlapping copies of a load's commit gets 409 while a feed adds columns, although the load commits.

Steps: live batches add columns. Meanwhile, stage loads that each add a property, and send each commit to all three nodes, as
a client does that repeats it after a timeout. With --control, each commit is sent once. It is a race, so it tries for 30 s.

Got: 409 "the dataset has gained properties since load N began; repeat the commit". Clients do not retry a 409, so they report
a committed load as failed.
Expected: every copy gets the load's `sequence` (docs/http-api.md: the commit is safe to repeat).

Cause: `commit_with_columns` (crates/server/src/http/load_columns.rs:96) retries only if the load still has uncompared
properties. The other copy has compared them by then, or has committed the load.
"""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, check, run_case

CSV_HEADERS = {"Content-Type": "text/csv"}


def format_body(column):
    return f"user_id,timestamp,event_type,{column}\nana,1790000000,click,text\n"


def commit_beside_feed(cluster, path):
    """Create the dataset at `path`, and return the replies to the commit of one load."""
    assert cluster.request("PUT", path, {})[0] == 200
    load_id = cluster.request("POST", f"{path}/loads", {"dataset": {"properties": {"loaded": "string"}}})[1]["load_id"]
    load_path, is_stopping, column_numbers = f"{path}/loads/{load_id}", threading.Event(), itertools.count()
    slice_path = f"{load_path}/parts/0/attempts/1/slices/0"
    assert cluster.request("PUT", slice_path, format_body("loaded"), CSV_HEADERS)[0] == 200
    assert cluster.request("PUT", f"{load_path}/parts/0", {"attempt": 1, "slice_count": 1, "event_count": 1})[0] == 200

    def add_columns():
        while not is_stopping.wait(0.003) and (number := next(column_numbers)) < 900:
            cluster.request("POST", f"{path}/events?add_columns=true", format_body(f"c{number}"), CSV_HEADERS)

    with ThreadPoolExecutor(4) as executor:
        executor.submit(add_columns)
        indexes = range(1 if IS_CONTROL else 3)
        futures = [executor.submit(cluster.request, "POST", f"{load_path}/commit", index=index) for index in indexes]
        replies = [future.result() for future in futures]
        is_stopping.set()
    return replies


def case():
    with Cluster(3) as cluster:
        deadline, dataset_numbers = time.monotonic() + 30, itertools.count()
        while time.monotonic() < deadline:
            path = f"/v1/datasets/ads{next(dataset_numbers)}"
            replies = commit_beside_feed(cluster, path)
            statuses = [status for status, _ in replies]
            conflicts = [reply for status, reply in replies if status == 409]
            check(not conflicts, f"the copies of one commit in {path} got {statuses}: {conflicts[:1]}")
            assert set(statuses) == {200}, replies
            assert cluster.request("DELETE", path)[0] == 200


run_case(case)
