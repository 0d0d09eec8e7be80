# Concurrent writes of one row in two spellings both count

Partly fixed. It was in the README without a test.

**How it showed.** A load stages a row without an id whose property is `2026-03-01 02:00:00+01:00`. A batch then commits it with
`2026-03-01T01:00:00Z`, and the load commits. The dataset had 2 events; one after the other, the second write is refused.

**Cause.** The reload check runs before a write is staged or logged. Slices and log records do not keep the respellings, so no commit
could repeat it.

**Fix.** The spellings of a time follow from the stored text, so they need no respellings. A replica compares a prepared load with its
layers under that equivalence (`storage/src/duplicates/spellings.rs`), and each new layer while the load waits. The commit gets 409 if a row
is stored only in another spelling, which the load neither replaces nor deletes. This covers each write that was acknowledged before the
first request to commit, and each later one that a replica has compared by the last poll.

**A regression.** The first version also refused a load whose `03/01/2026` was converted to `2026-01-03`, because the text `01/03/2026` was
stored. The reload check knows the cell, and accepts it. So ISO 8601 in a load now matches no stored text that depends on the order of day
and month (`a_key_matches_the_events_that_have_its_text_whatever_type_they_get`). A replica cannot compare only the commits after the reload
check, because a merge discards the sequences of rows.

**Cost.** A preparation reads its dictionaries once more. If they have a time, it probes the overlapping runs a second time. Neither was
measured. The reply to `PollLoad` has one more field.

**What remains.** No fix for these was built.

| case | script | what a fix needs |
|---|---|---|
| Two batches, or a batch and a load, commit within a second or two. | `simultaneous_spellings_both_count` | The catalog orders commits and sees no rows, so each respelled row would put a hash into the Raft log. A commit that is conditional on the dataset's last sequence would never succeed beside a feed. |
| The reading is not that of a time, such as `1.250`, or the other write stores `01/03/2026` and the load ISO 8601. | `open_load_misses_other_reading` | Slices would keep their respellings, since 1.25 and 1250 are also the prices of two real events. |

One identity for all spellings would change the identities of stored events.

**Tests.** `concurrent_spellings_both_count` and `a_commit_is_refused_only_if_it_would_add_a_second_spelling_of_an_event`.
