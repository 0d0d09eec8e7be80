# A batch was parsed with a setting whose change had been acknowledged

**Found by** an independent model test of the write history.

**How it showed.** After `date_order` had changed to `mdy`, another node stored `01/02/2026` as 1 February.

**Cause.** The settings that a batch had used were compared only with the entry node's copy of the dataset.

**Fix.** The commit of the segment compares them with the dataset's. If they differ, the batch is void, and its node parses it again.

**Cost.** The command carries the settings that its batches have used. Confirming them first would have cost a call for each batch.

**Test.** `test_stale_parse_settings.py`.
