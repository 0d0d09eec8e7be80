# An override that times out forgets the erasures that it has collected

Found by a tester.

**How it shows.** Only a node without a vote has seen an erasure, and the survivor's syncs take 1 s. The first override takes effect but times out. The second succeeds, and the erased user is back.

**Cause.** The erasures were only in the memory of the first request, and the second returned at once since there was a quorum.

**Fix.** The request that makes the survivor the sole voter carries the erasures. It appends one `RepeatErasure` for each, in the same record of its log as the
new membership. Fencing, the choice of the survivor and the quorum are unchanged. Keeping the erasures in memory for the next request was rejected: that may go to another node.

**Cost.** One more command. The record has all erasures above the log floor, also those that the surviving log has.

**Test.** `test_override_on_slow_disk_repeats_erasure`.

**Second case.** An independent model test of the core reached it on healthy disks. With 15 `--join` addresses the coordinator polled stale seeds until its request timed out, and the command repeated it on its next URL. The same fix covers it: `deletion/test_override_with_five_voters.py`.
