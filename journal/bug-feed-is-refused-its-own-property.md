# One file made a running feed invalid

**Found by** an independent model test of Kafka and upgrades. It was a regression of f6d72b9d.

**How it showed.** After an upgrade, a file with `Revenue ($)` filled `revenue`. The feed that had always sent `userId` and `revenue` was then refused.

**Cause.** An upgraded or restored dataset has no source columns, so the first write claimed the property and every other column was refused.

**Fix.** A column with exactly the name of its property is accepted. That alone would still stop a feed with `$os`, so a live batch is only
compared with a source column that was recorded before the property could have values: in a dataset without a commit, or by the load that
added the property. No feed can have filled such a property under another column. Loads are compared as before.

**Cost.** `cost` after `Cost ($)` is one property again, unless one slice of a load has both.

**Open again** (`batch_merges_column_of_used_dataset`): for any other property, a live batch with `Cost (€)` joins `Cost ($)`, as in 0.3.0.
Narrowing that needs a record of the properties that predate the upgrade or restore, which was not built.

**Tests.** `a_feed_that_may_predate_a_source_column_is_accepted` and `columns_of_two_writes_never_share_a_property` in `crates/server`, and
`feed_is_refused_its_own_property`.
