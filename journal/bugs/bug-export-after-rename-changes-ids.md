# Live rows double after a rename and a move by an export (open)

**Found by** a tester who read the changes to event identity.

**How it shows.** A property is renamed, live rows without ids have it, and the dataset is moved by `export` and `load`. The same 100 rows then count as 200. A backup keeps the stored names.

**Cause.** Generated ids hash the stored names, and the new dataset stores the current ones.

**Why it is open.** The exported scheme needs a map to the stored names, which every function that hashes a row must apply. That was not built.
A refusal is no smaller fix: the new dataset cannot tell a repeated batch from a new one, and refusing the export would stop every move of a dataset with a renamed property.

**Test.** `identity/test_export_after_rename.py` (xfail).
