# A self-join of a large user ran for minutes after its timeout

**Found by** an independent model test of SQL.

**How it showed.** With a user of 3 million events, nodes still used 1.3 cores 60 s after `statement_timeout`.

**Cause.** Cancellation was checked between operators, and a join can compare billions of pairs without yielding a row.

**Fix.** The filter of each join checks it for every batch of pairs; semi and anti joins get a filter for that. So does each row of a median or percentile over a window.

**Test.** `test_join_cancellation.py`.
