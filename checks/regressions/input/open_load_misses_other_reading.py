"""A load duplicates a row that another write commits, in a reading other than a time's, after the load has staged it.

Steps: stage a row without an id whose `price` is `1.250`. Post the row with `1250` as a live batch. Commit the load.
Got: the load commits a second event.
Expected: it is refused, as it is if the batch precedes it.
Cause: slices did not keep their other readings, and the replicas can derive only those of times (`TIME_SPELLINGS` in
crates/cluster/src/replica/preparation.rs).
Control: the batch precedes the load.
"""

from harness import IS_CONTROL, Cluster, check, run_case

PATH = "/v1/datasets/ads"


def case():
    with Cluster(1) as cluster:

        def send_rows(method, path, price):
            body = f"user_id,timestamp,event_type,price\nana,2026-11-01,buy,{price}\nbo,2026-11-01,buy,0.5\n"
            status, reply = cluster.request(method, path, body, {"Content-Type": "text/csv"})
            assert status == 200 or (status == 400 and "duplicate" in str(reply)), reply
            return status == 200

        assert cluster.request("PUT", PATH, {"properties": {"price": "decimal"}})[0] == 200
        if IS_CONTROL:
            assert send_rows("POST", f"{PATH}/events", "1250")
        load_path = f"{PATH}/loads/{cluster.request('POST', f'{PATH}/loads', {})[1]['load_id']}"
        if send_rows("PUT", f"{load_path}/parts/0/attempts/1/slices/0", "1.250"):
            assert send_rows("POST", f"{PATH}/events", "1250")
            part = {"attempt": 1, "slice_count": 1, "event_count": 2}
            assert cluster.request("PUT", f"{load_path}/parts/0", part)[0] == 200
            status, reply = cluster.request("POST", f"{load_path}/commit", {})
            check(status != 200, f"the load was committed: {reply}")
            assert status == 409, reply


run_case(case)
