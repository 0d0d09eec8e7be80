"""A node that is being removed becomes an active member again if it swaps its address with another node.

Steps: four nodes and an open load. `remove-node` on the fourth fails with "it is removed once that load is committed or
aborted". Restart the third and the fourth node with each other's addresses, as containers may, the third first. Abort the load.
With --control, both keep their addresses.

Got: the fourth node is `up` again. Nothing says that the removal was cancelled.
Expected: it is removed. docs/operations.md: "the node is removed once that load ends".

Cause: `RegisterMember::apply` (crates/catalog/src/state/members.rs) overwrites the lifecycle of the member at the address with
`Replaced`, also if it is `Draining`, and a `Replaced` member that registers becomes `Active`. `AdmitMember` protects only
`Removed` members.
"""

import time

from manual_cluster import ManualCluster

from harness import IS_CONTROL, check, run_case, wait_until


def list_members(cluster):
    return {node["url"]: (node["state"], node["zone"]) for node in cluster.request("GET", "/v1/cluster")[1]["nodes"]}


def start_directory(cluster, directory_index, address_index):
    argv = [cluster.binary_path, "node", "--data-dir", cluster.get_data_directory(directory_index), "--threads", 1]
    argv += ["--listen", cluster.addresses[address_index], "--zone", f"zone-{directory_index % 3}"]
    argv += ["--join", ",".join(cluster.addresses[:3])]
    cluster.pids[address_index] = cluster.spawn_process(argv).pid


def case():
    with ManualCluster(4, thread_count=1) as cluster:
        for index in range(4):
            cluster.start_node(index)
        cluster.initialize(4)
        cluster.wait_until_healthy([0, 1, 2, 3])
        cluster.create_dataset("ads")
        assert cluster.run_command("load-begin", "ads", "--idempotency-key", "nightly").returncode == 0
        result = cluster.run_command("cluster", "remove-node", cluster.urls[3])
        assert "it is removed once that load" in result.stderr, result.stderr

        third_address, fourth_address = (2, 3) if IS_CONTROL else (3, 2)
        cluster.kill_nodes(2, 3)
        start_directory(cluster, 2, third_address)
        wait_until(lambda: cluster.request("GET", "/v1/ready", index=third_address)[0] == 200, 30, "the third node")
        start_directory(cluster, 3, fourth_address)
        time.sleep(3)
        assert cluster.run_command("load-abort", "ads", "--load", "nightly").returncode == 0
        time.sleep(10)
        members = list_members(cluster)
        state, _ = members.get(cluster.urls[fourth_address], ("removed", None))
        check(state == "removed", f"the node that was being removed is {state}: {members}")


run_case(case)
