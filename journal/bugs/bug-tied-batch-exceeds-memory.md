# One acknowledged batch of ties took every replica past its memory limit

**Found by** an independent model test of the limits.

**How it showed.** A batch of 880,000 ties without ids took three nodes with a limit of 400 MB to over 600 MB, and again after their restart.

**Cause.** The search for repeats kept the hashes of all values of every tie, even if no rule applied to it.

**Fix.** It [reads rows](../large-ties.md) only where a rule applies, one group at a time, and keeps no values. The peak is now 259 MB.

**Cost.** A row that is compared with other values is read twice.

**Test.** `test_tied_batch_exceeds_memory.py`.
