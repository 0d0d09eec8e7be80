"""A member whose address another takes during a short outage loses all its replicas at once, and deletes its intact stores.

Steps: three nodes and 10,000 flushed events. Stop the nodes 1 and 2. Start node 1 at the address of node 2, as DHCP or a container
network may assign it, and 10 s later node 2 at a new address. With --control, node 1 gets an unused address instead.

Got: within seconds every partition has only two replicas. Node 2 returns as a replica of none, deletes all its stores and copies
the whole dataset again, during which the loss of one more node stops visibility.

Expected: it keeps its partitions and stores. docs/operations.md, on a node that is down for under 5 minutes: "The log is
retained, and the node replays it on its return. No partition moves."

Cause: `RegisterMember` (crates/catalog/src/state/members.rs) marks a displaced member `Replaced` in `members`. `is_lost`
(crates/catalog/src/leader/progress.rs:31) and `is_leaving` (crates/catalog/src/leader/placement/moves.rs:59) do not read
`displaced_members`, so they treat it like a lost disk.
"""

import time

from manual_cluster import ManualCluster

from harness import IS_CONTROL, check, run_case, wait_until


def case():
    with ManualCluster(6, node_options=["--flush-interval", "1s"], thread_count=1) as cluster:

        def start_node(index, address_index):
            argv = ["node", "--data-dir", cluster.get_data_directory(index), "--zone", f"zone-{index}"]
            argv += ["--listen", cluster.addresses[address_index], "--join", cluster.addresses[0], "--threads", 1]
            cluster.pids[index] = cluster.spawn_process([cluster.binary_path, *argv, *cluster.node_options]).pid

        for index in range(3):
            cluster.start_node(index)
        cluster.initialize(3)
        cluster.wait_until_healthy([0, 1, 2])
        cluster.create_dataset("ads")
        sequence = cluster.send_rows("ads", [(f"u{number}", 1790000000, "click") for number in range(10_000)])
        assert cluster.query("ads", {"type": "count", "min_snapshot": sequence})[0] == 200
        wait_until(lambda: b"userseq_log_segments 0" in cluster.request("GET", "/metrics")[1], 30, "log truncation")

        cluster.kill_nodes(1, 2)
        store_paths = list((cluster.get_data_directory(2) / "replicas").iterdir())
        address_index = 4 if IS_CONTROL else 2
        start_node(1, address_index)
        wait_until(lambda: cluster.request("GET", "/v1/ready", index=address_index)[0] == 200, 60, "node 1")
        time.sleep(10)
        partitions = cluster.request("GET", "/v1/cluster/partitions")[1]["partitions"]
        replica_count = min(len(partition["replicas"]) for partition in partitions)
        start_node(2, 5)
        cluster.wait_until_healthy([0, address_index, 5])
        time.sleep(3)
        kept_count = sum(path.exists() for path in store_paths)
        check(
            kept_count == len(store_paths),
            f"partitions had {replica_count} replicas during the outage; node 2 kept {kept_count} of {len(store_paths)} stores",
        )


run_case(case)
