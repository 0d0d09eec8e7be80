"""A load and a batch that commit within a second both count a row without an id, if they spell its time differently.

Steps: stage a row with `2026-03-01 02:00:00+01:00`. Commit the load, and up to 30 ms later post the row with `2026-03-01T01:00:00Z`.
Got: both are acknowledged.
Expected: one is refused.
Cause: the batch is looked up before the commit of the load, and commits after the replicas' last comparison.
Control: the batch is sent after the commit.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, check, run_case

PATH = "/v1/datasets/ads"


def case():
    with Cluster(1) as cluster, ThreadPoolExecutor(1 if IS_CONTROL else 2) as executor:

        def send_row(method, path, user_id, value):
            body = f"user_id,timestamp,event_type,shipped\n{user_id},2026-11-01,buy,{value}\n"
            return cluster.request(method, path, body, {"Content-Type": "text/csv"})[0]

        assert cluster.request("PUT", PATH, {"properties": {"shipped": "string"}})[0] == 200
        for user_id, delay_seconds in enumerate([0, 0.002, 0.005, 0.015, 0.03]):
            load_path = f"{PATH}/loads/{cluster.request('POST', f'{PATH}/loads', {})[1]['load_id']}"
            slice_path = f"{load_path}/parts/0/attempts/1/slices/0"
            assert send_row("PUT", slice_path, user_id, "2026-03-01 02:00:00+01:00") == 200
            part = {"attempt": 1, "slice_count": 1, "event_count": 1}
            assert cluster.request("PUT", f"{load_path}/parts/0", part)[0] == 200
            commit = executor.submit(cluster.request, "POST", f"{load_path}/commit", {})
            time.sleep(delay_seconds)
            batch = executor.submit(send_row, "POST", f"{PATH}/events", user_id, "2026-03-01T01:00:00Z")
            statuses = [commit.result()[0], batch.result()]
            check(statuses != [200, 200], f"both writes of user {user_id} were committed")
            assert statuses in ([200, 400], [409, 200]), statuses


run_case(case)
