"""A purge is complete although a down member has the erased bytes, if a returning directory has taken its address.

Steps, on five nodes whose addresses are reassigned, as by DHCP:
1. Kill nodes 3 and 4. A new node starts at the address of node 4.
2. After 20 s the directory of node 4 starts at the address of node 3, and rejoins. Nobody removes node 3 or empties its disk.
3. Erase a user whose id is on the disk of node 3, and ask for the purge status.
With --control the new node of step 1 does not start.

Got: `is_complete` is true. The disk of node 3 still has the id, and can rejoin at another address.
Expected: node 3 is pending, as in the control. docs/deletion.md: "A member that is down stays in `pending_nodes`. ... If another
member has moved to its address, it is listed with its id".

Cause: `has_moved` in `AdmitMember::apply` (crates/catalog/src/state/members.rs) is false for an id that `RetireMember` has
forgotten. The moved directory is thus taken for an empty disk that replaces node 3, which does not enter `displaced_members`.
"""

import time

from manual_cluster import ManualCluster
from purge_status import check_purge_stays_pending, read_files

from harness import IS_CONTROL, run_case, wait_until

USER_IDS = [f"secret{number}x" for number in range(1000)]
RETIREMENT_SECONDS = 20


def case():
    with ManualCluster(5, ["--flush-interval", "2s", "--snapshot-retention", "3s"], thread_count=1) as cluster:
        for index in range(5):
            cluster.start_node(index)
        cluster.initialize(5)
        cluster.wait_until_healthy(list(range(5)))
        cluster.create_dataset("ads")
        cluster.send_rows("ads", [(user_id, 1790000000, "view") for user_id in USER_IDS])
        time.sleep(6)
        cluster.kill_nodes(3, 4)
        content = read_files(cluster.get_data_directory(3))
        user_id = next(user_id for user_id in USER_IDS if user_id.encode() in content)
        if not IS_CONTROL:
            cluster.start_node(4, data_directory=cluster.directory / "new-node")
        time.sleep(RETIREMENT_SECONDS)
        cluster.start_node(3, data_directory=cluster.get_data_directory(4))
        wait_until(lambda: cluster.request("GET", "/v1/ready", index=3)[0] == 200, 30, "the moved node to be ready")

        check_purge_stays_pending(cluster, user_id, down_index=3)


run_case(case)
