# One file made a running feed invalid

**Found by** an independent model test of Kafka and upgrades. It was a regression of f6d72b9d.

**How it showed.** After an upgrade, a file with `Revenue ($)` filled `revenue`. The feed that had always sent `userId` and `revenue` was then refused.

**Cause.** An upgraded or restored dataset has no source columns, so the first write claimed the property and every other column was refused.

**Fix.** A column with exactly the name of its property is accepted. That alone would still stop a feed with `$os`, so a live batch is only
compared with a source column that was recorded before the property could have values: in a dataset without a commit, or by the load that
added the property. No feed can have filled such a property under another column. Loads are compared as before.

**Cost.** `cost` after `Cost ($)` is one property again, unless one slice of a load has both.

**The exemption was too wide** (`batch_merges_column_of_used_dataset`, found by an independent model test of input): for any other
property, a live batch with `Cost (€)` joined `Cost ($)`. Every property that 0.4.0 adds now gets a placeholder, and its first column binds
live batches too. Each such feed has recorded its column, so no running one is refused. A first commit that is a load without source
columns may be a restore, and removes the placeholders. That costs one catalog entry per property.

**No fix exists** for a property of an earlier release or a backup: two running feeds that have always shared it send the same requests
as one old feed and a new one.

**Tests.** `a_feed_that_may_predate_a_source_column_is_accepted`, `columns_of_two_writes_never_share_a_property` and
`columns_of_two_batches_do_not_share_a_property_of_a_used_dataset` in `crates/server`, `feed_is_refused_its_own_property` and
`batch_merges_column_of_used_dataset`.
