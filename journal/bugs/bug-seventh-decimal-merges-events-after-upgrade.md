# The rounded ranges covered the live feed after an upgrade

**Found by** an independent model test of the [rounded ranges](bug-seventh-decimal-merges-events.md).

**Showed:** after an upgrade, a feed sent bids with the revenues 1.5 and 2.5. Two later bids of that day, with 0.0000121 and 0.0000124,
were both acknowledged and counted once.

**Cause:** the scan began at the first write that needed its result, and read the newest snapshot.

**Fix:** before its first live batch, a provisional dataset gets a `BeginRangeScan`, which records the last sequence. The catalog's leader
scans the first epoch from there in the background, and resumes after a restart. The scan leaves out the rows of later commits that a merge
has put into the same run. Those rows have at most six places, so their identities are the same under any ranges, and replicas that apply
them before and after the result agree. Making every batch with a decimal wait for the scan would be simpler, but would stop ordinary feeds.

The first version broke `legacy_batch_enters_recreated_dataset`: a scanned dataset was recorded like a new one, so its drop forgot the keys of
0.3.0. Any load after the upgrade already had that effect. A scan now records only its ranges, even if they are empty.

**Limits:** the ranges still cover what the feed commits while a load of the earlier release is uncommitted. They also cover some of it if
the snapshot expires before a replica of each partition has begun a scan that it completes.

**Cost:** a catalog command and a field of the checkpoint; one more Raft round trip for the first batch of each dataset.

**Tests:** `seventh_decimal_merges_events_after_upgrade`, `a_scan_keeps_the_first_sequence_without_an_uncommitted_load` and
`the_scan_covers_exactly_the_rows_of_its_snapshot_with_a_decimal_and_no_id`. In four further upgrades of three nodes under a running feed, three
of them with kills after the first new batch, the ranges covered no new batch, and resending all old batches added no duplicate.
