# What the first fixes of 0.6.0 cost

The question was whether the checks in each commit, the new ids, the timing of Raft or the smaller set of SQL rewrites made ordinary work slower. They did not, within the
noise of these runs. Only an idle node is worse in every run: 71 MB, above its target of 70.

Optimized builds of 0.5.0 (82325100) and ca31a393 ran alternately, three times each, on 32 AMD EPYC cores that ran nothing else, on a shared host. A cell is the median, with the range.

| figure | 0.5.0 | ca31a393 |
|---|--:|--:|
| Load with ids, million events per CPU second | 2.28 (1.96 to 2.31) | 2.36 (2.22 to 2.43) |
| Load without ids, the same | 2.02 (1.75 to 2.18) | 2.00 (1.95 to 2.21) |
| Arrow batches, million events/s | 6.25 (5.09 to 7.21) | 6.99 (6.54 to 7.86) |
| NDJSON batches, the same | 4.47 (3.79 to 4.48) | 4.50 (4.47 to 4.72) |
| CSV batches, the same | 2.76 (2.75 to 4.58) | 4.63 (4.48 to 4.93) |
| Parquet batches, the same | 5.17 (4.99 to 5.22) | 5.14 (4.82 to 5.35) |
| Batches of ten events, per second | 6,467 (6,049 to 6,584) | 6,642 (6,314 to 6,809) |
| Longest gap of a failover, s | 1.44 (1.41 to 1.54) | 1.43 (1.43 to 1.59) |
| Six SQL statements, CPU seconds | 16.07 (14.75 to 16.32) | 14.91 (14.83 to 15.27) |
| The same in DuckDB 2.0.1, as a control | 20.19 (19.79 to 20.51) | 19.91 (19.13 to 20.30) |
| Idle node, MB | 68 (68 to 69) | 71 (70 to 71) |

**Method.** `measure_load.py` with 60 million generated events, with and without `--declared-key`; `measure_ingest.py formats --events 30e6 --users 45e3 --ingest-events 8e6`, and its `failover`;
`measure_sql.py --events 20e6 --repeats 1`. Every SQL result equalled DuckDB's. Both builds had `FREED_SIZE_RATIO` at 1e9, so that the feed did not wait for the history's staged slices to be deleted.

**Limits.** The runs of 0.5.0 waited longer for the host's cores, up to 23 s, so the better figures show no gain. The feeds are bursts of 1 to 3 s, and their answers were not checked.
Not measured: native queries, a declared key, live rows without ids, large ties, and the repairs that followed ca31a393.

**Other costs.** A write that needs a hung disk fails after 60 s instead of 5 to 10 s. Several silent nodes of a live zone are declared down after about 10 s instead of 5 s. A segment with ten event types
takes 559 bytes of the Raft log instead of 163.
