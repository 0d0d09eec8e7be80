# An override that times out forgets the erasures that it has collected

Open. Found by a tester.

**How it shows.** Only a node without a vote has seen an erasure, and the survivor's syncs take 1 s. The first override takes effect but times out. The second succeeds, and the erased user is back.

**Cause.** The erasures are only in the memory of the first request, and the second returns at once since there is a quorum. The survivor would have to append them in the write that makes it the sole voter.

**Test.** `test_override_on_slow_disk_repeats_erasure` is expected to fail.
