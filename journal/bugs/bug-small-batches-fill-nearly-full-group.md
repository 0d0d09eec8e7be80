# Small batches took a nearly full replica group out of service

**Found by** an independent model test of [an attempted fix](bug-suddenly-full-group-blocks-deletion.md), which no release has. Other files
left 4 MiB on the replicas of one partition, and small batches for 150 datasets were acknowledged. All three replicas went out of service
with "No space left on device", and every query failed.

**Cause.** Below 16 MiB, a replica applied a step if the bytes of its runs and a margin of 2 MiB were free. But each store's flush takes at
least one block for its run and one for its manifest.

**Fix.** That attempt is reverted: a replica applies no new step below 16 MiB.

**Cost.** On such disks, even a small acknowledged batch blocks every later commit until space is freed. Queries continue.

**Test.** `small_batches_fill_nearly_full_group`.
