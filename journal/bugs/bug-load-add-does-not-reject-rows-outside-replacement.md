# load-add did not know the range of its replacement

**Found by** an independent model test of recorded histories.

**How it showed.** A row outside the range failed the part, without a file or a row number, even with `--rejected-rows`.

**Cause.** Only the node knew the range.

**Fix.** The reply that describes a load has `replace`, and the command reads its files with it.

**Cost.** None measured.

**Test.** `a_load_replaces_the_events_that_its_range_had_when_it_began` in `crates/userseq/tests/commands/deletion.rs`.
