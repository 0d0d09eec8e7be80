"""An integer property that widens to decimal during `audience save` makes it store the wrong users.

Steps, on one node with default settings, no fault and no other query:
1. Load one click for each of 600,000 users. A live feed sends clicks and purchases with the integer `revenue` 5.
2. Save the audience of the users who clicked and made no purchase with `revenue` above 100, which is every user.
3. While that runs, one refund with `revenue` 0.5 arrives. With --control it has `revenue` 1, so the type does not change.

Got: the save succeeds, but the stored audience lacks users of the live feed: their revenue of 5 was read as 5,000,000.
Expected: all 600,000 users. An error is accepted too.

Cause: `list_users` (crates/cluster/src/query/audiences.rs:53) parses the query once, with the type integer, and uses that
request for all pages. The replica merges the snapshot's young layers with later ones into a run that stores the property as
decimal, in millionths, and `Section::widen` (crates/storage/src/run/values.rs:76) returns those as integers. This is the
storage defect of queued_query_reads_widened_integers, but it needs no admission queue, and the wrong result is stored.
"""

import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, check, run_case

USER_COUNT, BATCH_EVENT_COUNT = 600_000, 200
AUDIENCE_QUERY = {
    "type": "funnel",
    "sample": {"rows": [{"group": []}], "cell": "/users/0", "minus": "/users/1"},
    "steps": [{"event": "click"}, {"event": "purchase", "where": [{"property": "revenue", "op": "gt", "value": 100}]}],
}


def send_events(cluster, dataset_name, rows):
    body = "user_id,timestamp,event_type,event_id,revenue\n" + "\n".join(rows)
    status, reply = cluster.request("POST", f"/v1/datasets/{dataset_name}/events", body, {"Content-Type": "text/csv"})
    assert status == 200, (status, reply)


def feed_purchases(cluster, dataset_name, stop_event):
    for batch_index in range(1000):
        send_events(
            cluster,
            dataset_name,
            [f"{user_id},2026-11-01T10:00:00Z,purchase,{batch_index},5" for user_id in range(BATCH_EVENT_COUNT)],
        )
        if stop_event.wait(0.05):
            return


def run_attempt(cluster, dataset_name, path):
    """Return the number of users in the saved audience, or None if the save failed."""
    assert cluster.request("PUT", f"/v1/datasets/{dataset_name}", {"properties": {"revenue": "integer"}})[0] == 200
    result = cluster.run_command("load", dataset_name, path)
    assert result.returncode == 0, result.stderr
    stop_event = threading.Event()
    with ThreadPoolExecutor(2) as executor:
        feed = executor.submit(feed_purchases, cluster, dataset_name, stop_event)
        try:
            time.sleep(2)
            started_at = time.monotonic()
            save = executor.submit(
                cluster.run_command, "audience", "save", dataset_name, "small_spenders", json.dumps(AUDIENCE_QUERY)
            )
            time.sleep(0.2)
            send_events(cluster, dataset_name, [f"0,2026-11-01T11:00:00Z,refund,1,{1 if IS_CONTROL else 0.5}"])
            result = save.result()
        finally:
            stop_event.set()
        feed.result()
    print(
        f"the save took {time.monotonic() - started_at:.1f} s and exited with {result.returncode}: {result.stdout} {result.stderr}"
    )
    if result.returncode != 0:
        return None
    status, answer = cluster.query(
        dataset_name,
        {
            "type": "count",
            "user_filters": [{"audience": "small_spenders"}],
            "min_snapshot": json.loads(result.stdout)["sequence"],
        },
    )
    assert status == 200, answer
    return answer["rows"][0]["users"]


def case():
    with Cluster(node_count=1, thread_count=1) as cluster:
        rows = "".join(f"{user_id},2026-11-01T09:00:00Z,click\n" for user_id in range(USER_COUNT))
        path = cluster.write_file("clicks.csv", "user_id,timestamp,event_type\n" + rows)
        user_counts = []
        for attempt_index in range(3):
            user_counts.append(run_attempt(cluster, f"shop{attempt_index}", path))
            check(
                user_counts[-1] in (None, USER_COUNT),
                f"the audience has {user_counts[-1]} users, expected {USER_COUNT}",
            )
        assert not IS_CONTROL or all(user_counts), f"a save failed without a widening: {user_counts}"


run_case(case)
