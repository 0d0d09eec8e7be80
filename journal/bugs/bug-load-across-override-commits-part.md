# A load that ran across a quorum override committed some of its parts

**Found by** an independent model test of the core.

**How it showed.** A replacement exited with 0, deleted its day and added nothing. A restore committed 200 of 1,000 events.

**Cause.** The surviving log had the begin of the load, but not every acknowledged part, and a commit does not name its parts.

**Fix.** The write that ends an override also appends `AbortOpenLoads`. A sealed load has all its parts in the log before its seal, and may still commit. Sending the expected count with the commit was not chosen, since every client would have to do it.

**Cost.** Every open load fails at an override and starts over, even if the override lost nothing.

**Test.** `faults/test_load_across_override.py`.
