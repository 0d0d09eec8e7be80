# One of two copies of a commit got 409 although the load committed

**Found by** an independent model test of recorded histories. It was a regression within 0.4.0.

**Cause.** `commit_with_columns` retried only if the load still had uncompared properties. The other copy had compared them by then.

**Fix.** It retries on the rejection itself.

**Test.** `cluster/overlapping_commits_get_internal_conflict`. It is a race that runs for 30 s, so CI excludes it.
