# Replacing a time range

**Problem.** A corrected day must replace the old one in one commit, while the live feed goes on. Late events that arrive
during the load are not in its files, and must survive. Every replica has to delete the same rows, though each has merged
its layers differently, and a merged row no longer says which commit brought it.

## Options

| option | why not |
|---|---|
| Delete whatever the range has at the commit | It loses the late events. |
| Fail with 409 if the range changed meanwhile | Under a feed with late events, a long load would never commit. |
| Keep the live log from the load's beginning, and replay it after the deletion | The log grows for as long as the load lasts. |
| Stop merges across the load's beginning, and record the origin of each layer | Merging, splitting and recovery would all need the barrier. |
| Copy the survivors to a side layer | A second write path for live batches. |

## Decision

The catalog records the last sequence at the load's beginning, its *base*. Stores retain that snapshot as they do for a
backup. A replica lists the identities that the base has in the range, and hides those. So the deletion depends only on a
snapshot, which is the same on every replica, and uses the masks of any bulk load.

The price: an old event that is sent again during the load is deleted all the same, and an open load delays purges.

## Measured

One run on 12 million wide events, one node with 4 threads, on an overloaded machine. Replacing a day of 419,302 events took
3.4 s, and the node used 4.5 CPU-seconds in that time. Loading the same file without a range took 0.8 s and 0.6 CPU-seconds,
and the compaction after it 5.5 more. How much of the 4.5 is the background rewrite was not separated.
