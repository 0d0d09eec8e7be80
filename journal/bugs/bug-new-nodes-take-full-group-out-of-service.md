# Adding nodes took a nearly full replica group out of service

**Found by** a model test of [another fix](bug-suddenly-full-group-blocks-deletion.md); the bug is older. Three nodes joined six, of which
one group had 12 MiB free. That group went down, and queries got `partition_unavailable`.

**Cause.** The new balance also moves partitions between the old groups. The leader started a move if the target had twice its size free,
but the target also requires its reserve, and goes out of service if a copy cannot fit.

**Fix.** A node reports its free space without the reserve, and one that reports none receives no partition.
Only the report to the leader omits the reserve. The first version also subtracted it from `disk_available_bytes` and from the budgets
of S3 downloads and buffered responses (`the_local_progress_counts_the_reserve_as_available`).

**Cost.** A move or repair to such a node waits for space, as that of a large partition did already.

**Tests.** `new_nodes_take_full_group_out_of_service`, `adding_nodes_stops_nearly_full_nodes` and `a_full_group_stays_in_service_when_nodes_join`.
