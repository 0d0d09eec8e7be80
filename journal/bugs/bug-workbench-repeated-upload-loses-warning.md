# A repeated upload loses its warning

Found by a tester. A put of a table with `tbd` among numbers had a `warning`. Its repeat with the same `Idempotency-Key`, as the dialog sends after a lost reply, had none.

**Cause.** `put_table` returned the stored receipt before it parsed the file, and a receipt has no warning.

**Fix.** A repeat is parsed too, only for its warning. If that fails, it still gets its receipt.

**Cost.** A repeat takes a parser slot. Its warning follows the dataset's settings at that time.

**Test.** `crates/workbench/tests/test_uploads.py`.
