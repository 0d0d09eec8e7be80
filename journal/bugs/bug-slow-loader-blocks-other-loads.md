# A loader on a slow link blocked the loads of others

**Found by** a tester of the clients.

**How it showed.** Beside a load at 1 Mbit/s, a load of 100,000 rows into an idle node of 1 GB failed after 60 s.

**Cause.** Partly received slices held the whole budget and the only overdraft for as long as their sender took.

**Fix.** A body that has waited a second in total for its sender moves to an unnamed file, and reserves memory again once it is complete.
Only this design was built. A minimum rate would fail the slow load, and a second overdraft would go to its next slice.

**Limit.** If those files would take over a quarter of the free space, a body stays in memory as before.

**Test.** `test_slow_loader_blocks_loads.py`, and the tests of `upload.rs`.
