# The CPU of loads, merges and live batches

**Problem.** A wide load took 1.6 to 1.8 times less CPU than ClickHouse's, against a target of 2 to 4. Narrow base swaps took
1.3 to 2 times as much as in 0.2.0, and 10 values among 1,000 properties cost ten times as much as 10 dense ones.

**Method.** The machine was oversubscribed two to seven times. Pairs of `write_path` ran at the same time on one core, which makes
them comparable to about 2%. Figures of different rows are not comparable.

**Roofline.** Of 1,900 ns per wide event, zstd takes about 120 for the Parquet pages and the rest of that decoder 170. Copying
60 to 70 bytes through a socket and two files takes about 120. Strings took 37%: each is hashed, compressed and checked for a slice, and
then decompressed, hashed, sorted and compressed again for a run. A quarter of ClickHouse's CPU would be about 900 ns.

## Wide loads

| Changes | ns per event, paired |
|---|---|
| Slices order dictionaries by first use, keep unique UUIDs unsorted and short strings plain; bulk copies of Arrow strings; vector unpacking; `crc-fast`; counting sort of index pairs | 1,910 to 1,717 |
| Those, with strings of up to 15 bytes interned as `u128`, and Parquet strings read as views | 2,640 to 2,227 |
| Reading a column in sequence before gathering from it | 1,665 to 1,655; in a node's profile, 4.7% to 3.6% |
| Sizing the table of short strings from the largest input (not kept) | 1,390 to 1,382 |

The changes of the first row were not measured apart. By stage, cutting went from 213 to 135 ns, building from 528 to 483 and
validation from 37 to 25. Staged slices grew from 64 to 71 bytes per event, and those of narrow data did not change.

Fresh memory is the largest and least steady cost: the kernel's zeroing took from 5% to over half of a process, depending on whether the
hypervisor had taken the pages back. A loader touches 2 GB. Turning off the allocator's purges changed nothing; an apparent gain of 28%
was the previous run's pages being still warm. A node that stores every partition now keeps a slice from its arrival and drops its file
from the page cache, which saves one copy of the input. Its gain could not be told from that noise.

`compare.py` at 12 million events, seed 3, 8 shared cores: 19 CPU s before against ClickHouse's 39, and 18 against 41 after. A run with seed 1 gave 17 against 40.
At 44 million events, with 8 threads and files on tmpfs, two alternating pairs took 107 and 98 CPU s before, and 86 and 79 after.

On another shape (4 million events with 40 types, session and campaign UUIDs, titles and 3 million SKUs), user time went from 10.2 to 7.5 s.

## Narrow data

| ns per event, paired | Before | After |
|---|---|---|
| Base swap, three pairs | 45; 51; 66 | 39; 44; 55 |
| Live feed: slice, apply and merge | 350; 420; 418 | 300; 383; 376 |
| Load | 240; 235 | 224; 222 |

The survey of a dictionary now stops once every code is used. Rows of one type are appended together, and the index sorts by counting.
Against 0.2.0, a node's swap of 31 million events still took 1.2 times the CPU in two pairs and twice as much in a third. It builds an index
and chooses layouts, which 0.2.0 did not. Copying unchanged blocks is impossible, since a day's users are in all of them.

## Sparse properties

A batch now lists the rows of a property that at most one row in eight has. The larger gain was indirect: slices were closed by their dense
size, after a few thousand rows, and were mostly footers. A million events into one node, CPU s of user time:

| Input | 10 dense properties | 10 of 1,000, before | After |
|---|---|---|---|
| NDJSON | 2.0 | 17.4 | 6.9 |
| Parquet | 0.5 | 13.7 | 6.6 |

Staged bytes per event went from 469 to 93. What remains is cache misses among 1,000 builders, and for Parquet the decoder, which
visits every null.

## Other work on wide logs

| On one node | CPU per event |
|---|---|
| Live ingest with idempotency keys, flush included | 3.1 µs, then 2.5 |
| Base swap | 0.4 to 0.5 µs |
| Export | 2.2 µs, mostly in the Parquet writer |
| Suggestions from the last four hours of 12 million events | 6 to 77 ms per query; 460 ms when searching auction ids |

A third of live ingest was the fingerprint of the batch, which went row by row through 21 dictionaries. Loading the strings of 32 rows ahead
gained little. Encoding 256 rows one column at a time halved its share, with the same value.

## Entry dictionaries

55 million impressions are 8 million (user, campaign) pairs. The pairs are derived from the column and cached, not stored. Storing them
in place of the column would save about 3 bytes per event, by calculation, but every first query that reads rows would expand it.

The first derivation had no branch on whether a value is new, and took 12 ns per row instead of the expected 2: each look-up waited for
the previous store. With that branch, the key and the count in the bucket, and the column unpacked first, it takes 5.
