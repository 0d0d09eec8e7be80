# `ingest` of an endless stream without ids grows

**Found by** a model review of the manual. The peak memory was 109 MB for 0.5 million rows, and 381 MB for 4 million.

**Cause.** Identical rows are numbered over the whole input, so the command keeps a fingerprint of each distinct row.

**Fix.** Standard input counts its first 1.8 million distinct rows in memory, and the others in a hash table in an unnamed temporary file.
No bounded state can tell whether a row has occurred before, and forgetting one would merge a later identical event with it, so that
file grows instead. If it cannot be created, the rows stay in memory, as in 0.3.0. So do those of a file, which is finite.

**Cost.** Two system calls for each such row. Five million rows took 13 to 15 s instead of 4 to 6 s, in three alternating runs of a
development build on a busy machine. A full temporary directory stops the stream. A table larger than the page cache was not measured.

**Tests.** `ingest_of_endless_stream_grows`, and `counts_continue_in_the_file_once_the_map_is_full`.
