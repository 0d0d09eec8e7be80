# A shared query used another query's `now`

Found by an independent model test of recorded histories. Sharing compared only the text and the snapshot. It now
compares the time ranges too; see [the shared fix and its test](bug-shared-query-misses-finished-load.md).
