# A regular expression with thousands of groups took over a gigabyte

**Found by** a model's probes of SQL, after plans had got a budget.

**How it showed.** Matching `repeat('(a|b)*a', 3000)` took a node with `--memory-limit 1GB` to 1.3 GB. `levenshtein` of two texts of 300 KB ran on after its timeout.

**Cause.** The matcher keeps the positions of every group for every state, and only the number of states has a limit.

**Fix.** The compiled size times the groups is bounded before a pattern is used. `levenshtein` is charged for the product of its lengths.

**Limit.** One call of a function still cannot be interrupted.

**Test.** `test_statement_is_refused`.
