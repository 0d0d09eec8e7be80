"""A node that was paused stores the string `NULL` as null, because it parses the batch with a type that has since widened.

Steps: the property `country` has the type `unknown`. Pause a follower, and commit a batch with `DE` through another node,
which makes it a `string`. Send a CSV batch with `NULL` to the paused node, and resume it. With --control the node is
resumed, and has caught up, before the batch is sent.

Got: 200, and the event's country is null.
Expected: `NULL`, as in any `string` property. The type was acknowledged before the request was sent.

Cause: `commit_events` (crates/server/src/http/events.rs) parses with the schema of `get_dataset`, which may be stale, and
confirms it only after an error. Under `unknown`, `NULL` is a null, so the batch needs no widening and meets no check.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, check, run_case, wait_until

ATTEMPT_COUNT = 5


def case():
    with Cluster(3, thread_count=1) as cluster, ThreadPoolExecutor() as executor:

        def send_country(path, country, index):
            body = f"user_id,timestamp,event_type,country\nana,1790000000,purchase,{country}\n"
            return cluster.request("POST", f"{path}/events", body, {"Content-Type": "text/csv"}, index=index)

        for attempt in range(ATTEMPT_COUNT):
            path = f"/v1/datasets/ads-{attempt}"
            wait_until(
                lambda: cluster.request("GET", "/v1/cluster")[1]["under_replicated_partitions"] == 0, 60, "repair"
            )
            leader_url = next(
                node["url"] for node in cluster.request("GET", "/v1/cluster")[1]["nodes"] if node["leader"]
            )
            leader_index = cluster.urls.index(leader_url.rstrip("/"))
            paused_index = (leader_index + 1) % 3
            assert cluster.request("PUT", path, {"properties": {"country": "unknown"}}, index=paused_index)[0] == 200

            cluster.signal_node(paused_index, signal.SIGSTOP)
            assert send_country(path, "DE", leader_index)[0] == 200
            if IS_CONTROL:
                cluster.signal_node(paused_index, signal.SIGCONT)
                time.sleep(2)
            response = executor.submit(send_country, path, "NULL", paused_index)
            time.sleep(0.2)
            cluster.signal_node(paused_index, signal.SIGCONT)
            status, reply = response.result()
            assert status == 200, reply
            query = {"type": "count", "breakdown": ["country"], "min_snapshot": reply["sequence"]}
            values = {row["group"][0] for row in cluster.query(f"ads-{attempt}", query)[1]["rows"]}
            check(values == {"DE", "NULL"}, f"the acknowledged countries DE and NULL are stored as {values}")


run_case(case)
