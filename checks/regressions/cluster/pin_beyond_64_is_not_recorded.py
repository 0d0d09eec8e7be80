"""The 65th pin of a dataset is acknowledged, but does not keep its snapshot.

Steps, on one node with a short snapshot retention: create 64 pins, as interrupted exports leave them for up to an hour.
Commit an event, pin that snapshot for 600 s, and release the other pins. Commit until the snapshot has expired for queries.
Export it, restart the node, and export a part of it. With --control, there are 63 other pins.

Got: the pin gets 200. The whole export gets 410 at once, and the part gets 410 after the restart.
Expected: both exports succeed, or the pin is refused with a message that names a limit (docs/limits.md has none).

Cause: `RecordPin` (crates/catalog/src/state/pins.rs:85) skips the record at `MAX_PINS_PER_DATASET`, and still returns the
snapshot. The pin then exists only in the memory of the replicas, which `export_selection` does not consult.
"""

import itertools

from harness import IS_CONTROL, Cluster, check, run_case, wait_until

PATH = "/v1/datasets/ads"


def case():
    with Cluster(1, ["--snapshot-retention", "1s", "--flush-interval", "1s"]) as cluster:
        user_ids = itertools.count()

        def commit_event():
            body = f"user_id,timestamp,event_type\n{next(user_ids)},1790000000,click\n"
            assert cluster.request("POST", f"{PATH}/events", body, {"Content-Type": "text/csv"})[0] == 200

        def is_expired_after_commit():
            commit_event()
            return cluster.query("ads", {"type": "count", "snapshot": pin["snapshot"]})[0] == 410

        assert cluster.request("PUT", PATH, {})[0] == 200
        other_pin_ids = range(63 if IS_CONTROL else 64)
        for pin_id in other_pin_ids:
            assert cluster.request("PUT", f"{PATH}/pins/{pin_id}", {"seconds": 600})[0] == 200
        commit_event()
        status, pin = cluster.request("PUT", f"{PATH}/pins/1000", {"seconds": 600})
        if status in (413, 429):
            return
        assert status == 200, pin
        for pin_id in other_pin_ids:
            assert cluster.request("PATCH", f"{PATH}/pins/{pin_id}", {"seconds": 0})[0] == 200
        wait_until(is_expired_after_commit, 60, "the snapshot to expire")
        export_path = f"{PATH}/export?format=csv&snapshot={pin['snapshot']}"
        statuses = [cluster.request("GET", export_path)[0]]
        cluster.kill_nodes(0)
        cluster.restart_nodes(0)
        wait_until(lambda: cluster.query("ads", {"type": "count"})[0] == 200, 60, "the restart")
        snapshot, pin = pin["snapshot"], cluster.query("ads", {"type": "count"})[1]
        wait_until(is_expired_after_commit, 60, "the snapshot floor to advance")
        statuses.append(cluster.request("GET", f"{export_path}&part=0&part_count=1")[0])
        check(statuses == [200, 200], f"the exports of the pinned snapshot {snapshot} got {statuses}")


run_case(case)
