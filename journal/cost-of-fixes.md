# What the fixes of 0.4.0 cost

Release 0.3.0 (dad39a8) against 0637e08, release builds, alternately, three runs each, without a warm-up, on a virtual machine
with 32 AMD EPYC cores that ran nothing else. Three nodes and the driver shared it over loopback, without TLS. Each build
generated its own files once, untimed:

```sh
userseq generate csv --file-format csv --events 60e6                # 4,818 MiB from 0.3.0, 5,255 MiB from 0637e08
userseq generate parquet --file-format parquet --events 60e6        # 692 MiB
userseq generate - --events 60e6 --live 3e6 --file-format ndjson > live.ndjson      # 491 MiB, with event ids
```

Each run started an empty cluster:

```sh
time userseq bench load --events 60e6
userseq bench mix --rate 20 --queries 600 --query-seed 1
userseq bench ingest --rate 0 --feed-formats arrow --ingest-events 20e6
time userseq load csv csv
time userseq load parquet parquet
cat live.ndjson | { time userseq ingest parquet; }
```

| figure | 0.3.0 | 0637e08 | ratio of the medians |
|---|---|---|--:|
| `bench load`, wall s | 11.32, 4.62, 4.48 | 4.48, 4.67, 5.13 | 1.01 |
| Mix, median latency in ms | 16.4, 17.2, 15.3 | 15.6, 16.4, 18.3 | 1.00 |
| Mix, p99 latency in ms | 62.0, 60.6, 54.1 | 54.3, 59.4, 69.3 | 0.98 |
| Mix, mean scan CPU in ms | 62.7, 63.2, 57.3 | 57.8, 60.1, 70.8 | 0.96 |
| The same for `attribution_time_decay` | 131.3, 130.9, 117.1 | 127.7, 132.6, 156.8 | 1.01 |
| Peak ingest, million events/s | 4.26, 4.23, 4.22 | 4.26, 4.07, 3.96 | 0.96 |
| Load of CSV files, wall s | 11.89, 11.90, 12.59 | 23.57, 24.35, 26.90 | 2.05 |
| The same, user CPU s of the client | 70.5, 69.3, 71.0 | 108.5, 111.6, 126.6 | 1.58 |
| Load of Parquet files, wall s | 3.61, 3.63, 3.99 | 3.72, 3.88, 4.43 | 1.07 |
| Ingest of NDJSON from standard input, wall s | 4.01, 4.00, 4.01 | 3.99, 4.97, 5.00 | 1.24 |
| The same, user CPU s of the client | 3.2, 2.7, 2.8 | 3.0, 3.8, 3.7 | 1.32 |

**The load of CSV takes twice as long**, in all three pairs. The files of 0637e08 are 9% larger, so the builds did not read the same
bytes. How much of the difference comes from the files and how much from the loader was not measured.

In the other rows the two builds' ranges overlap, so those ratios are only an indication. `ingest` returns once queries see its
commit, and all six wall times are within 0.03 s of a whole second, so that row probably has a resolution of one second.

Each run checked 22 answers (20 queries of the mix, and the final counts of the mix and of `bench ingest`) and 32 snapshot counts
against the reference: 132 answers and 192 counts in all, and none differed. No query failed. Each load of files reported
60,000,000 inserted events, and each `ingest` 3,000,000 events; no query checked those.

The host had other tenants: the cores waited 14.2 s for it in the first run of 0.3.0, 8.3 s in the third of 0637e08, and at most
2.9 s in the others.

Not measured: wide data, reloads, loads into a dataset that has events, and feeds without event ids whose rows need the reload
check. Each `bug-*.md` has the costs in availability of its own fix.

## Earlier measurements

Ratios of the medians against 0.3.0. No checked answer differed. Here both builds loaded the files that 0.3.0 generated.

| commit | `bench load` | median latency | p99 | scan CPU | time decay | peak ingest | CSV | Parquet |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 38850ff, three runs | 0.90 | 0.97 | 1.00 | 0.94 | 0.99 | 1.02 | 1.14 | 1.25 |
| 38850ff, only the loads of files, seven runs | | | | | | | 1.09 | 1.01 |
| bb172e2 | 1.05 | 1.03 | 0.94 | 1.00 | 1.07 | 0.965 | | |

In the three runs of 38850ff, the two builds' ranges overlapped for every figure. In the seven runs, CSV was slower in every pair, and
the client took 1.12 times the user CPU. With bb172e2, time decay was slower in every pair; its weights have a polynomial of
degree 12 instead of 7, which was not measured separately.
