"""A node that was paused refuses an export with 400, because the matcher names a property that it has yet to learn of.

Steps: pause a follower. Through another node, add the property `campaign`, commit an event with it, and read the snapshot
that has it. Ask the paused node for an export of that snapshot with a condition on `campaign`, and resume it. With --control
the node is resumed, and has caught up, before the request.

Got: 400 `unknown property "campaign"`, which no client retries. A query with the same matcher and snapshot succeeds.
Expected: the event, or a 503.

Cause: `export_dataset` (crates/server/src/http/export.rs) validates `events` against the schema of `get_dataset`, which may
be stale, and does not confirm the error against a fresh one as `prepare_query` and `parse_events` do.
"""

import json
import signal
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, check, run_case, wait_until

ATTEMPT_COUNT = 5
MATCHER = json.dumps({"where": [{"property": "campaign", "op": "eq", "value": "spring"}]})


def case():
    with Cluster(3, thread_count=1) as cluster, ThreadPoolExecutor() as executor:

        def get_status():
            return cluster.request("GET", "/v1/cluster")[1]

        for attempt in range(ATTEMPT_COUNT):
            path = f"/v1/datasets/ads-{attempt}"
            wait_until(lambda: get_status()["under_replicated_partitions"] == 0, 60, "repair")
            leader_url = next(node["url"] for node in get_status()["nodes"] if node["leader"])
            leader_index = cluster.urls.index(leader_url.rstrip("/"))
            paused_index = (leader_index + 1) % 3
            assert cluster.request("PUT", path, {}, index=paused_index)[0] == 200

            cluster.signal_node(paused_index, signal.SIGSTOP)
            assert cluster.request("PUT", path, {"properties": {"campaign": "string"}}, index=leader_index)[0] == 200
            body = "user_id,timestamp,event_type,campaign\nana,1790000000,click,spring\n"
            _, reply = cluster.request("POST", f"{path}/events", body, {"Content-Type": "text/csv"}, index=leader_index)
            _, answer = cluster.query(
                f"ads-{attempt}", {"type": "count", "min_snapshot": reply["sequence"]}, leader_index
            )
            if IS_CONTROL:
                cluster.signal_node(paused_index, signal.SIGCONT)
                time.sleep(2)
            parameters = urllib.parse.urlencode({"format": "csv", "snapshot": answer["snapshot"], "events": MATCHER})
            response = executor.submit(cluster.request, "GET", f"{path}/export?{parameters}", index=paused_index)
            time.sleep(0.2)
            cluster.signal_node(paused_index, signal.SIGCONT)
            status, reply = response.result()
            check(status != 400, f"a valid export got {reply}")


run_case(case)
