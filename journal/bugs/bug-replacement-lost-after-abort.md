# An aborted replacement came back as a plain load

**Found by** an independent model test of the write path.

**How it showed.** After `load-abort` or an expiry, `load-add` and `load-commit` succeeded without the replacement, so old and
corrected events both counted.

**Cause.** They looked the load up by beginning it.

**Fix.** They use `POST loads?resume=true`, which never opens a load. `load-begin` refuses the key of a replacement unless it
repeats the range.

**Cost.** `load-add` no longer works without `load-begin`, which the manual always required.

**Test.** `no_step_reopens_a_discarded_replacement_as_a_plain_load` in `crates/userseq/tests/commands/load.rs`.
