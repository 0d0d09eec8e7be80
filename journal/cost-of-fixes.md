# What the fixes of 0.4.0 cost

Release 0.3.0 (dad39a8) against bb172e2, alternately, three runs each, on one otherwise idle machine with 32 cores. Three nodes
and the driver shared it over loopback, without TLS. Each run was:

```sh
userseq bench load --events 60e6
userseq bench mix --rate 20 --queries 600 --query-seed 1
userseq bench ingest --rate 0 --feed-formats arrow --ingest-events 20e6
```

| figure | 0.3.0 | bb172e2 | ratio of the medians |
|---|---|---|--:|
| Load, wall s | 5.74, 4.23, 4.17 | 4.44, 4.25, 4.53 | 1.05 |
| Mix, median latency in ms | 15.1, 14.3, 14.3 | 15.4, 14.7, 14.4 | 1.03 |
| Mix, p99 latency in ms | 56.7, 54.3, 49.6 | 55.2, 51.1, 50.1 | 0.94 |
| Mix, mean scan CPU in ms | 56.7, 53.8, 52.3 | 58.4, 53.2, 53.7 | 1.00 |
| The same for `attribution_time_decay` | 116.0, 108.2, 105.6 | 127.7, 114.6, 115.3 | 1.07 |
| Peak ingest, million events/s | 4.68, 4.55, 4.47 | 4.31, 4.39, 4.53 | 0.965 |

Each run checked 21 answers of the mix and 31 snapshot counts against the reference, and none differed. With three runs, a few
percent are only an indication. Time decay was slower in every pair; its weights now have a polynomial of degree 12 instead
of 7, which was not measured separately. Not measured: wide data, loads of files, and feeds without event ids whose rows need the
reload check. Each `bug-*.md` has the costs in availability of its own fix.
