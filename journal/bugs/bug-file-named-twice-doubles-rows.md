# A file that a load named twice counted twice

**Found by** an independent model test of the clients and connectors. A directory beside one of its files doubled the rows
without ids.

**Cause.** Identical rows are numbered over the whole load.

**Fix.** A load opens each path and each object once. Links with different names stay different files, since their names may
be partitions.

**Test.** `a_file_that_is_named_twice_is_opened_once` in `crates/formats/tests/formats/inputs.rs`, and
`objects_are_read_together_like_the_files_of_a_directory` in `crates/userseq/tests/commands/object_faults.rs`.
