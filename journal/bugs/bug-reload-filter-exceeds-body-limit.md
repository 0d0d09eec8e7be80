# The filter of a reload check exceeded the limit of a body

**Found by** an independent model test of the filter (e4b6cfbb), which caused it. A CSV of a million rows with ids such as `101.0` and
daily timestamps got 413, even for a new dataset.

**Cause.** Requests were split by their number of keys, but a filter has an entry for each row and reading.

**Fix.** They are also split at 262,144 entries.

**Cost.** The stored events of a key with more entries are read once for each request.

**Test.** `reload_filter_exceeds_body_limit`.
