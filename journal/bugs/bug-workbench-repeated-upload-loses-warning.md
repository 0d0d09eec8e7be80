# A repeated upload loses its warning

Found by a tester. A put of a table with `tbd` among numbers had a `warning`. Its repeat with the same `Idempotency-Key`, as the dialog sends after a lost reply, had none.

**Cause.** `put_table` returns the stored receipt before it parses the file, and a receipt has no warning.

**Fix.** Open.

**Test.** `crates/workbench/tests/test_uploads.py`.
