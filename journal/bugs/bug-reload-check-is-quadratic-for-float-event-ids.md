# The reload check was quadratic for ids such as `101.0`

**Found by** an independent model test of the reload check. A second load of 20,000 such rows of one user and timestamp took over 20 s.

**Cause.** The index of stored rows left out every respelled id, so all rows of the key shared one entry.

**Fix.** Ids and event types join the disjoint sets that already give the readings of a property one stable value.

**Test.** `reload_check_is_quadratic_for_float_event_ids`, which now takes 3 s with a development build. It has a timeout, so CI skips it.

**The id `NULL`.** A respelled `event_id` also removed every property from the index, because a row with an id is compared without them. So the
stored rows without an id still shared one entry (`reload_check_is_quadratic_for_null_event_ids`, over 20 s and now 3 s). They are now indexed and
looked up twice: with their properties, and without them, where one row represents all with the same reserved columns.
`a_row_with_a_null_event_id_is_found_with_that_id_and_without_one` checks that both lookups still find their copies.
