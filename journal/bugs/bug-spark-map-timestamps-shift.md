# `--timezone` shifted Spark's timestamps in a map

**Found by** an independent model's test of recent fixes.

**How it showed.** 10:00Z was stored as 09:00Z. 0.5.0 has it too.

**Cause.** The type of INT96 columns was chosen only inside structs.

**Fix.** It is chosen for the values of maps too.

**Test.** `test_spark_map_timestamps.py`.
