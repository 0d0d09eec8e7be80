# Version column hides contradicting part

**Found by** an independent model test of the clients. Open.

**How it shows:** `load-add` parts have 1.250,50 and 1.250, beside a string column with 1.5: stored as 1.25.

**Cause:** `find_exclusive_separator` reports no reading if any other column proves one.

**Test.** `version_column_hides_contradicting_part` is expected to fail.
