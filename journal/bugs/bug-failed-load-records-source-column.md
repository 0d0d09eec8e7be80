# A failed load became the source column of a property

**Found by** an independent model test of input. It was a regression of f6d72b9d.

**How it showed.** After a load with `Cost (€)` had failed on conflicts, files with `Cost ($)` were refused in an empty dataset.

**Cause.** The check before each slice recorded the column for good.

**Fix.** An entry lists the uncommitted loads that have its column. The commit of one of them, or a live batch, makes it permanent, and it
is removed with the last of them. Recording only at the commit would have let two concurrent loads merge their columns.

**Limits.** An open load holds its columns until it is aborted or expires. A live batch that fails during its commit leaves its entry.

**Tests.** `a_source_column_of_a_load_stays_only_if_the_load_commits` in `crates/server`, and `failed_load_records_source_column`.
