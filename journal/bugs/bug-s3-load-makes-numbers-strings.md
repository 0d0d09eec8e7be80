# An S3 load made numbers strings, and never warned

**Found by** an independent model test of the clients and connectors. One object with only `"NULL"` made a column of numbers
a `string`.

**Cause.** Each node returned only types, which the command joined by rules of its own.

**Fix.** A node returns the evidence of its object, and the command joins it with the code of a local load.

**Cost.** The command holds each object's URL once per column while it infers.

**Test.** The script, and `objects_are_read_together_like_the_files_of_a_directory` in
`crates/userseq/tests/commands/object_faults.rs`.
