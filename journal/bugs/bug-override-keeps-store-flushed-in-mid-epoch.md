# After an override, a store that was flushed within an epoch kept lost commits

Found by an independent model test of disks and clocks. Answers had lost events and lacked newly acknowledged ones.

**Cause.** Only the hash of the last complete epoch was compared with the catalog.

**Fix.** Every store that predates an override is [rewound to a common snapshot](bug-override-quorum-discards-intact-partitions.md),
whatever its last hash. A hash per commit would not do: `abandon-data` rewrites log records, which changes it.

**Test.** `a_store_that_was_flushed_within_an_epoch_drops_its_lost_commits`.
