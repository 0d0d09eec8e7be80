# The upgrade moved values between the columns of a view

**Found by** an independent model's test of recent fixes.

**How it showed.** `CREATE VIEW v (a, b, c) AS SELECT * FROM x JOIN y USING (k)` of 0.5.0 returned the key as `a`.

**Cause.** A view is planned from its text, and `*` now has the columns of `USING` first.

**Fix.** A view without a binding keeps the order of 0.5.0 until it is replaced.

**Test.** `test_view_keeps_its_columns_through_upgrade`.
