"""A replica that missed a load does not catch up while any other member is down, once the load's holders have left.

Steps: kill one node of three, and commit a bulk load. Replace each of the other two by a new node, with `remove-node`. Add a
spare node, which stores nothing, and kill it. Start the first node again. With --control the spare node keeps running.

Got: the returned node is `up` without the load, and every partition stays under-replicated.
Expected: it copies a peer's store within seconds, as in the control. docs/guarantees.md: "nodes rejoin unaided".

Cause: `may_lack_next_commit` (crates/cluster/src/replica/recovery.rs) allows that copy only after `FetchError::Missing`. The
fetch (load/staged/fetch.rs) asks every member, also those that are down, and one failed call makes it `FetchError::Failed`.
"""

import os
import time

from manual_cluster import ManualCluster

from harness import IS_CONTROL, check, run_case, wait_until

RETURNING_INDEX, SPARE_INDEX = 2, 6
OBSERVATION_SECONDS = int(os.environ.get("OBSERVATION_SECONDS", "40"))


def add_node(cluster, index):
    cluster.start_node(index, join_indexes=[0, 1, 2, 3])
    wait_until(lambda: cluster.request("GET", "/v1/ready", index=index)[0] == 200, 30, f"node {index} to be ready")


def remove_node(cluster, index):
    body = {"node": cluster.addresses[index]}
    wait_until(
        lambda: cluster.request("POST", "/v1/cluster/remove-node", body, index=3)[0] == 200,
        90,
        f"the removal of node {index}",
    )
    cluster.kill_nodes(index)


def case():
    with ManualCluster(7, ["--flush-interval", "1s"], thread_count=1) as cluster:
        for index in range(3):
            cluster.start_node(index)
        cluster.initialize(3)
        cluster.wait_until_healthy([0, 1, 2])
        cluster.create_dataset("ads")
        cluster.send_rows("ads", [(f"u{number}", 1790000000, "view") for number in range(100)])
        # A replica without a flushed store would copy a peer's in any case.
        time.sleep(4)
        cluster.kill_nodes(RETURNING_INDEX)
        rows = "".join(f"u{number},1790000001,click\n" for number in range(1000))
        path = cluster.write_file("events.csv", "user_id,timestamp,event_type\n" + rows)
        result = cluster.run_command("load", "ads", path, environment={"USERSEQ_URL": cluster.urls[0]})
        assert result.returncode == 0, result.stderr
        for old_index, new_index in ((0, 3), (1, 4)):
            add_node(cluster, new_index)
            remove_node(cluster, old_index)
        add_node(cluster, SPARE_INDEX)
        if not IS_CONTROL:
            cluster.kill_nodes(SPARE_INDEX)
        cluster.start_node(RETURNING_INDEX, join_indexes=[2, 3, 4])

        deadline, under_replicated_count, nodes = time.monotonic() + OBSERVATION_SECONDS, None, None
        while under_replicated_count != 0 and time.monotonic() < deadline:
            time.sleep(1)
            status, reply = cluster.request("GET", "/v1/cluster", index=3)
            if status == 200:
                under_replicated_count = reply["under_replicated_partitions"]
                nodes = [(node["state"], node["partition_count"], node["event_count"]) for node in reply["nodes"]]
        check(
            under_replicated_count == 0,
            f"{under_replicated_count} partitions are under-replicated after {OBSERVATION_SECONDS} s; "
            f"the states, partition counts and event counts are {nodes}",
        )


run_case(case)
