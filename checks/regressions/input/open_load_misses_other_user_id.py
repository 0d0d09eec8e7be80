"""A load duplicates a row that another write commits with another reading of its `user_id`, after the load has staged it.

Steps: stage a row whose `user_id` is `101.0`, which is read as `101`. Post the row with the text `"101.0"`. Commit the load.
Got: the load commits a second event.
Expected: it is refused, as it is if the batch precedes it.
Cause: the replicas repeat the reload check within their own hash range, and the other id has another hash.
Control: the batch precedes the load.
"""

from harness import IS_CONTROL, Cluster, check, run_case

PATH = "/v1/datasets/ads"


def case():
    with Cluster(1) as cluster:

        def send_rows(method, path, user_id):
            body = f"timestamp,event_type,user_id\n2026-11-01,buy,{user_id}\n"
            status, reply = cluster.request(method, path, body, {"Content-Type": "text/csv"})
            assert status == 200 or (status == 400 and "duplicate" in str(reply)), reply
            return status == 200

        assert cluster.request("PUT", PATH, {})[0] == 200
        if IS_CONTROL:
            assert send_rows("POST", f"{PATH}/events", '"101.0"')
        load_path = f"{PATH}/loads/{cluster.request('POST', f'{PATH}/loads', {})[1]['load_id']}"
        if send_rows("PUT", f"{load_path}/parts/0/attempts/1/slices/0", "101.0"):
            assert send_rows("POST", f"{PATH}/events", '"101.0"')
            part = {"attempt": 1, "slice_count": 1, "event_count": 1}
            assert cluster.request("PUT", f"{load_path}/parts/0", part)[0] == 200
            status, reply = cluster.request("POST", f"{load_path}/commit", {})
            check(status != 200, f"the load was committed: {reply}")
            assert status == 409, reply


run_case(case)
