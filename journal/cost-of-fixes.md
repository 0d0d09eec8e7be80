# What the fixes of 0.4.0 cost

Release 0.3.0 (dad39a8) against 38850ff, release builds, alternately, three runs each, without a warm-up, on a virtual machine
with 32 AMD EPYC cores that ran nothing else. Three nodes and the driver shared it over loopback, without TLS. Each run started
an empty cluster, and 0.3.0 generated the files for both builds, untimed:

```sh
userseq bench load --events 60e6
userseq bench mix --rate 20 --queries 600 --query-seed 1
userseq bench ingest --rate 0 --feed-formats arrow --ingest-events 20e6
for format in csv parquet; do                # 4,818 MiB and 692 MiB
    userseq generate $format --file-format $format --events 60e6 && sync
    time userseq load $format $format
done
```

| figure | 0.3.0 | 38850ff | ratio of the medians |
|---|---|---|--:|
| `bench load`, wall s | 5.67, 4.88, 5.16 | 4.32, 4.90, 4.66 | 0.90 |
| Mix, median latency in ms | 15.6, 18.3, 16.3 | 14.3, 17.4, 15.8 | 0.97 |
| Mix, p99 latency in ms | 52.9, 68.6, 57.9 | 53.7, 62.6, 57.7 | 1.00 |
| Mix, mean scan CPU in ms | 54.2, 68.8, 60.9 | 54.0, 64.2, 57.1 | 0.94 |
| The same for `attribution_time_decay` | 110.1, 147.0, 127.0 | 116.6, 138.9, 126.0 | 0.99 |
| Peak ingest, million events/s | 4.77, 3.11, 4.18 | 4.27, 3.62, 4.29 | 1.02 |
| Load of CSV files, wall s | 12.84, 15.39, 11.85 | 13.06, 14.67, 18.09 | 1.14 |
| Load of Parquet files, wall s | 3.30, 4.23, 3.62 | 3.59, 4.53, 4.51 | 1.25 |

Each run checked 22 answers (20 queries of the mix, and the final counts of the mix and of the ingest) and 32 snapshot counts
against the reference: 132 answers and 192 counts in all, and none differed. No query failed, and each load of files reported
60,000,000 inserted events.

The host had other tenants: in the second run of 0.3.0 the cores waited 71 s for it, and at most 3.5 s in the others. The runs of
one build differ by up to 54%, and the two builds' ranges overlap in every row, so the ratios are only an indication.

Not measured: wide data, reloads, loads into a dataset that has events, and feeds without event ids whose rows need the reload
check. Each `bug-*.md` has the costs in availability of its own fix.

## Loads of files, with more runs

To tell the two largest ratios from noise, the same builds loaded the same files again on a fresh machine: only the two `load`
commands, into an empty cluster, alternately, seven runs each after one warm-up. Each load reported 60,000,000 inserted events;
no query checked them.

| figure | 0.3.0 | 38850ff | ratio of the medians |
|---|---|---|--:|
| CSV, wall s | 12.88, 12.10, 12.81, 12.19, 12.38, 11.64, 11.91 | 13.43, 12.83, 12.95, 13.07, 13.74, 13.32, 13.38 | 1.09 |
| CSV, user CPU s of the client | 80.2, 72.8, 76.8, 73.5, 70.8, 67.7, 66.7 | 83.5, 77.8, 80.0, 81.0, 86.5, 81.4, 81.9 | 1.12 |
| Parquet, wall s | 3.48, 3.39, 3.42, 3.66, 3.86, 3.48, 3.50 | 3.32, 3.65, 3.54, 3.50, 3.45, 3.23, 3.51 | 1.01 |

A load of CSV takes about 9% longer, and was slower in all seven pairs. The client uses more CPU; which fixes cause that was not
measured. The ratio of 1.25 for Parquet did not repeat.

## The earlier measurement

The three `bench` commands, with bb172e2 against 0.3.0, gave these ratios: load 1.05, median latency 1.03, p99 0.94, scan CPU 1.00
and peak ingest 0.965. No answer differed. Time decay took 1.07 times the CPU and was slower in every pair; its weights have a
polynomial of degree 12 instead of 7, which was not measured separately.
