# The reload check was quadratic for ids such as `101.0`

**Found by** an independent model test of the reload check. A second load of 20,000 such rows of one user and timestamp took over 20 s.

**Cause.** The index of stored rows left out every respelled id, so all rows of the key shared one entry.

**Fix.** Ids and event types join the disjoint sets that already give the readings of a property one stable value.

**Test.** `reload_check_is_quadratic_for_float_event_ids`, which now takes 3 s with a development build. It has a timeout, so CI skips it.

**Open.** With the id `NULL`, the index still leaves out every property (`reload_check_is_quadratic_for_null_event_ids`). Such a row could be looked up
twice, with its properties and without them. That was not built.
