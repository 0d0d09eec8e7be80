# A purge misses a slice that is still arriving

**Found by** a tester of the clients.

**How it showed.** After an erasure and the abort of a load, `purge-status` was complete while an unnamed temporary file had a row of the user.

**Cause.** An abort did not end the uploads of its load, and a slow one was on disk until its sender finished.

**Fix.** A node stops reading a slice, and closes its file, once its state lacks the load (404). It also does when the log floor passes the load's commit, since an
abandoned attempt may still be sending; that gets 429, and a repeat is accepted as before.

**Cost.** Each arriving slice makes two lookups at each change of the catalog's state.

**Test.** `test_purge_beside_slow_slice.py`.
