# The producer did not recognise `eventId`

Found by an independent model test of an analyst's week. A batch with `eventId` was rejected as having an unknown
column.

**Cause.** The producer added a random `event_id` beside it, which made `eventId` a property.

**Fix.** The id is found under any spelling, and is sent as `event_id`, so the rows of one batch may mix spellings.

**Test.** `test_a_null_event_id_becomes_a_random_one` in `python/tests/test_values.py`.
