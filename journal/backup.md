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
