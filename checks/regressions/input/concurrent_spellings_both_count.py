"""Two concurrent writes of one row without an id both count if they spell a value differently.

Steps: stage a row whose property is `2026-03-01 02:00:00+01:00` in a load. Post the row with `2026-03-01T01:00:00Z` as a live batch.
Commit the load.
Got: every request succeeds, and the dataset has 2 events.
Expected: 1 event. "A write looks up every row that has a second reading, and is refused if the dataset has it in that reading only"
(docs/loading.md).
Cause: `check_reload` (crates/server/src/http/reload.rs) runs before a write is staged, and nothing repeated it at the commit.
Control: the batch precedes the load.
"""

from harness import IS_CONTROL, Cluster, check, run_case

PATH = "/v1/datasets/ads"


def case():
    with Cluster(1) as cluster:

        def send_row(method, path, value):
            body = f"user_id,timestamp,event_type,shipped\nana,2026-11-01,buy,{value}\n"
            status, reply = cluster.request(method, path, body, {"Content-Type": "text/csv"})
            assert status == 200 or (status == 400 and "duplicate" in str(reply)), reply
            return status == 200

        assert cluster.request("PUT", PATH, {"properties": {"shipped": "string"}})[0] == 200
        if IS_CONTROL:
            assert send_row("POST", f"{PATH}/events", "2026-03-01T01:00:00Z")
        load_path = f"{PATH}/loads/{cluster.request('POST', f'{PATH}/loads', {})[1]['load_id']}"
        if send_row("PUT", f"{load_path}/parts/0/attempts/1/slices/0", "2026-03-01 02:00:00+01:00"):
            send_row("POST", f"{PATH}/events", "2026-03-01T01:00:00Z")
            part = {"attempt": 1, "slice_count": 1, "event_count": 1}
            assert cluster.request("PUT", f"{load_path}/parts/0", part)[0] == 200
            status, reply = cluster.request("POST", f"{load_path}/commit", {})
            assert status in (200, 400, 409), reply
        snapshot = cluster.request("GET", f"{PATH}/tables")[1]["snapshot"]
        event_count = cluster.query("ads", {"type": "count", "min_snapshot": snapshot})[1]["rows"][0]["events"]
        check(event_count == 1, f"the dataset has {event_count} events, expected 1")


run_case(case)
