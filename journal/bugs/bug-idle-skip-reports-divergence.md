# A concurrent idle skip could make a store look diverged

A lead of an independent model test, confirmed by reading the code and not reproduced.

**Cause.** The follower reads the catalog's state and then the store's last epoch. Between the two, the task that skips for
idle stores could move the store to a newer epoch, which that state lacks.

**Fix.** The follower accepts a mismatch only if the state is still the newest. A store that is wrongly taken for diverged
would also no longer be discarded: it continues from its own files.

**Test.** None. The window has no await, so the simulation cannot schedule anything within it.
