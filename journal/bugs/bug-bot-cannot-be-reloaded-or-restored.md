# A bot could not be reloaded or restored within the memory limit

Found while fixing [the bulk load of one user](bug-bulk-load-of-one-user-exceeds-memory.md), which has the cause, the fix and the tests.

The restore of a bot with unique URLs still exceeds the limit: `restore_exceeds_memory_limit` measured 426 MB under 400 MB.
