"""A query that shares the execution of an equal one gets that query's `now`, and so counts another range.

Promise: `now` is "the time at which the query arrives" (docs/queries.md, Relative times).

Steps, without a fault: send a count with `"to": "now"` that waits for the next commit with `min_snapshot`. Send the
same text 2 s later. Then commit one event whose timestamp lies between the two arrivals. With --control the queries
have `"cache": false`.

Got: both answers are equal, although they read the same snapshot with ranges that differ by that event.
Expected: 0 events for the first query, and 1 for the second. Around midnight `today` is wrong by a day in the same way.

Cause: `SharedExecutions::join_or_start` (crates/cluster/src/query/sharing.rs) and `RecentAnswers::find_answer` compare
the dataset, the text and the snapshot, but not the `now` with which the text was parsed. It is a lead of KNOWN-BUGS.md.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

from harness import IS_CONTROL, Cluster, check, run_case


def send_event(cluster, timestamp, event_type):
    body = f"user_id,timestamp,event_type\n1,{timestamp},{event_type}\n"
    status, reply = cluster.request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})
    assert status == 200, reply
    return reply["sequence"]


def run_attempt(cluster, event_type):
    sequence = send_event(cluster, "2026-01-01T00:00:00Z", "setup")
    query = {
        "type": "count",
        "events": {"event": event_type},
        "to": "now",
        "min_snapshot": sequence + 1,
        "cache": not IS_CONTROL,
    }
    with ThreadPoolExecutor(2) as executor:
        futures = [executor.submit(cluster.query, "ads", query)]
        time.sleep(1)
        timestamp = datetime.now(UTC).isoformat()
        time.sleep(1)
        futures.append(executor.submit(cluster.query, "ads", query))
        time.sleep(0.5)
        assert send_event(cluster, timestamp, event_type) == sequence + 1
    counts = [future.result()[1]["rows"][0]["events"] for future in futures]
    check(counts == [0, 1], f"the queries before and after the event's timestamp count {counts}, expected [0, 1]")


def case():
    with Cluster() as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {})[0] == 200
        for index in range(3):
            run_attempt(cluster, f"click{index}")


run_case(case)
