# A conflict's quoted rows could outlast a complete purge

Found by a model's reading of the code. It was reproduced only on the catalog's state.

**Cause.** Quotes are removed when the log floor passes a deletion. Release 0.3.0 did not do that for expiries and replacements,
so its checkpoints still have them. A load that recorded its report after that moment and was then aborted left one too.

**Fix.** Such a quote keeps the purge pending, and the nodes propose its removal from the state and the Raft logs. A report goes
with its load.

**Test.** `a_quote_that_outlasted_its_deletion_is_part_of_the_purge` in `crates/catalog/src/state/purges.rs`.
