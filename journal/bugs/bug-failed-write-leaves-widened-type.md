# A failed write left a widened type or a new column

**Found by** the project's review of types, and reproduced by the scripts `failed_write_leaves_widened_type`,
`refused_commit_leaves_widened_type`, `aborted_load_leaves_inferred_type` and `late_load_begin_adds_columns`. No event is lost, and no
stored value changes.

**Cause.** `WidenDataset` and `ExtendDataset` are commands of their own, which preceded the commit. Undoing one is unsound, since
another write may have relied on it.

**Fix for batches.** See `bug-refused-batch-leaves-added-column.md`.

**Fix for loads.** A load has a schema of its own: the dataset's, with the types of its slices (`WidenLoad`) and the properties of its
begin (`ExtendLoad`). `CommitLoad` gives it to the dataset. No release has either command, so a released Raft log replays as before. A
late copy of a begin has the bytes of a rerun and cannot be refused, but it now only opens a load that expires.

- Slices, objects and `load-add` are read with the load's schema.
- Runs identify a property by index, and another write may append one first. A replica then prepares the load again, and never applies
  runs with other indexes. Duplicate probes compare names, so a prepared load with a conflicting type harms nothing.
- A slice's record counts the dataset's properties, so that its first schema can be rebuilt after the indexes have moved.
- The rules for spellings stay out of the Raft log. `CommitLoad` refuses new properties whose names were not compared with all of the
  dataset's; the node compares them and proposes it again.
- The source columns of an aborted load's properties are removed with them.

**Cost.**

- One more call to the leader for a begin with a definition.
- A load gets 409 and must be sent again if another write meanwhile gives one of its new or `unknown` properties an incompatible type,
  or adds it in another spelling. Before, the later write adapted or failed.
- A load with new properties starved beside a feed that added others (`bug-new-columns-of-feed-starve-load.md`).
- `load-add` of 0.3.0 reads the dataset's schema, so it is refused if its part implies another type than an earlier part.

**What remains.**

A load that creates its dataset still defines the properties at once, because an abort drops the dataset. A `PUT` before that abort keeps
the dataset with them.

**Tests.** `crates/server/tests/http/refusals.rs` and `load_schemas.rs`, and `a_part_is_read_with_the_type_that_an_earlier_part_gave_its_load`.
