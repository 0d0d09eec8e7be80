# Backup and parallel export

**Problem.** An export was one stream, encoded by one thread, and a failure lost all of it. A backup must be parallel,
resumable and independent of the cluster's size.

Copying run files would be faster, but ties a backup to the storage format and to the partitions, and includes hidden
rows of erased users. Instead the client cuts the hash space into equal parts and downloads each as a Parquet file.
A part is small enough to hold in memory and to retry whole, so it uses the client's ordinary failover, and it is written
with one atomic `put` on both a file system and S3. Its name carries its row count and checksum, so resuming needs one
listing and no progress file.

A snapshot expires after 75 s, so the client pins it on the replicas. Pins are kept in memory: storing them in the catalog
would survive restarts, but was not built.

A backup holds the consumers' offsets as of its snapshot. Judged on paper:

| option | why not |
|---|---|
| Read the offsets before the snapshot | The messages in between are read again, which can bring back an erased user. |
| Read them after the snapshot | The messages in between are lost. |
| **The catalog keeps the offsets of every readable snapshot** | Chosen. Its maps share structure, so an epoch costs only its changes. |

A restore stores the offsets before the events. In the other order, an interruption would leave events from which a
consumer starts at the beginning of the topic.

Measured once each on 40 million events (520 MB of Parquet), with the dev profile, in memory-backed directories, on a
shared machine with a load of about 85 on 32 cores:

| operation | seconds |
|---|---|
| `export --threads 1`, 3 nodes | 22.3 |
| `export` (8 threads) | 6.8 |
| `backup` to a directory | 8.6 |
| `backup` to SeaweedFS's S3 on loopback | 8.9 |
| `restore` from the directory into 5 nodes | 9.8 |
| `restore` from S3 into 5 nodes | 6.8 |

A funnel by campaign had identical rows on the source and on both copies.

## Incremental backups

**Problem.** Nobody can export 13 months each night, and any old day can change: by a late event, a correction, a replacement or an erasure.

| option, judged on paper | verdict |
|---|---|
| Copy the rows or files that are newer than the last snapshot | A merge forgets the commit of a row, and a purge makes old files new. |
| Stores record when each day last changed | One stray late event dirties a day of a whole store, and a path that forgets to record it corrupts backups silently. |
| Keep the erased ids for the next backup | The catalog must forget them. |
| A checksum for each day of a part | A night's erasures change every day of many parts. |
| **A checksum for each day of a sixteenth of a part, a *tile*** | Chosen. It depends only on the events, so it also holds after a restore or an override. |

With 13 months and 667 events per user and month, a tile has about 30 users and 640 events. Its entry in the index is then about 0.5% of its narrow events, and a
night's erasures reach 0.1% of the tiles. Both are computed. Smaller tiles would trade the second for the first.

The price is that the replicas decode and hash every event for each backup, a full one included. Caching the checksums of a sealed run would avoid most of that, and was
not built. Tests check what each kind of change copies, and that its restore is exact. **No time was measured,** and the table above predates the checksums.
