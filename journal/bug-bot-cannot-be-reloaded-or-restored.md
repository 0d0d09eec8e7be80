# A bot could not be reloaded or restored within the memory limit

Found while fixing [the bulk load of one user](bug-bulk-load-of-one-user-exceeds-memory.md), which has the cause, the fix and the tests.
