# `--timezone` shifted the timestamps of Spark's Parquet files

Found by an independent model test of the clients.

**Cause.** INT96 has no zone, so it counted as a local time. Spark writes instants in it.

**Fix.** With Spark's metadata and a `--timezone`, INT96 is UTC. Without the option both readings give the same instant, and the old one stays, because
it stores a property's midnight as a date: changing that would split stored groups.

**Test.** `checks/regressions/input/test_spark_int96_timestamps.py`.
