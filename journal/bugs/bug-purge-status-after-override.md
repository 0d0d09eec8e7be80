# `purge-status` confirms the sequence of an erasure that an override has lost (open)

**Found by** an independent model test of the core.

**How it shows.** After the override, `purge-status SEQUENCE --wait` exits with 0, and the user is still in the answers.

**Cause.** An override issues the lost sequences again, and the request has only a sequence.

**Why it is open.** The surviving log does not know how far the lost history went, so every later sequence is ambiguous. Refusing those that are no listed deletion would refuse
valid requests for good, since deletions are listed for a day, and would still confirm one that a new deletion has taken. A receipt would have to name its history, which changes the interface.
The override's warning and the docs now say that only a confirmation from before it counts.

**Test.** `deletion/test_purge_status_after_override.py`.
