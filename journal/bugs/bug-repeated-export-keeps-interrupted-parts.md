# The parts of an interrupted export were loaded with its repetition

Found by an independent model test of the operator's tools. An export was interrupted and repeated at a newer snapshot.
Loading the directory doubled the events of the first parts.

**Cause.** An export neither removed its finished parts after a failure nor looked for those of another.

**Fix.** An export refuses a location that holds only some parts of another export of the dataset. Credentials that cannot list
the location skip that check.

**Test.** `an_export_is_not_mixed_with_the_parts_of_an_interrupted_one` in `crates/userseq/tests/commands/restore.rs`, and the script.
