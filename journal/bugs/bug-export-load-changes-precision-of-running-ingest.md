# A load of an export changed the precision of a running `ingest`

**Found by** an independent model test of [failed loads](bug-aborted-export-load-leaves-rounded-ranges.md), as a lead. If an abort removed the rounded
ranges, a reload doubled an event. If a load set them, two distinct events counted once.

**Cause.** `ingest` read the precision once and numbered all rows by it, but that can change until the dataset's first commit.

**Fix.** Before its first batch with a seventh decimal place and a row without an id, `ingest` has the catalog make the precision permanent
(`FreezePrecision`), and reads it then. The rows before have the same hashes and numbers under every precision. So `ingest` also waits for the scan
after an upgrade only at such a batch.

**Cost.** If that batch is then refused, the dataset takes no ranges, as if it had had a write.

**Test.** `export_load_changes_precision_of_running_ingest`.
