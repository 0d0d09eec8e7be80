# A reload that rejected a row overwrote one event with another

**Found by** an independent model test of the engine.

**How it showed.** A file without ids was loaded, and then again with `--rejected-rows --allow-reread`. The events `/first, /second` became `/second, /second`.

**Cause.** A generated id is the rank among the ties that were read, so each tie after a rejected row took the id of its predecessor.

**Fix.** With `--allow-reread`, a changed file that has rows without ids commits only if it replaces no event. Positions in place of ranks would not match the stored ids.

**Cost.** Such a reload is refused even if the file has no ties, which no node can know of rejected rows. It needs a range replacement, or a file of only the missing rows.

**Test.** `test_rejected_row_ranks.py`.
