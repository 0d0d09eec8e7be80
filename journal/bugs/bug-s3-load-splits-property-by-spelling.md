# An S3 load made a property of each spelling

**Found by** an independent model test of the connectors.

**How it showed.** Objects with `Campaign` and `campaign` gave two properties, each with half of the values.

**Cause.** The command joined the schemas of the objects by exact name.

**Fix.** It uses the rule of local files, `find_earlier_name`.

**Cost.** None measured.

**Test.** The test in `crates/userseq/src/commands/load_objects.rs`.
