# `--dry-run` ignored the declared key

**Found by** an independent model test of the clients.

**How it showed.** It reported no conflict for a file of which the load dropped half, and 50 for one that loaded whole.

**Cause.** It hashed only the `event_id`.

**Fix.** It shares the hash of identities with the count of a live batch's conflicts, under the dataset's key or `--key`.

**Cost.** With a key, it copies each batch once.

**Test.** `test_dry_run_with_key.py`.
