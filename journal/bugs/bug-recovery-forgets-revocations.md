# An override or a restore made revoked tokens work again

**Found by** an independent model test of the operator's tools.

**How it showed.** A token that a running node had refused got 200 after an override from a voter that lacked the revocation. So it did in a new cluster with the same secret.

**Cause.** Revoked names exist only in the catalog.

**Fix.** An override repeats the revocations of the newest reachable state, with its erasures.

**Still open.** A backup holds one dataset, and may be taken and restored by tokens that cannot list or revoke others. A new cluster therefore cannot know of revocations, least of all those after the backup. `restore` and the docs say to repeat them or use a new secret.

**Cost.** An override appends one entry for each revoked name.

**Test.** `access/test_recovery_forgets_revocations.py`.
