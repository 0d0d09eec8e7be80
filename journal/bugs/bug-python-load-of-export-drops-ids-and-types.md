# Python's load of an export drops event ids and types

Found by an independent model test of the Python client.

**Result:** `load(read_events(...))` stored an event with the id `NA` without one, so its repetition counted twice, and made a
property without values `unknown`. `userseq export` and `userseq load` keep both.

**Cause:** `convert_index` removed the metadata `userseq.event_order`, by which a node recognizes an export, and `infer_properties`
ignored it.

**Fix:** every slice keeps that key, and an export's columns declare their types. That alone would double an event in a copy that
the client of 0.3.0 made, when the table is loaded there again. So the Arrow reader records null as the other reading of such an id,
and the check of reloads refuses the write.

**Tests:** `test_a_copy_of_exported_events_has_their_ids_and_types` and `test_an_export_does_not_duplicate_a_copy_that_lost_its_ids`
in `python/tests/test_values.py`, and `checks/regressions/clients/python_load_of_export_drops_ids_and_types.py`.

**Cost:** one lookup of stored events for rows with such an id. Such a row is refused, also from a Parquet or Arrow export, if the
dataset lacks it and has an event without an id of the same user, time and type.
