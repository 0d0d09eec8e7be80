"""If all other nodes restart while a nearly full replica is down, they accept batches that no majority can apply.

Needs permission to mount a tmpfs.

Steps: those of `restarted_node_forgets_full_replica`, but all five live nodes restart. With --control, none does.

Got: all 250 batches are acknowledged.

Expected: 429, and a visible deletion.

Cause: `Shortages` (crates/cluster/src/space/full_partitions.rs) is only in the memory of the nodes.
"""

from full_replica_restart import check_restart_beside_full_replica

from harness import run_case

run_case(lambda: check_restart_beside_full_replica(restarts_all_nodes=True))
