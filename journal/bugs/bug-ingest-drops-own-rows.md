# `ingest FILE` dropped rows as repeats of its own file's

**Found by** an independent test of recent fixes. No release had it.

**How it showed.** A file had tied rows with and without an `event_id`, and an earlier file had rows without one in that hour. `ingest` reported 200 events and stored 100.

**Cause.** The first pass raised `loaded_until`, so the batches of the second were matched with the rows that the first had loaded.

**Fix.** A new file that has both kinds of rows in one hour and type before that bound is refused, and the message advises `load`. A resent file does not raise the bound.

**Cost.** The check is by the hour, so it also refuses files without ties.

**Open.** A load that raises the bound after the first pass, and before the last batch, still causes the loss. A batch would have to carry its file's source.

**Test.** `identity/test_ingest_drops_own_rows.py`.
