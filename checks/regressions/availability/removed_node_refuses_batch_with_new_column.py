"""A removed node that still runs forwards plain batches, but answers `no_quorum` to each that adds a column.

Steps: four nodes. Remove one with `cluster remove-node`, and leave it running. Send it a plain batch, and then, for 10 s, a batch
with a new column and `?add_columns=true`. With --control, the node is not removed.

Got: 200 for the plain batch. The other always gets 503 `no_quorum`, "the catalog changed concurrently: node [...] is not up",
in a healthy cluster. A feed that retries on that node stalls at this batch.
Expected: 200, as in dad39a8 and b00414c.

Cause: `Log::append` (crates/cluster/src/log/router.rs:100) gives a batch with a schema plan to the local writer in place of
`route_batch`, and a node that is no member cannot open a lease.
"""

import time

from harness import IS_CONTROL, Cluster, check, run_case, wait_until

ENTRY_INDEX, TIMEOUT_SECONDS = 3, 10


def case() -> None:
    with Cluster(4, thread_count=1) as cluster:

        def send_batch(column: str):
            body = f"user_id,timestamp,event_type,{column}\nana,1790000000,click,1\n"
            path = "/v1/datasets/ads/events?add_columns=true"
            return cluster.request("POST", path, body, {"Content-Type": "text/csv"}, index=ENTRY_INDEX)

        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"cost": "integer"}})[0] == 200
        if not IS_CONTROL:
            cluster.run_command("cluster", "remove-node", cluster.urls[ENTRY_INDEX]).check_returncode()
        wait_until(lambda: send_batch("cost")[0] == 200, TIMEOUT_SECONDS, "the commit of a plain batch")
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while (reply := send_batch("slot"))[0] != 200:
            check(time.monotonic() < deadline, f"a plain batch got 200, but one with a new column gets {reply}")
            time.sleep(0.5)


run_case(case)
