# A purge misses a slice that is still arriving

**Found by** a tester of the clients.

**How it showed.** After an erasure and the abort of a load, `purge-status` was complete while an unnamed temporary file had a row of the user.

**Cause.** An abort does not end the uploads of its load, and a slow one is on disk until its sender finishes.

**Fix.** Open.

**Test.** `test_purge_beside_slow_slice.py`.
