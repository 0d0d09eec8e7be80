# What the fixes of 0.4.0 cost

Release 0.3.0 (dad39a8) against c70c76a, release builds, alternately, three runs each, without a warm-up, on a virtual machine
with 32 AMD EPYC cores that ran nothing else. Three nodes and the driver shared it over loopback, without TLS. Each build
generated its own files once, untimed:

```sh
userseq generate csv --file-format csv --events 60e6                # 4,818 MiB from 0.3.0, 5,255 MiB from c70c76a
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

| figure | 0.3.0 | c70c76a | ratio of the medians |
|---|---|---|--:|
| `bench load`, wall s | 5.50, 4.55, 5.23 | 4.46, 4.62, 4.93 | 0.88 |
| Mix, median latency in ms | 14.4, 15.4, 15.3 | 15.2, 15.8, 16.1 | 1.03 |
| Mix, p99 latency in ms | 49.5, 52.4, 57.6 | 59.6, 60.2, 60.3 | 1.15 |
| Mix, mean scan CPU in ms | 53.0, 55.1, 61.3 | 58.1, 58.5, 58.5 | 1.06 |
| The same for `attribution_time_decay` | 108.3, 111.7, 126.9 | 124.8, 128.1, 126.6 | 1.13 |
| Peak ingest, million events/s | 3.74, 3.60, 3.59 | 3.57, 3.05, 3.56 | 0.99 |
| Load of CSV files, wall s | 11.49, 12.17, 12.82 | 22.85, 26.12, 24.13 | 1.98 |
| The same, user CPU s of the client | 67.5, 74.1, 76.0 | 106.9, 125.5, 112.6 | 1.52 |
| Load of Parquet files, wall s | 3.82, 3.61, 4.68 | 4.39, 4.04, 3.73 | 1.06 |
| Ingest of NDJSON from standard input, wall s | 3.99, 4.00, 4.02 | 4.01, 5.02, 4.03 | 1.01 |
| The same, user CPU s of the client | 2.9, 2.7, 3.5 | 3.3, 4.3, 3.6 | 1.24 |

**The load of CSV takes about twice as long**, in all three pairs. The files of c70c76a are 9% larger, so the builds did not read the same
bytes. How much of the difference comes from the files and how much from the loader was not measured.

Every run of c70c76a also had a higher p99 latency and a lower peak ingest rate than every run of 0.3.0. With 0637e08 (below), the
ranges of both figures overlapped.

In the other rows the two builds' ranges overlap, so those ratios are only an indication. `ingest` returns once queries see its
commit, and all six wall times are within 0.03 s of a whole second, so that row probably has a resolution of one second.

Each run checked 22 answers (20 queries of the mix, and the final counts of the mix and of `bench ingest`) and 32 snapshot counts
against the reference: 132 answers and 192 counts in all, and none differed. No query failed. Each load of files reported
60,000,000 inserted events, and each `ingest` 3,000,000 events; no query checked those.

The host had other tenants: the cores waited 0.5, 3.3 and 10.5 s for it in the runs of 0.3.0, and 0.9, 6.9 and 4.8 s in those
of c70c76a.

Not measured: wide data, reloads, loads into a dataset that has events, and feeds without event ids whose rows need the reload
check. Each `bugs/bug-*.md` has the costs in availability of its own fix.

## Earlier measurements

Ratios of the medians against 0.3.0. No checked answer differed. 0637e08 loaded its own files, as above; 38850ff loaded those that
0.3.0 generated.

| commit | `bench load` | median latency | p99 | scan CPU | time decay | peak ingest | CSV | Parquet |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 0637e08, three runs | 1.01 | 1.00 | 0.98 | 0.96 | 1.01 | 0.96 | 2.05 | 1.07 |
| 38850ff, three runs | 0.90 | 0.97 | 1.00 | 0.94 | 0.99 | 1.02 | 1.14 | 1.25 |
| 38850ff, only the loads of files, seven runs | | | | | | | 1.09 | 1.01 |
| bb172e2 | 1.05 | 1.03 | 0.94 | 1.00 | 1.07 | 0.965 | | |

With 0637e08, the two builds' ranges overlapped for every figure except CSV, where the client took 1.58 times the user CPU.
In the three runs of 38850ff, the two builds' ranges overlapped for every figure. In the seven runs, CSV was slower in every pair, and
the client took 1.12 times the user CPU. With bb172e2, time decay was slower in every pair; its weights have a polynomial of
degree 12 instead of 7, which was not measured separately.
