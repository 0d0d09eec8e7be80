# Date key of lookup table misses

**Found by** an independent model test of input. Open.

**How it shows:** events have `13/03/2026` and `TBD`, the table only dates: no match.

**Cause:** the key is respelled by the table's own evidence.

**Test.** `date_key_of_lookup_table_misses` is expected to fail.
