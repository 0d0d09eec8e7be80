"""After the leader has restarted at a new address, a healthy node that is no voter never reaches it again.

Steps, on four nodes that all have each other in --join. No disk is touched.
  1. Kill the three voters, and start them two seconds apart, as after a power loss.
  2. Restart the first two of them at new addresses, one at a time, as a container scheduler does. Wait until the cluster
     is healthy. If the third voter leads, restart it in place until another one does.
  3. For 30 s, try to begin a bulk load on the fourth node, and send live batches to every node.
With --control, step 1 is left out.

Got: the status is healthy and every node is ready, but the fourth node answers 503 `no_quorum` after 10 s, naming the
leader's former address. That lasts until it is restarted or a voter that has not moved is elected.
Expected: writes succeed on every node.

Cause: a voter that waits for another one also asks its seeds, and each stores the sender's address in its `AddressBook`
(crates/catalog/src/raft/recovery.rs:66). An entry never expires, and `resolve` (crates/catalog/src/context.rs:28) prefers it
to the newer address in the committed membership. A voter that moves tells only the other voters.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from manual_cluster import ManualCluster

from harness import IS_CONTROL, check, run_case

NODE_COUNT = 4
ATTEMPT_COUNT = 4
WRITE_TIMEOUT_SECONDS = 30


def list_indexes(cluster, field, status_index):
    nodes = cluster.request("GET", "/v1/cluster", index=status_index)[1]["nodes"]
    return [cluster.urls.index(node["url"].rstrip("/")) for node in nodes if node[field]]


def find_write_failure(cluster, index, path, body):
    deadline = time.monotonic() + WRITE_TIMEOUT_SECONDS
    while (
        reply := cluster.request("POST", f"/v1/datasets/ads/{path}", body, {"Content-Type": "text/csv"}, index=index)
    )[0] != 200:
        if time.monotonic() > deadline:
            return f"POST {path} on {cluster.addresses[index]}: {reply}"
        time.sleep(0.5)


def try_scenario():
    """Return False if the fourth node became a voter on the way, or no voter that moved was elected."""
    with ManualCluster(NODE_COUNT + 2) as cluster:
        indexes = list(range(NODE_COUNT))
        for index in indexes:
            cluster.start_node(index, join_indexes=indexes)
        cluster.initialize(NODE_COUNT)
        cluster.wait_until_healthy(indexes)
        cluster.create_dataset("ads")
        voter_indexes = list_indexes(cluster, "voter", 0)
        (other_index,) = set(indexes) - set(voter_indexes)
        if not IS_CONTROL:
            cluster.kill_nodes(*voter_indexes)
            for index in voter_indexes:
                cluster.start_node(index, join_indexes=indexes)
                time.sleep(2)
            cluster.wait_until_healthy(indexes)

        for old_index, new_index in zip(voter_indexes, [NODE_COUNT, NODE_COUNT + 1]):
            cluster.kill_nodes(old_index)
            indexes = [new_index if index == old_index else index for index in indexes]
            cluster.start_node(new_index, data_directory=cluster.get_data_directory(old_index), join_indexes=indexes)
            time.sleep(2)
            cluster.wait_until_healthy(indexes)
        for _ in range(8):
            if list_indexes(cluster, "leader", NODE_COUNT) != voter_indexes[2:]:
                break
            cluster.kill_nodes(voter_indexes[2])
            cluster.start_node(voter_indexes[2], join_indexes=indexes)
            time.sleep(2)
            cluster.wait_until_healthy(indexes)
        if (
            other_index in list_indexes(cluster, "voter", NODE_COUNT)
            or list_indexes(cluster, "leader", NODE_COUNT)[0] < NODE_COUNT
        ):
            return False

        batch = "user_id,timestamp,event_type\nana,1790000000,click\n"
        writes = [(other_index, "loads", None)] + [(index, "events", batch) for index in indexes]
        with ThreadPoolExecutor(len(writes)) as executor:
            failures = [
                failure
                for failure in executor.map(lambda write: find_write_failure(cluster, *write), writes)
                if failure
            ]
        cluster.wait_until_healthy(indexes)
        check(
            not failures,
            f"in a healthy cluster, {len(failures)} of {len(writes)} writes failed for {WRITE_TIMEOUT_SECONDS} s: "
            + "; ".join(failures),
        )
        return True


def case():
    assert any(try_scenario() for _ in range(ATTEMPT_COUNT)), f"no moved voter was elected in {ATTEMPT_COUNT} attempts"


run_case(case)
