# A lost reply made a finished deletion fail

**Found by** an independent model test of the connectors.

**How it showed.** `table drop`, `report delete` and `load-abort` reported 404 from their second attempt.

**Cause.** The first two had no idempotency key. The abort had dropped its provisional dataset, whose absence failed the repeat.

**Fix.** See `bug-delayed-request-undoes-later-write.md`. An abort succeeds if the dataset is gone.

**Cost.** None measured.

**Test.** `crates/server/tests/http/repeats.rs`, and `an_abort_that_dropped_its_dataset_can_be_repeated` in `loads.rs` beside
it.
