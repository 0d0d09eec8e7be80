# A replica that was down across the upgrade kept erased events

**Found by** an independent model test of the [rounded ranges](bug-seventh-decimal-merges-events.md), as a lead from the code.

**Showed:** a count returned 93 bids that three of four nodes no longer had.

**Cause:** release 0.3.0 took 0.0000124 for a duplicate of 0.0000121, which was then erased by its value and purged. The scan found no range
for it. The returning replica applied both commits with the final precision, as two events, and the erasure matched only one.

**Fix:** the catalog records the last sequence at which a scanned dataset was provisional. Replicas apply the live batches and loads up to
that sequence with the provisional precision.

**Cost:** a field of the checkpoint.

**Tests:** `lagging_replica_replays_with_final_ranges` and `commits_before_the_final_precision_keep_the_provisional_one`.
