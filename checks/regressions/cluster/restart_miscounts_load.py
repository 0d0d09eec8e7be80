"""A load that is committed right after a restart of all nodes reports stored events as inserted.

Steps: send 400,000 events as live batches, and wait until a query counts them. Stage a load of 1,000 of those events.
Kill all nodes, start them, and repeat the commit until it succeeds. With --control, the commit waits until a query
succeeds again.

Got: `replaced_count` is far below 1,000 and `inserted_count` has the rest, although the load adds no event. A repeated
commit returns the same wrong counts.
Expected: `replaced_count` is 1,000 and `inserted_count` is 0.

Cause: `find_last_unapplied_sequence` (crates/cluster/src/replica/preparation.rs) lets a store that is behind the published
snapshot count at once, because "others count". After a restart of all its replicas, every store of a partition is
replaying the log, so `sum_counts` (crates/cluster/src/load/commit.rs) takes counts from before the acknowledged batches.
"""

from harness import IS_CONTROL, Cluster, check, run_case, wait_until

BATCH_COUNT, BATCH_ROW_COUNT, LOAD_ROW_COUNT = 20, 20_000, 1_000
CSV_HEADERS = {"Content-Type": "text/csv"}


def build_body(numbers):
    return "user_id,timestamp,event_type,event_id\n" + "".join(f"{n},1790000000,click,{n}\n" for n in numbers)


def case():
    with Cluster(3, node_options=["--flush-interval", "10m"], thread_count=1) as cluster:

        def send(method, path, body=None, headers=None):
            def try_request():
                status, reply = cluster.request(method, "/v1/datasets/ads" + path, body, headers)
                return status == 200 and [reply]

            return wait_until(try_request, 90, f"{method} {path}")[0]

        send("PUT", "", {})
        for index in range(BATCH_COUNT):
            numbers = range(index * BATCH_ROW_COUNT, (index + 1) * BATCH_ROW_COUNT)
            sequence = send("POST", "/events", build_body(numbers), CSV_HEADERS)["sequence"]
            # Each batch gets an epoch of its own.
            send("POST", "/query", {"type": "count", "min_snapshot": sequence})
        path = f"/loads/{send('POST', '/loads')['load_id']}"
        send("PUT", f"{path}/parts/0/attempts/1/slices/0", build_body(numbers[:LOAD_ROW_COUNT]), CSV_HEADERS)
        send("PUT", f"{path}/parts/0", {"attempt": 1, "slice_count": 1, "event_count": LOAD_ROW_COUNT})

        cluster.kill_nodes(0, 1, 2)
        cluster.restart_nodes(0, 1, 2)
        if IS_CONTROL:
            send("POST", "/query", {"type": "count"})
        report = send("POST", f"{path}/commit")
        event_count = send("POST", "/query", {"type": "count", "min_snapshot": report["sequence"]})["rows"][0]["events"]
        assert event_count == BATCH_COUNT * BATCH_ROW_COUNT, event_count
        check(report["replaced_count"] == LOAD_ROW_COUNT, f"the load added no event, but reports {report}")


run_case(case)
