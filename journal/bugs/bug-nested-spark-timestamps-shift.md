# `--timezone` shifted Spark's timestamps in lists and nested maps

**Found by** a tester.

**How it showed.** It needed a key-value list, or a map of maps or structs.

**Cause.** [The previous fix](bug-spark-map-timestamps-shift.md) added one shape of nesting, and found its column by path.

**Fix.** Every leaf of the schema takes the next column of the file, whatever encloses it. Such a timestamp is a kind of cell of its own, so its midnight is spelled alike at any depth.

**Test.** `test_spark_map_timestamps.py`.
