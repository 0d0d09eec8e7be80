# When an ingested file is one load

## Problem

`ingest FILE` must change no stored event, and a load replaces them. So it loaded only the rows without an id or key, and sent the others as live batches.
A replica cannot tell which file a row with an id came from. It compared those batches by value either with every file, and dropped ties of their own, or with
none, and doubled events. Two patches chose between those by the hour. Each caused a new loss, and the second refused files of other users.

## Decision

A file is one load, with the ids and the checks of `load`, unless [one live batch can stand for it](#one-commit-for-each-file). The only difference is the copy that wins: the commit hides the load's rows that have a stored copy, in place of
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

Replicas compare two rows by value only if they share no kind of id. So the second version sent a file as batches if every row has an `event_id` or every row has the key, and the write history has
no row that lacks that id near its times. A first pass decided that, and the catalog repeated the check of the history for each batch.

| Option | Why not |
|---|---|
| Batches of a feed if every row has an id, as in 0.5.0 | It brings back two silent doublings: [beside a feed without ids](bugs/bug-ingested-file-counts-as-feed.md), and [of loaded rows with other values](bugs/bug-ingest-doubles-without-warning.md). |
| Batches if every row has an id or the key, as in 0.5.0 | A row with only the key and a tie with only an `event_id` in a later batch are matched by value, and one is lost. |
| Concurrent preparation of loads (not built) | It ends only the wait. |
| **Batches that are recorded as a file's, if no id is ambiguous** | Chosen, and then replaced. |

## One commit for each file

Those batches had fewer checks than a load, and doubled events in three ways: [beside a committing load](bugs/bug-ingest-doubles-during-commit-of-load.md),
[beside rows of 0.4.0](bugs/bug-ingest-doubles-upgraded-rows.md) and [under other options](bugs/bug-ingest-rereads-keyed-file.md). The client chose the way, and a wrong choice was an error after a part of the file.

Now a file is one commit, and only a load refuses it. A file that fits into one batch is offered as one, with its digest and the generated ids of a load. The catalog accepts that only if no replica
will compare a row by value and no check of a load is missing, and otherwise the client sends the rows that it holds as a load. A needless refusal of the batch costs only time, so the catalog may be as cautious as it likes.
That removed the first pass, the client's copy of the check, the separate addition of columns, and files that are committed in part.

| Option | Why not |
|---|---|
| Always a load | Small files would again wait for bulk loads and block a key. Ending that needs concurrent preparation, and a scan of the key that no load restarts. |
| Several batches, with the digest in the first | A load can commit between two of them, so a file is refused in part. It keeps the first pass. |
| A batch makes the probe of a load stale | It ends only the first bug, and a feed of files could starve the load. |
| **One batch or one load** | Chosen. |

The digests of batches have their own limit. In one list, a file every ten seconds would have displaced those of all loads in about a day.

CSV rows with ids, a fifth of them of ten users, into one node. Debug builds with optimization, at a load average of about 200 on 32 cores. Three alternating runs, with the count of events checked after each step:

| Input | Batches: CPU seconds of clients and node | Now | Batches: seconds | Now |
|---|---|---|---|---|
| A file of 3 million rows | 5.10, 4.93, 4.55 | 2.06, 2.18, 2.38 | 4.2, 5.8, 4.0 | 5.1, 2.0, 2.0 |
| The same file again | 5.25, 5.13, 4.93 | 2.71, 2.54, 2.77 | 4.8, 5.5, 4.1 | 4.5, 2.5, 2.5 |
| 300 files of 100 rows, by 16 parallel commands | 12.3, 13.4, 13.4 | 11.8, 12.4, 12.6 | 18.8, 18.8, 18.7 | 18.9, 19.1, 19.1 |
| 16 files of 200,000 rows at once | 6.6, 7.0, 6.9 | **10.0, 10.0, 10.3** | 3.7, 3.3, 3.2 | **10.7, 10.3, 13.8** |

So files beyond one batch pay for it: concurrent ones commit about three times slower, wait for a bulk load, and block the declaration of a key.

Two suspicions about the second version were not reproduced on it: that a file of over 32 intervals is refused on every repeat, and that a refused batch keeps the columns of `--add-columns`.
Neither can arise now, and `test_ingest_chooses_batches.py` has both.
