# Stored stream offsets multiplied in a copy of the catalog

**Found by** a reading of the code, and confirmed by an independent test.

**How it showed.** With 96 sources of 1,024 partitions, the restart of one node after 140 s took a healthy voter past 600 MB under a limit of 400 MB.

**Cause.** The catalog keeps the offsets of every readable epoch. They share memory, but the encoding wrote each epoch whole, and decoding shared
nothing.

**Fix.** An epoch is encoded as its changes from the previous one, and decoded onto a shared copy of that.

**Cost.** The encoding of checkpoints changes. Those of earlier releases are still read.

**Tests.** `resources/test_offset_history_exceeds_memory.py`, and `offsets_that_do_not_change_are_encoded_once`.
