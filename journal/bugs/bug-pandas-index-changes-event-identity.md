# A pandas index changed the identity of events

Found by an independent model test of an analyst's week. Consecutive ids in the index were dropped, and an unnamed
second index level became a property. A reload then doubled the events.

**Cause.** pandas exports a named `RangeIndex` only as metadata, and only `__index_level_0__` was skipped.

**Fix.** Unnamed levels are dropped, unless the dataset already has them as properties, where they are part of the
stored identities. A `RangeIndex` named like `user_id`, `timestamp` or a table's key becomes that column. Any other is
an error that names `reset_index`.

Loading every named `RangeIndex` was rejected: 0.3.0 stored such a frame without it, so a reload would have doubled the
events silently.

**Test.** `test_an_index_does_not_change_the_identity_of_events` and the next test in `python/tests/test_values.py`.
