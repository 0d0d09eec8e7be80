# An ingested file is one load

## Problem

`ingest FILE` must change no stored event, and a load replaces them. So it loaded only the rows without an id or key, and sent the others as live batches.
A replica cannot tell which file a row with an id came from. It compared those batches by value either with every file, and dropped ties of their own, or with
none, and doubled events. Two patches chose between those by the hour. Each caused a new loss, and the second refused files of other users.

## Decision

A file is one load, with the ids and the checks of `load`. The only difference is the copy that wins: the commit hides the load's rows that have a stored copy, in place of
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

## Costs

- Nothing of a file is visible before its commit, and its dropped rows are written to disk unless a whole run is dropped.
- `ingest` is refused where `load` is. That includes a row with the `event_id` of a stored event if only one of the two has the key, which a batch drops.
- `live_duplicates` does not count the dropped rows, so the command prints their number.
- Release 0.5.0 recorded such files as a feed. Their series would be refused for 48 hours if its key is sometimes null, so that check has one exception.
