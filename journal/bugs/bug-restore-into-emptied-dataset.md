# A restore kept a later `complete_until`, and could not resume with another token

**Found by** an independent model test of the operator's tools.

**How it showed.** After `erase --before` had emptied a dataset, a restore of an older backup succeeded, and retention reported four
complete periods where the backup had none. Separately, a restore that had stored a report got 403 on every repetition with a
rotated `write` token.

**Cause.** The restore checked only the count of events, and `complete_until` never decreases. It also put every report again,
which only the owner or an admin may do.

**Fix.** A dataset whose `complete_until` is later than the backup's is refused before anything is written. Lowering the value
instead would break the promise that it never goes back. A 403 is ignored for a report that is already stored with the same content.

**Cost.** Such a dataset must be dropped first. A backup of a release before 0.3.0 has no `complete_until`, so it needs a dataset
that has had no events.

**Tests.** `restore_into_emptied_dataset_keeps_complete_until` and `restore_cannot_resume_with_other_token`.
