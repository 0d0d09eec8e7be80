# A single node dropped the damaged end of its Raft log

Found by an independent model test of disks and clocks. With the last 512 bytes of the log zeroed, the node started, answered
from an older snapshot and deleted the segments of the missing commits.

**Cause.** A bad record that no intact one followed counted as a torn write. Other voters restore such a loss, but there were none.

**Fix.** A sole voter syncs the id of its last entry to `catalog/raft/log-end` before it confirms a write, and does not start if
its log ends earlier. For logs without that file, a bad record whose intact header shows that more bytes follow is corruption too.

**Rejected on paper.** The header rule alone misses damage that begins in a header or in the last record, and a truncated file. A
marker within the log shares the damaged sector. The restart record does not survive the machine's restart.

**Side effect.** The changed timing failed a seed of the simulation's slow disk: a sole voter abandoned its own command after a
third of the timeout and queued it again. It now waits for the whole timeout.

**Cost.** A second sync for each write of the Raft log, in a cluster of one node only.

**Test.** `sole_voter_does_not_start_with_a_log_whose_end_is_damaged` in `crates/catalog/tests/cluster/recovery.rs` zeroes and
cuts off the last 1 to 199 bytes.
