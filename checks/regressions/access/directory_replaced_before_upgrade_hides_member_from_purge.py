"""A purge is complete although a down member has the erased bytes, if a directory that 0.3.0 replaced has taken its address.

Steps, on five nodes whose addresses are reassigned, as by DHCP:
1. Under release 0.3.0 (USERSEQ_RELEASED_BIN), kill node 4. A new node starts at its address, and replaces it.
2. Complete an erasure, which makes the catalog write a checkpoint. Upgrade, and commit events.
3. Kill node 3. The former directory of node 4 starts at its address, and rejoins. Nobody removes node 3 or empties its disk.
4. Erase a user whose id is on the disk of node 3, and ask for the purge status.
With --control, every step runs on the current release.

Got: `is_complete` is true. The disk of node 3 still has the id.
Expected: node 3 is pending, as in the control. docs/deletion.md: "A member that is down stays in `pending_nodes`".

Cause: `has_moved` in `AdmitMember::apply` (crates/catalog/src/state/members.rs) needs a record in `displaced_members`, which a
checkpoint of 0.3.0 lacks. The moved directory is thus taken for an empty disk that replaces node 3.
"""

import time

from manual_cluster import ManualCluster
from purge_status import check_purge_stays_pending, force_catalog_checkpoint, read_files

from harness import IS_CONTROL, get_binary_path, run_case, wait_until

USER_IDS = [f"secret{number}x" for number in range(1000)]
NODE_OPTIONS = ["--flush-interval", "2s", "--snapshot-retention", "3s"]
NODE_INDEXES = list(range(5))
RETIREMENT_SECONDS = 20


def case() -> None:
    binary_path = get_binary_path("USERSEQ_BIN" if IS_CONTROL else "USERSEQ_RELEASED_BIN")
    with ManualCluster(5, NODE_OPTIONS, thread_count=1, binary_path=binary_path) as cluster:
        for index in NODE_INDEXES:
            cluster.start_node(index)
        cluster.initialize(5)
        cluster.wait_until_healthy(NODE_INDEXES)
        cluster.create_dataset("ads")
        cluster.kill_nodes(4)
        new_directory = cluster.directory / "new-node"
        cluster.start_node(4, data_directory=new_directory)
        time.sleep(RETIREMENT_SECONDS)
        cluster.wait_until_healthy(NODE_INDEXES)
        force_catalog_checkpoint(cluster)

        cluster.kill_nodes(*NODE_INDEXES)
        cluster.binary_path = get_binary_path()
        for index in NODE_INDEXES:
            cluster.start_node(index, data_directory=new_directory if index == 4 else None)
        cluster.wait_until_healthy(NODE_INDEXES)
        cluster.send_rows("ads", [(user_id, 1790000000, "view") for user_id in USER_IDS])
        time.sleep(6)
        cluster.kill_nodes(3)
        content = read_files(cluster.get_data_directory(3))
        user_id = next(user_id for user_id in USER_IDS if user_id.encode() in content)
        cluster.start_node(3, data_directory=cluster.get_data_directory(4))
        wait_until(lambda: cluster.request("GET", "/v1/ready", index=3)[0] == 200, 30, "the moved node to be ready")

        check_purge_stays_pending(cluster, user_id, down_index=3)


run_case(case)
