# A returning node counts as lost until the voters have moved back

**Found by** the design of the [anchors](catalog-placement.md#voters-during-moves).

**How it shows.** The voters are `a`, `b` and `c`, of one group. While `c` is down, `s` of another group votes for it. Once `c` runs
again, `a` and `s` are one replica of each of their partitions, and yet a majority of the voters.

**No fix exists.** Suppose that `c` starts, and `a` and `s` are lost before it has received a message. Then `b` and `c` remain, and `c`
knows nothing of the time since it failed. They may go on only if `b` has every commit of that time, so each commit must have
waited for `b`. By symmetry it must have waited for `a`, which means voting without a stand-in. Even then `c` may have an old
disk, and cannot vote before it has heard from `a` ([voter recovery](catalog-voter-recovery.md)). So some time after a return must count
as part of the loss. Doing without the stand-in would only add a longer outage: any restart of a machine beside the dead voter would stop commits.

**What holds.** `under_replicated_partitions` stays above 0 for that time. From the node's registration it took 0.3 s of simulated time,
two changes of the Raft membership.

**Test.** `returning_voter_counts_as_lost_for_at_most_two_seconds` in `crates/catalog/tests/cluster/placement.rs`.
