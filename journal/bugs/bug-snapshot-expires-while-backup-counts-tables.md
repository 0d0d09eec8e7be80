# A backup failed if counting its tables outlasted the retention of its snapshot

**Found by** reading, and reproduced by pausing the node that counts.

**How it showed.** `snapshot 2 has expired`, although the backup had pinned it.

**Cause.** A pin keeps a snapshot in the stores, for exports and running queries, but no query can begin at it after the retention.
The list of tables runs one query for each, four at a time, and the count of events began only after that.

**Fix.** The list and the count of events begin together. A table whose query finds the snapshot expired is counted by the
checksums of an export. Renewing the retention instead would have let a reader keep erased events readable in all datasets.

**Wrong guess.** Pausing a single node expires nothing, since the catalog's clock advances by at most two epochs at a time.

**Test.** `operations/test_backup_of_slow_tables.py`.
