"""Two batches with one row in two spellings both count if they arrive while the catalog changes its leader.

Steps: kill the leader of three nodes. For each of 20 users, post a row without an id to both other nodes simultaneously, with
`2026-03-01 02:00:00+01:00` and with `2026-03-01T01:00:00Z`.
Got: both batches of a user are acknowledged.
Expected: one is refused, as it is without a fault.
Cause: `lock_rows` (crates/cluster/src/row_locks.rs) lets a batch proceed if its lock cannot be acquired.
Control: the leader keeps running.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, check, run_case, wait_until

PATH = "/v1/datasets/ads"
USER_COUNT = 20
SPELLINGS = ["2026-03-01 02:00:00+01:00", "2026-03-01T01:00:00Z"]


def case():
    with Cluster(3) as cluster, ThreadPoolExecutor(2 * USER_COUNT) as executor:

        def list_nodes():
            return cluster.request("GET", "/v1/cluster")[1]["nodes"]

        def send_row(user_id, index, value):
            body = f"user_id,timestamp,event_type,shipped\n{user_id},2026-11-01,buy,{value}\n"
            return cluster.request("POST", f"{PATH}/events", body, {"Content-Type": "text/csv"}, index=index)[0]

        wait_until(lambda: all(node["voter"] for node in list_nodes()), 30, "three voters")
        for index in range(3):
            assert cluster.request("PUT", PATH, {"properties": {"shipped": "string"}}, index=index)[0] == 200
        leader_index = next(cluster.urls.index(node["url"].rstrip("/")) for node in list_nodes() if node["leader"])
        targets = list(zip((index for index in range(3) if index != leader_index), SPELLINGS))
        if not IS_CONTROL:
            cluster.kill_nodes(leader_index)
        futures = [[executor.submit(send_row, user_id, *target) for target in targets] for user_id in range(USER_COUNT)]
        statuses = [sorted(future.result() for future in pair) for pair in futures]
        duplicate_count = statuses.count([200, 200])
        check(duplicate_count == 0, f"both batches of {duplicate_count} of {USER_COUNT} users were committed")
        assert [200, 400] in statuses, statuses


run_case(case)
