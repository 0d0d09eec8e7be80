"""Two writes of one row without an id both count if they spell a time differently, and commit at almost the same moment.

Steps: post a row with `2026-03-01 02:00:00+01:00` and with `2026-03-01T01:00:00Z` as two simultaneous batches, for up to 100 users.
Got: both batches of a user are acknowledged.
Expected: one is refused, as it is if it is sent after the other.
Cause: `check_reload` (crates/server/src/http/reload.rs) of each batch precedes the commit of the other.
Control: the batches are sent one after the other.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, check, run_case

PATH = "/v1/datasets/ads"


def case():
    with Cluster(1) as cluster, ThreadPoolExecutor(1 if IS_CONTROL else 2) as executor:

        def send_row(user_id, value):
            body = f"user_id,timestamp,event_type,shipped\n{user_id},2026-11-01,buy,{value}\n"
            return cluster.request("POST", f"{PATH}/events", body, {"Content-Type": "text/csv"})[0]

        assert cluster.request("PUT", PATH, {"properties": {"shipped": "string"}})[0] == 200
        for user_id in range(100):
            values = ["2026-03-01 02:00:00+01:00", "2026-03-01T01:00:00Z"]
            statuses = sorted(executor.map(send_row, [user_id] * 2, values))
            check(statuses != [200, 200], f"both batches of user {user_id} were committed")
            assert statuses == [200, 400], statuses


run_case(case)
