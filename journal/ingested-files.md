# When an ingested file is one load

## Problem

`ingest FILE` must change no stored event, and a load replaces them. So it loaded only the rows without an id or key, and sent the others as live batches.
A replica cannot tell which file a row with an id came from. It compared those batches by value either with every file, and dropped ties of their own, or with
none, and doubled events. Two patches chose between those by the hour. Each caused a new loss, and the second refused files of other users.

## Decision

A file is one load, with the ids and the checks of `load`, unless [its ids decide every row](#files-with-a-common-id). The only difference is the copy that wins: the commit hides the load's rows that have a stored copy, in place of
those copies. The rows of one load are never compared with each other by value, so no boundary of a batch matters.

| Option | Why not |
|---|---|
| A third rule by the hour | The catalog has no users, so it must refuse disjoint files or miss a case. |
| Each batch carries its file's source (not built) | A stored row with an `event_id` has no source, so the ties of two batches would need one in every run. Batches would still be matched by value, and a contradicting file would still double. |
| `ingest FILE` as a plain load | It overwrites corrected events. |
| **A load that keeps stored events** | Chosen. |

The rows to hide use the mask and the queue of changes of [kept columns](kept-columns.md), so the commit probes only what has arrived since the preparation. A deletion or another load
makes it probe again in full, if it hides any row. This removed the second pass, the parameter `from_file`, the record of a series of files and two refusals.

## Measurements

Three million CSV rows with ids, a fifth of them of ten users, into one node. Debug builds with optimization, on a busy machine. CPU seconds of client and node, in three alternating runs:

| Input | Two passes | One load |
|---|---|---|
| A new file | 4.48, 4.64, 4.61 | 2.40, 2.41, 1.93 |
| The same file again | 5.50, 5.66, 5.52 | 3.23, 2.61, 2.65 |
| Standard input | 3.39, 3.28, 3.16 | 3.16, 3.36, 3.34 |

## Costs of a load

- Nothing of a file is visible before its commit, and its dropped rows are written to disk unless a whole run is dropped.
- `ingest` is refused where `load` is. That includes a row with the `event_id` of a stored event if only one of the two has the key, which a batch drops.
- `live_duplicates` does not count the dropped rows, so the command prints their number.
- Release 0.5.0 recorded such files as a feed. Their series would be refused for 48 hours if its key is sometimes null, so that check has one exception.

## Files with a common id

The first version made every file a load. That was wrong for the feeds of small files with ids that 0.5.0 sent as batches: they
[waited for bulk loads](bugs/bug-ingested-file-waits-for-bulk-load.md), [blocked a key](bugs/bug-ingested-files-block-key.md) and [could not be repeated](bugs/bug-ingest-advises-missing-option.md).

Replicas compare two rows by value only if they share no kind of id. So a file is sent as batches if every row has an `event_id` or every row has the key, and the write history has
no row that lacks that id near its times. A first pass decides that, and stops at the first row that rules it out. The catalog repeats the check of the history for each batch.

| Option | Why not |
|---|---|
| Batches of a feed if every row has an id, as in 0.5.0 | It brings back two silent doublings: [beside a feed without ids](bugs/bug-ingested-file-counts-as-feed.md), and [of loaded rows with other values](bugs/bug-ingest-doubles-without-warning.md). |
| Batches if every row has an id or the key, as in 0.5.0 | A row with only the key and a tie with only an `event_id` in a later batch are matched by value, and one is lost. |
| Concurrent preparation of loads (not built) | It ends only the wait. |
| **Batches that are recorded as a file's, if no id is ambiguous** | Chosen. |

Such a file is parsed twice, as in 0.5.0, and a load is parsed twice up to its first row without an id. A load without ids that was probed before a batch and commits after it
is matched by value, so a contradicting row of that batch counts twice without a warning.
