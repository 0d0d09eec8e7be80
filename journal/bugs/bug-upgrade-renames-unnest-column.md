# The upgrade renames the column of a view of `unnest`

**Found by** a tester.

**How it shows.** A view `SELECT * FROM unnest(ARRAY[1, 2]) u` of 0.5.0 has the column `UNNEST(make_array(Int64(1),Int64(2)))`, and `u` after the upgrade.

**Cause.** The alias of `unnest` now names its column, as in PostgreSQL, also in stored views.

**Fix.** A view without a binding, which is one from before 0.6.0, keeps the former name until it is replaced.

**Cost.** None.

**Test.** `upgrade/test_upgraded_view_of_unnest.py`.
