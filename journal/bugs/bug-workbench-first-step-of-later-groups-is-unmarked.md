# A funnel's first step was unmarked although it could grow

Found by a tester. With `breakdown_step` 2, a complete range and an open window, the column of step 1 had no `*`.

**Cause.** Only the range decided that mark, but such a group gains a user at step 1 when they reach step 2.

**Fix.** With a `breakdown_step` above 1, the first step has the mark of the response.

**Test.** `crates/workbench/tests/test_marks.py`.
