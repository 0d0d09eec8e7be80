"""A replica that is down across the upgrade keeps an event that the other replicas have erased.

Steps: while one node is down, 0.3.0 commits a bid with the cost 0.0000121, and then its duplicate with 0.0000124. The bid is erased by
its cost, and purged. After the upgrade, a load gives the dataset its final precision. Then the fourth node returns.
Got: the count of bids depends on the replica that answers.
Expected: no bid on any replica.
Cause: the scan finds no rounded row, and the fourth replica applies both old commits with the exact precision.
Control: the fourth node returns before the load.
Needs: the release in USERSEQ_RELEASED_BIN.
"""

import json
import time

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case, wait_until

HEADER = "user_id,timestamp,event_type,cost\n"
SNAPSHOT_RETENTION_SECONDS = 75


def restart_upgraded(cluster: Cluster, *indexes: int) -> None:
    for index in indexes:
        cluster.nodes[index]["argv"][0] = get_binary_path()
    cluster.restart_nodes(*indexes)
    wait_until(lambda: cluster.query("ads", {"type": "count"}, indexes[0])[0] == 200, 60, "a query")
    time.sleep(5)


def count_bids(cluster: Cluster, index: int) -> int:
    status, reply = cluster.query("ads", {"type": "count", "events": {"event": "bid"}}, index)
    assert status == 200, reply
    return sum(row["events"] for row in reply["rows"])


def case() -> None:
    with Cluster(4, binary_path=get_binary_path("USERSEQ_RELEASED_BIN")) as cluster:
        path = cluster.write_file("views.csv", f"{HEADER}ann,2026-10-01,view,1.5\n")
        cluster.run_command("load", "ads", path).check_returncode()
        cluster.kill_nodes(3)
        for cost in ("0.0000121", "0.0000124"):
            rows = "".join(f"{user},2026-11-01,bid,{cost}\n" for user in range(300))
            cluster.run_command("ingest", "ads", cluster.write_file("bids.csv", HEADER + rows)).check_returncode()
        matcher = {"where": [{"property": "cost", "op": "lt", "value": 0.0000122}]}
        cluster.run_command("erase", "ads", "--events", json.dumps(matcher), "--yes").check_returncode()
        time.sleep(SNAPSHOT_RETENTION_SECONDS + 5)
        assert cluster.request("POST", "/v1/datasets/ads/compact")[0] == 200
        cluster.stop()
        cluster.binary_path = get_binary_path()
        restart_upgraded(cluster, 0, 1, 2)

        if IS_CONTROL:
            restart_upgraded(cluster, 3)
        cluster.run_command("load", "ads", path).check_returncode()
        if not IS_CONTROL:
            restart_upgraded(cluster, 3)
        counts = [count_bids(cluster, index) for index in range(4)]
        check(not any(counts), f"expected no bids, got {counts} from the four nodes")


run_case(case)
