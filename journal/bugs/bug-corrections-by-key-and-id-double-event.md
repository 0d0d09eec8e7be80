# Two corrections of one event, by key and by `event_id`, doubled it

**Found by** an independent model test of the operator's tools.

**How it showed.** One load had a row with only the key of a stored event, and a row with only its `event_id`. Both were stored.

**Cause.** The check for partial keys read the input rows, but the keyed row inherits the `event_id` only in the combined runs.

**Fix.** The check also compares the input with the combined runs, and so refuses the load.

**Cost.** One more search of those runs, if the load has an `event_id`.

**Test.** `test_restore_partial_key_copies.py`.
