"""The export of a pinned snapshot gets 410 unless it has `part` and `part_count`.

Steps, without a fault: pin a snapshot for ten minutes, and write until its retention has passed. Export it with `?snapshot=S`. With
--control, the request also has `part=0&part_count=1`.

Got: 410 `snapshot_expired`, while the pin can be renewed.
Expected: the file (docs/http-api.md: Export).

Cause: `export_selection` (crates/cluster/src/export.rs) checks only the catalog's retention; only `export_range` honours pins.
"""

import time

from harness import IS_CONTROL, Cluster, check, run_case, wait_until

PATH = "/v1/datasets/ads"


def case():
    with Cluster(1, node_options=["--snapshot-retention", "1s"]) as cluster:
        assert cluster.request("PUT", PATH, {})[0] == 200
        body, headers = "user_id,timestamp,event_type\nana,2026-11-01,click\n", {"Content-Type": "text/csv"}
        assert cluster.request("POST", f"{PATH}/events", body, headers)[0] == 200
        snapshot = cluster.request("PUT", f"{PATH}/pins/1", {"seconds": 600})[1]["snapshot"]
        for _ in range(2):
            assert cluster.request("POST", f"{PATH}/events", body, headers)[0] == 200
        wait_until(lambda: has_expired(cluster, snapshot), 40, "the retention to pass")
        assert cluster.request("PATCH", f"{PATH}/pins/1", {"seconds": 600})[0] == 200
        suffix = "&part=0&part_count=1" if IS_CONTROL else ""
        status, reply = cluster.request("GET", f"{PATH}/export?format=csv&snapshot={snapshot}{suffix}")
        check(status == 200, f"expected 200 for the pinned snapshot, got {status} {reply}")


def has_expired(cluster, snapshot):
    """Pause first, since a query of the snapshot renews it."""
    time.sleep(5)
    return cluster.query("ads", {"type": "count", "snapshot": snapshot})[0] == 410


run_case(case)
