# An S3 load read the partition `NULL` as null

**Found by** an independent model test of the clients and connectors. It merged with `__HIVE_DEFAULT_PARTITION__`.

**Cause.** [The rule](bug-partition-text-null-merged.md) needs all paths of a load, and a node sees one object.

**Fix.** The command derives the names from the listing, and passes them as `null_text_partitions`.

**Test.** The script, and `objects_are_read_together_like_the_files_of_a_directory` in
`crates/userseq/tests/commands/object_faults.rs`.
