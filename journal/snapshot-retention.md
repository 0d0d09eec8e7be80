# Keeping every recent snapshot through merges and restarts

**Problem.** A snapshot that a query returned must stay readable for a minute, so a store serves about 60 snapshots at
once, while it merges the runs under them and may crash at any moment.

**Options**, compared on paper; only the last was built.

| Option | Why not |
|---|---|
| Each snapshot keeps its own list of runs; the manifest has the newest only | A restart loses the older ones. Memory holds every merge level for a minute, about three copies. |
| Flush only what is below the floor | The log and staged loads must be kept two to three minutes longer, and a restart replays all of it. |
| Write the one-second runs as well | They take about 40 bytes per event, four times the base, before any merge. |
| Creation and deletion sequences on every row | The base would carry both columns, and replaced rows, until the swap after next. |
| **Origins for young rows, retired layers for old ones** | Chosen. |

A merge of young layers gives each row an *origin*: an index into the layer's list of sequences, about 6 bits, and 0
bits once the floor has passed. An older snapshot reads the merged layer through a mask computed from that column. Large
merges record nothing and keep their inputs, which are on disk anyway, until the floor passes. Visibility is then a
property of each layer alone, so any subset of layers can be merged, and joining two stores concatenates their lists.

Duplicates in a live epoch and rows replaced by a load use the same masks and the same run-against-run probe. A load
that commits during a merge is replayed against the merge's output before that is published.

**What went wrong.**

- A field was added in the middle of the manifest without a new version. postcard ignores trailing bytes, so an older
  manifest decoded as an empty store, and opening it removed every run as an orphan. This happened to development data
  only. Footers must now decode exactly, and a stored sample is opened by a test. The first version had advertised
  trailing bytes as the way to extend the format.
- A column is verified on its first use only, so a merge could have copied later damage into a file with a valid
  checksum. Found by review. Merges now verify their input files after reading them.
- A split by hard links alone never frees space, and a move would copy the other half too. Found by review. Layers with
  a third of their rows out of range are rewritten in the background.

- Chunk planning bisects the hash space for large users with row estimates that rounded up, so every hash appeared to
  have one row per run. With more runs than a block has rows (tests use blocks of 12) every hash was a large user, and
  the recursion overflowed the stack. The 25 default seeds missed it; long sweeps found it. Estimates now round down,
  and the planner is a loop.

The model test runs random commits, loads, merges, flushes, crashes, splits, joins and installs, and checks every
retained snapshot after each of 40 steps. It found no wrong snapshot in 1,500 seeds. The suite caught each of five planted
bugs: a run not synced, a directory not synced, inputs retired early, a load missed by a running merge, and backing files
kept after a load replaced their rows.

## A minute from the answer, not from the publication
The retention counted from the moment that a snapshot was superseded, so a slow query, or a node cut off from the leader, could
return one with little of it left.

| Option | Outcome |
|---|---|
| Nodes report their oldest returned snapshot | Rejected on paper: a cut-off node cannot report. |
| A stale node refuses queries | Rejected: queries must continue without a quorum. |
| **An answer with an old watermark renews the retention, and the leader keeps snapshots five times longer while a node is down** | Chosen. It needs no stored field. A node that is cut off for longer still returns snapshots that the others have dropped. |
