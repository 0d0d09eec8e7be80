"""No valid request gets 404. The name of a dropped dataset is free at once.

Steps, on three nodes with default settings, up to ATTEMPT_COUNT times:
  1. Pause a follower for about a second.
  2. Through another node, drop the dataset, create it again and begin a load. All three are acknowledged.
  3. Send a slice of that load to the follower, and resume the follower.
With --control, the dataset is not dropped and created again.

Got: 404 "the dataset has no load N; it may have been aborted" for an open load. Clients do not retry a 404, so the load
fails.
Expected: 200, or a 503 that can be retried.

Cause: find_load (server/src/http/loads.rs) takes the dataset's id from the node's local state (Node::get_dataset), and
keeps the id of the dropped dataset after its linearizable read. Node::begin_load_of_input (cluster/src/load/mod.rs)
proposes with the same stale id.
"""

import http.client
import json
import signal
import time

from harness import IS_CONTROL, Cluster, check, run_case

ATTEMPT_COUNT = 15
ROWS = "user_id,timestamp,event_type\nana,2026-06-01T00:00:00Z,click\n"


def case():
    with Cluster(node_count=3) as cluster:
        cluster.request("PUT", "/v1/datasets/ads", {})
        for _ in range(ATTEMPT_COUNT):
            time.sleep(1)
            leader_url = next(
                node["url"] for node in cluster.request("GET", "/v1/cluster")[1]["nodes"] if node["leader"]
            )
            leader_index = cluster.urls.index(leader_url.rstrip("/"))
            follower_index = (leader_index + 1) % 3
            connection = http.client.HTTPConnection(cluster.urls[follower_index].removeprefix("http://"), timeout=30)
            connection.request("GET", "/v1/datasets/ads")
            connection.getresponse().read()

            cluster.signal_node(follower_index, signal.SIGSTOP)
            time.sleep(0.5)
            if not IS_CONTROL:
                assert cluster.request("DELETE", "/v1/datasets/ads", index=leader_index)[0] == 200
                assert cluster.request("PUT", "/v1/datasets/ads", {}, index=leader_index)[0] == 200
            load_id = cluster.request("POST", "/v1/datasets/ads/loads", index=leader_index)[1]["load_id"]
            connection.request(
                "PUT",
                f"/v1/datasets/ads/loads/{load_id}/parts/0/attempts/1/slices/0",
                ROWS,
                {"Content-Type": "text/csv"},
            )
            cluster.signal_node(follower_index, signal.SIGCONT)
            response = connection.getresponse()
            body = json.loads(response.read())
            loads = cluster.request("GET", "/v1/datasets/ads/loads", index=leader_index)[1]
            check(
                response.status in (200, 503),
                f"a slice of load {load_id} got {response.status} {body}; the dataset's loads: {loads}",
            )


run_case(case)
