# Concurrent batches added one column in two spellings

**Found by** an independent model test of the write path.

**How it showed.** Two producers added `ad_group` and `adGroup` at once. Filters missed events, and a reload doubled them.

**Cause.** Each node matched spellings against its own copy of the schema, and the catalog compares only exact names.

**Fix.** The command `ExtendDataset` names the properties that the node compared with, and is stale if the dataset has others.
The node then matches again. The `dataset` of a load and `ingest --add-columns` take the same path.

**Not chosen.** Folding names inside the command would freeze the rules, and Unicode case tables, in the Raft log.

**Cost.** A request that loses the race proposes again.

**Test.** `concurrent_batches_agree_on_the_name_and_the_type_of_a_new_column` in `crates/server/tests/http/events.rs`, and the
tests in `crates/catalog/src/state/properties.rs`.
