# Stored event types still exhausted every replica

**Found by** a model's review of the [limit on event types](bug-many-event-types-exhaust-memory.md).

**Symptom.** Release 0.3.0 acknowledged about 1.2 million unique types before nodes with `--memory-limit 500MB` passed 1 GB. After the
upgrade they passed 750 MB again as they started. Any load whose key began with `restore-` could add types without a limit.

**Cause.** The descriptor of each section, about 1 KB, stayed decoded for as long as its run was open.

**Fix.** A block with over 512 sections keeps their descriptors in compressed pages (`storage/src/run/section_list.rs`). The stored
format is unchanged. Builds decode one page at a time, and a query scans one block of over 16,384 sections at a time. A restore records
one in 256 of its types, by hash, and those count against the limit.

**Failed attempts.** With the pages alone the nodes started, but a count timed out after 60 s: each column of a few bytes was a direct
read. Such runs are now read by pages of 16 KiB. Then the restore ended two nodes. Its counts now keep a name only for a type with
conflicts, and very long lists are neither cached nor warmed up.

**Measured** with 1.15 million types and a development build. The peak was 382 MB at the start, and 475 MB in a count of all events during
the replay. The backup and the restore peaked at 475 MB and 550 MB.

**Cost.** Queries of a run in memory with over 512 types in a block, or of any run with over 16,384, decode the descriptors and read the
columns each time. Runs with over 512 get no read-ahead, and do not pass their cached columns on to the output of a merge.

**Remaining.** A scan takes about 2 KB for each type of one block, outside the budget of queries: `scan_of_many_event_types_exceeds_budget`
adds 115 to 126 MB under a budget of 50 MB. The restore's excess did not repeat with a release build. After a bulk load of 1.15 million types,
their restore under a limit of 500 MB peaked at 461 MB on one node, and at 484 MB on three.

**Failed attempt at the remainder.** A scan charged 2,000 bytes for each section of a run with over 16,384 in a block. The count of 1.05 million types in
`stored_event_types_exhaust_memory` then got 413 under its budget of 125 MB. The open script still added 113 MB: its 16 runs have about 12,500 sections
each, so their descriptors go through the cache. Charging those too would refuse more queries. A fix has to scan a block's sections a page at a time.

**Test.** `a_long_list_of_sections_stays_compressed_and_is_stored_unchanged`, `events_of_unique_types_are_merged_replaced_and_reopened` and
`a_restore_has_a_higher_limit`.

Measured again with the engine alone, a count of 200,000 types took 696 MB, or 3.5 KB for each. Charging that would refuse the count that `test_many_stored_event_types_open_within_memory_limit` requires.
