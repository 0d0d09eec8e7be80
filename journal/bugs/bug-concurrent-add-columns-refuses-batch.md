# Concurrent batches that added one column got 400

**Found by** an independent model test of the write path.

**How it showed.** Batches with 1, 1.5 and null in a new column were refused when they arrived together.

**Cause.** The node reconciled types with a read, and `PutDataset` then rejected any type but the present one.

**Fix.** `ExtendDataset` adds and widens in one command.

**Cost.** None measured.

**Test.** `concurrent_batches_agree_on_the_name_and_the_type_of_a_new_column` in `crates/server/tests/http/events.rs`, and the
tests in `crates/catalog/src/state/properties.rs`.
