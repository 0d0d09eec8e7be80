# `ingest` of an endless stream without ids grows

**Found by** a model review of the manual. The peak memory was 109 MB for 0.5 million rows, and 381 MB for 4 million.

**Cause.** Identical rows are numbered over the whole input, so the command keeps a fingerprint of each distinct row.

**Open.** No bounded state can tell whether a row has occurred before, and forgetting one would merge a later identical event
with it. Moving the fingerprints to a temporary file would bound the memory but not the disk, and has not been tried.

**Test.** The script is expected to fail.
