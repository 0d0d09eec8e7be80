# The reassignment of ties can add a repeated row

**Found by** a tester who compared random ties before and after [the reassignment](bug-ties-choose-stored-events-greedily.md). Both cases are regressions against 0.5.0.

| How it shows | Cause, from reading the code | Frequency |
|---|---|---|
| A batch has four or more ties of a file, with and without ids. The same batch again adds an event. | A row without an id makes another release its equal event, and an equal row with an id shares that claim. On the retry the first matches a stored row of the batch, so nothing is released. | 5 of 120,000 groups |
| A batch has second copies of a stream's rows. Rows that the greedy pass matches are added. | `match_stream_row` claims an equal event that another row has claimed. With `is_reserved`, each claim then excludes the other. | 40 of 3,750 such groups |

**Fix.** The search is skipped if a row of a stream has a number above 0. That restores the greedy matching for the second case.

**Still open.** The first case. The reassignment stays, because it matched more rows in 3% of the same random groups.

**Test.** `identity/test_reassigned_ties.py`.
