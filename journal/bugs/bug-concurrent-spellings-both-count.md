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

**Tests.** `concurrent_spellings_both_count` and `a_commit_is_refused_only_if_it_would_add_a_second_spelling_of_an_event`.

## Simultaneous commits

Two batches, or a batch and a load, still both counted if each was checked before the other's commit.

**Options that were not built.** The catalog sees no rows, so a check there would put a hash of each respelled row into the Raft log. A commit
that is conditional on the dataset's last sequence would never succeed beside a feed. One identity for all spellings would change stored identities.

**Fix.** From before its lookup until its commit, a batch locks its respelled rows in the memory of the catalog's leader (`cluster/src/row_locks.rs`).
A row has one hash that its readings share and one that they do not, so a batch waits only for another reading, and never for its own retry. A prepared
load with times locks all rows of its dataset, waits until the replicas have compared every commit, and commits. That wait ends after 5 s.

**Cost.** Eight producers sent batches of 500 rows with a date to three nodes, beside a load of 500,000 such rows. Each figure is one run of a development
build on a busy machine. Without faults no write was refused, and every count was exact.

| feed | batches per second, before and after | slowest batch | load |
|---|---|---|---|
| Ordinary | 137, 129 | 1.0 s, 1.5 s | 3.1 s, 4.1 s |
| Each batch conflicts with half of the others | 137, 59 | 1.0 s, 1.6 s | 3.1 s, 4.1 s |
| Ordinary, while each node is paused and then killed | 114, 109 | 5.0 s, 5.9 s | 3.1 s, 4.1 s |

The leader gets two calls for each such batch, from every entry node, and about 20 bytes per respelled row. Large clusters were not measured.

**Tests.** `simultaneous_spellings_both_count`, `batch_during_load_commit_respells_time`, and `row_locks.rs` in the tests of `crates/cluster`.

## Other readings in an open load

A replica cannot derive that a stored 1250 is a reading of a loaded 1.25, since they are also the prices of two real events.

**Fix.** A slice carries the respellings of its rows in one more string column, under a name that no property can have. Cuts, merges and repair move it like
any other, and the build of the load's runs ignores it. If its store has changed since the load began, a replica builds those slices once more with the
column, and repeats the reload check. Replacements skip it, as they skip the lookup. The loader omits the column if it takes a slice beyond 128 MiB.

The first version refused a load that had both spellings of a row and replaced the stored one, which an existing test showed. A row is now a
duplicate only if it is one both among all stored events and among those that the load keeps.

**Cost.** Loads beside a slow feed, on three nodes with a limit of 512 MiB, measured as above. Loads without respellings are unchanged.

| file | new rows, before and after | reload | peak memory |
|---|---|---|---|
| 1,000,000 rows with ids such as `101.0` | 3.0 s, 7.0 s | 12 s, 14 s | 181 MiB, 244 MiB |
| 1,000,000 rows with a date | 4.9 s, 5.0 s | 15 s, 18 s | 190 MiB, 206 MiB |
| 200,000 rows of 40 numbers such as `1.250` | 7.1 s, 17 s | 38 s, 26 s | 346 MiB, 451 MiB |
| 500,000 rows of one user and timestamp, with a date | 2.0 s, 4.0 s | 73 s, 84 s | 207 MiB, 214 MiB |

**Tests.** `open_load_misses_other_reading` and `a_commit_is_refused_only_if_its_slice_would_now_be_refused_for_another_reading`.

## What remains

| case | script | cause |
|---|---|---|
| The other write follows the replicas' check of a load, in a reading that is not of a time. | `prepared_load_misses_other_reading` | That check reads the whole load, so it is not repeated for each epoch. |
| The reading is of a `user_id`, and the load is open. | `open_load_misses_other_user_id` | The column first carried these too, and the replicas found nothing: the other id lies in another partition. |
| Simultaneous writes meet a change of leader, a node that cannot reach it, or replicas that are 5 s behind. | `leader_change_loses_row_locks` | The locks are advisory, so that they stop no feed. |
| Simultaneous batches of `ingest` or `consume` differ in a reading that is not of a time. | `simultaneous_ingests_miss_other_reading` | The client looks those up before the node takes the lock. |
