# abandon-data brought expired events back

Found by an independent model test of the operator's tools. About 500 expired events returned, with a complete purge.

**Cause.** An old copy could skip an expiry because the next one would repeat it. That one is up to a day away, and a change
of the time to live cancels it.

**Fix.** The command commits the skipped cutoff again before it records the loss, so every readable snapshot has it. The purge
of the first expiry waits for that of the repetition.

**Rejected on paper.** Refusing, since most old copies of a dataset with a time to live would be useless.

**Cost.** One more rewrite of the dataset. Late events before that cutoff go at once, instead of with the next expiry.

**Test.** `an_expiry_in_a_lost_interval_is_repeated_before_any_answer` in `crates/cluster/tests/data_plane/purges/abandonment.rs`.
