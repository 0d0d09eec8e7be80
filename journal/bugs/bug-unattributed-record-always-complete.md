# The unattributed record was `is_complete` while its range was open

**Found by** an independent model that worked as an analyst.

**How it showed.** `WHERE is_complete` dropped an open period's attributed records, but kept the unattributed one.

**Cause.** It took the response's `open`, which only funnels and paths set.

**Fix.** It is complete if the query's range ends by `complete_until`.

**Test.** `test_unattributed_completeness.py`.
