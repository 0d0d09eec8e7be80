# The producer refused a row of `iterrows`

**Found by** an independent model test of the clients and connectors. `send` raised `TypeError`.

**Cause.** Only an instance of `Mapping` was copied before its id was removed.

**Fix.** Every event is copied.

**Test.** The script, and `test_a_declared_property_is_no_event_id` in `python/tests/test_values.py`.
