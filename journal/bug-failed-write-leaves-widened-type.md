# A failed write leaves a widened type (open)

**Found by** the project's review of types, and reproduced by the script. No event is lost, and no stored value changes.

**Cause.** `WidenDataset` is a command of its own, which precedes the write.

**Narrowed.** A slice of a load is validated before it widens a type, and a slice of a finished part widens none
(`a_refused_slice_widens_no_type` in `crates/server/tests/http/refusals.rs`).

**What remains,** and was not attempted: a load that is aborted later, and a live batch that is refused at its commit. The commit would have to
carry the types. Replicas build a load's runs before that, with the dataset's schema, and two open loads may give an `unknown`
property different types. Undoing the widening is unsound, since another write may have relied on it.
