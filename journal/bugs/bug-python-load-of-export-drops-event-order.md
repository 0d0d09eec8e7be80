# Python's load of an export dropped the event order

Found by an independent model test of an analyst's week. The copy had the default order, which changed an `adjacent`
funnel.

**Cause.** The conversion to Arrow dropped the schema's metadata.

**Fix.** A load that creates a dataset takes the order from the metadata, unless `event_order` is given.

**Test.** `test_a_copy_of_exported_events_has_their_event_order` in `python/tests/test_values.py`.
