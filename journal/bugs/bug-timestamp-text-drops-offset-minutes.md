# Clients in India read timestamps 30 minutes late

**Found by** an independent model test of SQL.

**How it showed.** The text format sent `05:30:00+05` for midnight UTC. A reading of the encoder also found that a null `interval` arrived as zero.

**Cause.** The protocol library prints only the hours of an offset, and does not check intervals for null.

**Fix.** Times, intervals and floats use the formatter of `::text`, also within arrays and rows. Null is checked first for every type.

**Test.** `test_time_zone_offsets.py`, `test_results_equal_those_of_postgresql`.
