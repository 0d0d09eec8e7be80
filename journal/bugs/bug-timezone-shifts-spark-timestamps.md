# `--timezone` shifted the timestamps of Spark's Parquet files

Found by an independent model test of the clients.

**Cause.** INT96 has no zone, so it counted as a local time. Spark writes instants in it.

**Fix.** With Spark's metadata, INT96 is UTC. In a property a midnight is still stored as a date. The first fix applied only with `--timezone` and changed
that spelling, which a second test showed to split stored groups.

**Test.** `checks/regressions/input/test_spark_int96_timestamps.py`.
