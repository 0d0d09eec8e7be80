# A killed export left a file that loads read

Found by an independent model test of earlier leads. `NAME.parquet#1` lay beside the repeated export, and loading the
directory doubled the events.

**Cause.** The library names its temporary file after the destination.

**Fix.** A local file is written under a name that starts with a dot, and then renamed.

The finished parts of a killed export did the same harm if the repetition read a newer snapshot. An export now refuses a
location that holds only some parts of another export of the dataset.

**Test.** `a_file_that_an_export_has_not_finished_is_not_loaded` and
`an_export_is_not_mixed_with_the_parts_of_an_interrupted_one` in `crates/userseq/tests/commands/restore.rs`.
