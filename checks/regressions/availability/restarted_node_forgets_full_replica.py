"""A node that starts while a nearly full replica is down accepts batches that no majority can apply.

Needs permission to mount a tmpfs.

Steps: six nodes, each on a tmpfs. Leave 30 MiB free on two replicas of one partition, and wait until batches get 429. Kill one
of the two. Restart a node of the other replica group, offer it 250 batches of 1 MB, and start the replica again. Delete all events.
With --control, the entry node is not restarted.

Got: the batches and the deletion are acknowledged, and the deletion is not visible 80 s later, with all nodes up.

Expected: 429, and a visible deletion. docs/operations.md: "if most replicas of a partition are full, all live batches get 429", and
"A deletion still frees space".

Cause: `Shortages` (crates/cluster/src/space/full_partitions.rs:41) is only in each node's memory, and only the full node reports
it. A node that starts after that one went down counts it as writable.
"""

from full_replica_restart import check_restart_beside_full_replica

from harness import run_case

run_case(lambda: check_restart_beside_full_replica(restarts_all_nodes=False))
