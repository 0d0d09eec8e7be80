"""A load duplicates a row that another write commits, in a reading other than a time's, after the replicas have prepared it.

Steps: stage a row without an id whose `price` is `1.250`, and two rows that conflict, so that the first commit is refused once the
load is prepared. Post the row with `1250` as a live batch. Commit the load with `keep-first`.
Got: the load commits a second event.
Expected: it is refused, as it is if the batch precedes the first commit.
Cause: `check_respellings` (crates/cluster/src/replica/preparation.rs) reads the whole load, so it runs only once.
Control: the batch precedes the first commit.
"""

from harness import IS_CONTROL, Cluster, check, run_case

PATH = "/v1/datasets/ads"


def case():
    with Cluster(1) as cluster:

        def send_rows(method, path, rows):
            body = "timestamp,event_type,user_id,event_id,price\n" + "".join(f"2026-11-01,buy,{row}\n" for row in rows)
            assert cluster.request(method, path, body, {"Content-Type": "text/csv"})[0] == 200

        assert cluster.request("PUT", PATH, {"properties": {"price": "decimal"}})[0] == 200
        load_path = f"{PATH}/loads/{cluster.request('POST', f'{PATH}/loads', {})[1]['load_id']}"
        send_rows("PUT", f"{load_path}/parts/0/attempts/1/slices/0", ["ana,,1.250", "bo,7,0.5", "bo,7,0.6"])
        part = {"attempt": 1, "slice_count": 1, "event_count": 3}
        assert cluster.request("PUT", f"{load_path}/parts/0", part)[0] == 200
        if not IS_CONTROL:
            assert cluster.request("POST", f"{load_path}/commit", {})[0] == 409
        send_rows("POST", f"{PATH}/events", ["ana,,1250"])
        status, reply = cluster.request("POST", f"{load_path}/commit?on_conflict=keep-first", {})
        check(status != 200, f"the load was committed: {reply}")
        assert status == 409, reply


run_case(case)
