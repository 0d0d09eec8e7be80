# A failed write left a widened type

**Found by** the project's review of types, and reproduced by the script. No event is lost, and no stored value changes.

**Cause.** `WidenDataset` is a command of its own, which preceded every check of the write.

**Fix.** A live batch widens a type only after its admission, and only if neither its key nor its offsets would void it. Its key is also
looked up before it adds columns (`late_batch_changes_recreated_schema`). A load's slices record `decimal` in the load, and the dataset gets it
with the commit. A slice that is refused, or that belongs to a finished part, records nothing.

**Cost.** One more call to the leader for a batch with a key that changes the schema.

**What remains.** Undoing a widening is unsound, since another write may have relied on it.

| case | reason | script |
|---|---|---|
| An aborted load has typed an `unknown` property. | That type decides how other nodes and loaders read the load's other slices, and they take it from the dataset. | `aborted_load_leaves_inferred_type` |
| A load's begin has a definition. | It takes effect at once. A late copy has the bytes of a rerun, which needs the columns. | `late_load_begin_adds_columns` |
| A batch fails between its lookup and its commit. | The commit would have to carry the types, in a segment of its own. | none; it needs a race or a fault |

**An untested design for the three cases of loads.** Keep new columns and first types in `load_types` too, and apply them in `CommitLoad`.

- Append commands. `WidenLoad` and `SealLoad` must replay as they did, since a later batch may have relied on their types.
- Slices, objects, `confirm_schema` and `load-add` must read the load's schema instead of the dataset's.
- Runs identify a property by index, so a replica must prepare a load again if a column was added between its seal and its commit.
  Duplicate probes compare names, and are not affected.
- The commit must fail if another write has meanwhile chosen an incompatible type, or another spelling of a new name.

**Tests.** `crates/server/tests/http/refusals.rs`.
