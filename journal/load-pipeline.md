# The loader's pipeline

**Problem.** `load` must parse in parallel, in memory that does not grow with the input, yet number its slices in input
order, because the first copy of an event wins.

**Design.** Each unit (a row group, or 4 MB of text) is parsed on a thread of its own into a bounded channel, and a
bounded channel of those channels restores the order. Batches are grouped into slices of a million rows, which are
sorted and uploaded concurrently. Collecting each unit whole would have been simpler, but one Parquet row group can hold
any number of rows. That option was rejected on paper and not measured.

**Thread count.** 50 million events of Parquet into three local nodes on tmpfs; two runs each; 32 cores shared with
other work (load average about 60).

| `--threads` | wall s | loader CPU s | loader peak memory |
|---|---|---|---|
| 4 | 6.6, 2.7 | 9.5, 5.6 | 1.3 GB |
| 8 | 3.5, 2.9 | 6.0, 7.5 | 2.4 GB |
| 16 | 3.6, 3.1 | 6.9, 6.8 | 4.3 GB |

The first default was 16, on a guess of 200 MB a thread. It is nearer 300 MB, and the loader needs only about 0.13 µs of
CPU for an event, so the cluster is the limit long before the loader is. The default is now 8.

**Wrong guesses.**
- Advancing the progress bar when a unit had been parsed showed 100% with a fifteenth of the events staged, because the
  parsers run ahead. It now advances when the unit is consumed.
- A busy port was assumed to keep two clusters off one directory. A second `cluster start` with another `--port` started
  cleanly on the same files, and the two copies of each node then replaced each other as voters without end. Both
  `node` and `cluster start` now lock their directory.

**Transparent huge pages.** mimalloc asks for them by default, and `MIMALLOC_ALLOW_THP=0` turns them off. CPU seconds of
three nodes, in three alternating runs on the same shared machine:

| | idle node | load of 30 million | 200 queries | ingest of 10 million |
|---|---|---|---|---|
| on | 44 to 49 MB | 14.2, 8.5, 13.7 | 10.4, 11.1, 9.5 | 15.7, 12.8, 13.5 |
| off | 25 to 27 MB | 11.4, 9.5, 9.0 | 12.2, 9.0, 9.7 | 14.4, 13.7, 14.8 |

Only the idle memory differs by more than the noise. These runs were small, so huge pages stay on except in the first 64 MB
of the heap. That cut an idle node's heap from 20 to 9 MB. Reserving a separate arena of small pages at the start of `main`
did nothing, because the allocator's default arena exists by then. The other 28 MB of an idle node are pages of the
executable and its libraries, which all nodes of a machine share.
