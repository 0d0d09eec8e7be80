"""A commit tells the client to abort its load, although a member that has only lost its address has the rows.

Steps: three nodes. Finish a part while node 2 is down. Stop node 1, and damage the staged files of node 0. Start node 2 at the
address of node 1, and commit. Start node 1 at a new address, and commit again. With --control, node 2 gets an unused address.

Got: the first commit fails with 400 "no node has slice 0 of part 0; abort the load and send it again".
Expected: a retryable error, as in the control. docs/operations.md: "Finished parts stay staged, and are repaired like stored events."

Cause: `list_peers` (crates/cluster/src/load/staged/fetch.rs) omits a displaced member, so every member seems to have answered.
"""

import time

from manual_cluster import ManualCluster

from harness import IS_CONTROL, check, run_case, wait_until

EVENT_COUNT = 1000
# Lets the voters learn each other's lineages, without which node 2 would wait for node 1.
LINEAGE_EXCHANGE_SECONDS = 3


def case():
    with ManualCluster(6, thread_count=1) as cluster:
        for index in range(3):
            cluster.start_node(index)
        cluster.initialize(3)
        cluster.wait_until_healthy([0, 1, 2])
        cluster.create_dataset("ads")
        time.sleep(LINEAGE_EXCHANGE_SECONDS)
        cluster.kill_nodes(2)

        def send_request(method, path, body=None, headers=None):
            def try_request():
                status, reply = cluster.request(method, f"/v1/datasets/ads/loads{path}", body, headers)
                return status == 200 and [reply]

            return wait_until(try_request, 60, f"{method} {path}")[0]

        load_id = send_request("POST", "", {})["load_id"]
        rows = "user_id,timestamp,event_type\n" + "".join(
            f"u{index},1790000000,click\n" for index in range(EVENT_COUNT)
        )
        send_request("PUT", f"/{load_id}/parts/0/attempts/1/slices/0", rows, {"Content-Type": "text/csv"})
        send_request("PUT", f"/{load_id}/parts/0", {"attempt": 1, "slice_count": 1, "event_count": EVENT_COUNT})

        cluster.kill_nodes(1)
        for staged_path in (cluster.get_data_directory(0) / "slices").iterdir():
            with staged_path.open("r+b") as file:
                file.write(bytes(staged_path.stat().st_size))
        index = 5 if IS_CONTROL else 1
        cluster.start_node(index, data_directory=cluster.get_data_directory(2))
        wait_until(lambda: cluster.request("GET", "/v1/ready", index=index)[0] == 200, 60, "node 2")
        status, reply = cluster.request("POST", f"/v1/datasets/ads/loads/{load_id}/commit", timeout=60)
        check(status == 503, f"the commit got {status} {reply}, expected 503")

        cluster.start_node(4, data_directory=cluster.get_data_directory(1))
        sequence = send_request("POST", f"/{load_id}/commit")["sequence"]
        status, answer = cluster.query("ads", {"type": "count", "min_snapshot": sequence})
        check(status == 200 and answer["rows"][0]["events"] == EVENT_COUNT, f"the count is {status} {answer}")


run_case(case)
