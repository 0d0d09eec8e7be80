# Staging a load in few files

**Problem.** Every slice of a load leaves a part on every node. From 300 loaders that was 20,000 files on a node, all mapped at once,
in parts of about 800 rows whose footers and dictionaries took more bytes than their rows. Mapped bytes were verified once and
then trusted for the whole build.

**Options.**
- Append the parts to large files. The count falls, but not the size, and a store that exceeds memory must read all its parts
  for each hash range. An unsynced tail would also be visible after a crash. Rejected on paper.
- Stage runs instead of slices. A build would hold the dictionaries of all of them at once. Rejected on paper.
- **Merge the files as they arrive**, into slices whose origins name the input slice. Retries, discarded attempts and the input
  order are resolved when the load is prepared. Chosen.

A merge cuts its output into hash ranges for a load of four times the size so far. Each doubling of the load beyond that adds at most one
more reading of it. Large parts that fit an eighth of the memory are not merged: the stores share them, as on a single node.

Single runs on one loaded machine. CPU is that of all nodes, up to the commit. The other changes of format 3 are included.

| | staged bytes per event and replica | stored | CPU seconds | peak memory of a node |
|---|---|---|---|---|
| Narrow, 30 million, 24 nodes of 256 MiB: 0.2.0 | 15.3 | 9.5 | 41 | 166 MB |
| Merged | 11.8 | 9.8 | 34 | 120 MB |
| Wide, 6 million, 12 nodes of 512 MiB: 0.2.0 | 116 | 97 | 46 | 375 MB |
| Merged | 65 | 57 | 27 | 209 MB |

A replica that missed the staging copies whole row sets. Extracting single slices would read a merged set once for each of them.

**Failure.** The test with discarded attempts found their rows in the result. Users larger than a block take another path through the
builder, which ignored excluded origins; no caller had combined the two before.

**Left.** One user's staged rows must fit in memory, which the maps did not require.

## Conflicts

The builder already compares neighbours of one identity, so counting costs nothing without duplicates. The replicas report their
counts when the load is prepared, and the commit sums one store per hash range. The report is stored in the catalog, so a repeated
commit returns the same; its quoted rows go with the next deletion in the dataset. A dry run has no sort, and keeps 16 bytes per row
for a sample of the identities of each event type, so that a rare type is never sampled away.

To count replaced events, a store first waits for the commits that preceded the seal. It did so while holding the node's preparation
permit, and in two seeds of the simulation a new node never caught up. It now releases the permit, and a lagging store does not wait.
