# A restore renumbered identical events

Found by an independent model test of earlier leads. If only copy 1 of an event without an id was stored, the restore
made it copy 0, so a resend was doubled or dropped.

**Cause.** Backups had no occurrence numbers, and a bulk load numbers identical rows itself.

**Fix.** A backup's parts have `_occurrence`. The restore flags those numbers in its slices, and a load treats a flagged
number as the least that it may give the row. The manifest has version 2, so that earlier releases refuse it.

Honouring `_occurrence` in every load was rejected: 0.3.0 ignored it there, so reloading such a file could add events.
Sending those rows as live batches would not be atomic. Backups of version 1 lack the numbers, and nothing can recover
them.

**Test.** `identical_events_keep_their_numbers` in `crates/userseq/tests/commands/restore.rs`.
