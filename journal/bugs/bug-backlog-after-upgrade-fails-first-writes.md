# A backlog after an upgrade failed the first writes of other datasets

**Found by** an independent model test of the [rounded ranges](bug-seventh-decimal-merges-events.md).

**Showed:** while one feed kept the lag above 5 s, `load` and `ingest` into another dataset failed with "a replica has not applied sequence N".

**Cause:** the scan waited 5 s for the publication of the last commit, and each retry waited for a newer one.

**Fix:** loads and `ingest` record the scan's sequence as a live batch does, so all retries wait for the same commit, for up to 120 s each. A live
batch that cannot wait for the scan gets 429 with `Retry-After`, since no partition need be unavailable.

**Cost:** if publication has stopped, `ingest` or a commit reports that after 120 s.

**Test:** `backlog_after_upgrade_fails_first_writes`.
