# A producer and a load store one duration or float16 as two values

Found by an independent model test of the Python client.

**Result:** 90 seconds were `PT90S` from `load`, and `90000000us` from a producer or in a condition. The float16 0.1 was
0.099975586 from `load`, and 0.1 from the other two. Groups split, and conditions missed events.

**Cause:** `encode_json` spelled every `timedelta` as the duration of a query, and a float16 by its own shortest spelling.

**Fix:** a producer writes what a load stores. A condition refuses a duration, as it does a `datetime`, because `lt` and `gt` would
compare text. The load's spelling stays in both cases, although 0.1 would be the better one: it is part of the identity of rows
without an id, so changing it would double the events of a frame that is loaded again.

**Tests:** `test_a_producer_spells_durations_as_a_load_does`, `test_a_duration_is_not_compared_as_text` and
`test_a_float16_has_one_value_in_loads_producers_and_conditions` in `python/tests/test_values.py`, and
`checks/regressions/clients/producer_misspells_duration_properties.py`.

**Cost:** durations that an earlier producer sent keep their spelling. The changelog has the upgrade step.
