# A memory limit that includes the page cache

The design below was replaced by the [column cache](column-cache.md), which reads only the columns that a query names.

**Problem.** A node must work with data four times its `--memory-limit`, page cache included, and scans should then be bound by
the disk. The limit only sized buffers, and no scan from disk had been measured.

**Options.** A control group enforces a limit exactly, but needs privileges that a node lacks. A buffer pool with direct I/O
would replace the memory maps that every scan borrows from. Both were rejected on paper. The node instead counts its cached
pages with `mincore` and evicts whole files in turn (`storage/src/disk/memory_limit.rs`).

**Method.** `measure_memory.py` on a quiet Zen 3 machine, with data just over four times the limit. Single runs; the limits
and thread counts differ, so the rows are not strictly comparable.

| Scans, cumulative | Limit, threads | Peak | Read rate | `dd` |
|---|---|---|---|---|
| One thread evicts | 1,000 MB, 4 | **1,980 MB** | 2,574 MB/s | 2,028 |
| Four threads evict, and readers pause near the limit | 800 MB, 4 | 722 MB | 954 MB/s | 2,043 |
| Page faults read huge pages | 500 MB, 4 | 475 MB | 1,292 MB/s | 2,713 |
| The same, with at least 96 MB between evictions | 1,000 MB, 8 | 988 MB | 1,741 MB/s | 1,841 |
| Final, beside a density test | 1,000 MB, 8 | 1,045 MB | 1,691 MB/s | 2,720 |

The wrong guess was that freeing pages is cheap beside reading them. Huge pages cut the CPU per gigabyte read from 1.4 to 0.8 s.

**Two failures that any node short of memory would have had.** The disk's read-ahead was 8 MB.

- A load reads a few kilobytes from each column of each staged slice per block, and the kernel read megabytes around each.
  A load of 60 million events under 400 MB was a quarter done after three minutes. Staged slices now have read-ahead off
  and request 32 KB at a time; 410 million events under 1 GB load in 188 s, and each byte is read about twice.
- Each late event is searched in the base. At 3,750 events/s that kept the disk at over 1 GB/s, and a nightly load with its
  swap had not finished after 285 s. Sparse probes now request exactly their pages. With 240 million events under 1 GB, on
  a busy machine, the load had not committed after 35 s before; afterwards it committed in 10 s and swapped in 34 s.

I first blamed the second on evictions that came too often, then on the heap. Neither was the cause, but the heap did grow to
720 MB, because the allocator returned only whole huge pages. With 64 KB as its unit, a later run stayed below 460 MB.

**Left.** Page faults read 2 MB, about a quarter of a block, so a scan from disk reads nearly every column. Reading only the
columns that a query names would need the plan to request them. Loads under 1 GB build on one thread.

## A small limit with the column cache
A limit of 400 MB peaked at 706 MB during ingest. I first suspected the heap. A sampling profile found a peak of 251 MB live, 53 of it
segments that were read and kept for two seconds, and an allocator that held 100 to 200 MB more whatever its options. The largest part
was the page cache: 100 MB of unread segments, and 80 MB of the ends of runs.

| `measure_memory.py`, 1.58 GB, single runs on a loaded machine, cumulative | peak in queries | in ingest | in the nightly swap |
|---|---|---|---|
| Before | 456 MB | 706 MB | 706 MB |
| Closed files are evicted whole, read segments have a budget, no huge pages | 383 MB | 460 MB | 489 MB |
| Write buffers sized without 192 MiB; the build also reads ahead | 433 MB | 536 MB | 563 MB |
| No reading ahead under an explicit limit | 329 MB | 348 MB | at most 376 MB, in a separate run |

Pages that were read ahead and never used took up to 170 MB. Without reading ahead, ten queries from disk took 13.2 and 10.7 s instead
of 9.6 and 10.0. The cache stays at its floor during ingest, so queries evict the filters for late events and ingest is slow.
