"""A part that is finished with too small a `slice_count` commits, and its other slices are dropped.

Steps: stage two slices of one row each; finish the part with `slice_count` 1 and `event_count` 2; commit.
Got: 200 with `event_count` 2; the dataset has 1 event.
Expected: 2 events, or a 4xx from the finish or the commit.
Cause: crates/cluster/src/load/commit.rs:80 does not compare the prepared rows with the declared count.
Control: `slice_count` is 2.
"""

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    with Cluster() as cluster:
        cluster.request("PUT", "/v1/datasets/ads", {})
        load_path = f"/v1/datasets/ads/loads/{cluster.request('POST', '/v1/datasets/ads/loads', {})[1]['load_id']}"
        for index in (0, 1):
            status, body = cluster.request(
                "PUT",
                f"{load_path}/parts/0/attempts/1/slices/{index}",
                f"user_id,timestamp,event_type\nu{index},2026-11-01T10:00:00Z,click\n",
                {"Content-Type": "text/csv"},
            )
            assert status == 200, body
        status, body = cluster.request(
            "PUT", f"{load_path}/parts/0", {"attempt": 1, "slice_count": 2 if IS_CONTROL else 1, "event_count": 2}
        )
        if status == 200:
            status, body = cluster.request("POST", f"{load_path}/commit")
        if status != 200:
            check(not IS_CONTROL and 400 <= status < 500, f"expected 200 or a 4xx, got {status} {body}")
            return
        event_count = cluster.query("ads", {"type": "count", "min_snapshot": body["sequence"]})[1]["rows"][0]["events"]
        check(
            event_count == 2, f"the commit acknowledged {body['event_count']} events, and the dataset has {event_count}"
        )


run_case(case)
