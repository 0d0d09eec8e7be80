"""A node that was paused refuses a valid batch with 400, because it infers a type that the property no longer can take.

Steps: the property `coupon` has the type `unknown`. Pause a follower, and commit a batch with the coupon `SPRING`
through another node, which makes it a `string`. Send a CSV batch with the coupon `2026` to the paused node, and resume
it. With --control the node is resumed, and has caught up, before the batch is sent.

Got: 400, which no client retries. The same request succeeds a moment later.
Expected: 200, since `2026` is a valid string and the type was acknowledged before the request was sent.

Cause: `commit_events` (crates/server/src/http/events.rs) parses with the node's stale schema, which succeeds with an
integer column. `parse_events` confirms only errors of the parser. `widen_dataset` (crates/cluster/src/widening.rs) then reads
the current schema, and returns the clash of the types instead of having the body parsed again.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, check, run_case, wait_until

ATTEMPT_COUNT = 5


def case():
    with Cluster(3, thread_count=1) as cluster, ThreadPoolExecutor() as executor:

        def send_coupon(path, coupon, index):
            body = f"user_id,timestamp,event_type,coupon\nana,1790000000,purchase,{coupon}\n"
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
            assert cluster.request("PUT", path, {"properties": {"coupon": "unknown"}}, index=paused_index)[0] == 200

            cluster.signal_node(paused_index, signal.SIGSTOP)
            assert send_coupon(path, "SPRING", leader_index)[0] == 200
            if IS_CONTROL:
                cluster.signal_node(paused_index, signal.SIGCONT)
                time.sleep(2)
            response = executor.submit(send_coupon, path, "2026", paused_index)
            time.sleep(0.2)
            cluster.signal_node(paused_index, signal.SIGCONT)
            status, reply = response.result()
            check(
                status != 400,
                f"a valid batch got {reply}; its repetition got {send_coupon(path, '2026', paused_index)}",
            )


run_case(case)
