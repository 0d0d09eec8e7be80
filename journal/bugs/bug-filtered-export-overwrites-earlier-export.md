# A filtered export replaced another

Found by an independent model test of the operator's tools. Two exports of one snapshot with different filters wrote the
same file.

**Cause.** The name had only the dataset, the snapshot and the part.

**Fix.** A filtered export's names have a checksum of its filter. Repeating one export still replaces its own files.

**Test.** `exports_with_different_filters_share_a_directory` in `crates/userseq/tests/commands/restore.rs`.
