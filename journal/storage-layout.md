# Storage layout: columns per event type

**Problem.** The order of events inside a block is the costliest decision to undo. Earlier throw-away kernels compared
two candidates on uncompressed arrays without a delta, which leaves out decoding, cache footprint and multi-run users.

- **Sequence**: a user's events of all types in one time-ordered sequence, one bitmap per type, dense property columns.
  Inside a run, "the previous click" is a bit scan.
- **Per type**: each type has its own columns. "The previous click" is a binary search by timestamp.

**Method.** `experiments/layout`: 120 million events, 169,000 users (log-normal sizes, 6% of events from bots), both
layouts bit-packed by frame of reference, with each user's first and last timestamp stored apart. "+ delta" moves the
last 11% by arrival (5% of events up to 48 hours late) into four runs of 60, 25, 10 and 5% of it. The same scalar
kernels run on all four variants and their answers are asserted equal. One Zen 5 core of a shared machine (load average
2 to 5), `target-cpu=native`, thread CPU time, three alternating runs. Not modelled: equal timestamps, filters, event
ids, SIMD.

| ns per event: median (range) | sequence | sequence + delta | per type | per type + delta |
| --- | --- | --- | --- | --- |
| funnel, 30-day window | 0.37 (0.37-0.38) | 0.74 (0.74-0.74) | 0.17 (0.17-0.17) | 0.44 (0.44-0.44) |
| funnel, 1-day window | 0.62 (0.62-0.62) | 1.38 (1.37-1.38) | 0.27 (0.27-0.27) | 0.65 (0.64-0.66) |
| retention | 0.45 (0.44-0.46) | 0.64 (0.64-0.64) | 0.24 (0.24-0.24) | 0.35 (0.34-0.35) |
| path of types after a click | 0.36 (0.35-0.36) | 0.78 (0.78-0.79) | 0.56 (0.55-0.56) | 1.37 (1.36-1.39) |
| last touch | 0.74 (0.73-0.74) | 1.18 (1.17-1.18) | 0.86 (0.86-0.87) | 1.12 (1.07-1.14) |
| reach by campaign | 1.17 (1.17-1.17) | 1.28 (1.28-1.30) | 0.81 (0.81-0.81) | 0.89 (0.89-0.90) |
| sum of medians | 3.71 | 6.00 | 2.91 | 4.82 |
| bytes per event, without event ids | 10.79 | 10.81 | 6.27 | 6.46 |

**The first result said the opposite.** With a plain branchless binary search, per type lost every kernel that searches,
by 2 to 4 times: each probe is a cache miss that depends on the one before. What each remedy gained alone (per type,
compacted; the sequence layout did not change):

| timestamp search | funnel 30d | funnel 1d | path | last touch |
| --- | --- | --- | --- | --- |
| binary | 0.89 | 1.13 | 1.43 | 2.00 |
| interpolation, then binary (not kept: relies on uniform timestamps) | 0.36 | 0.52 | 0.80 | 1.27 |
| binary, prefetching the last 64 candidate rows | 0.70 | 0.89 | 1.11 | 1.80 |
| the last 256 | 0.40 | 0.51 | 0.77 | 1.13 |
| the last 1,024 | 0.25 | 0.34 | 0.62 | 0.87 |
| the last 4,096 (the table above) | 0.17 | 0.27 | 0.56 | 0.86 |
| the last 16,384 | 0.16 | 0.27 | 0.55 | 0.92 |

The wrong guess was that touching few cache lines matters. Prefetching a typical user's whole timestamp range is cheaper
than a handful of serial misses, because consecutive users then read the column as a stream.

**Decision: columns per type.** It is 22% faster over the six kernels and 42% smaller, since a property costs nothing in
types that never carry it, and it does not need a bitmap per type when there are hundreds. It loses on paths over all
types (1.6 times) and slightly on compacted last touch. A 2-bit type sequence beside the columns might recover that; it
was not measured and can be added to the format later.

Consequences:

- Timestamp searches must prefetch; the layout loses without it.
- Four delta runs cost 1.1 to 2.6 times in both layouts (1.66 over the sum), far more than their 11% of the events,
  probably because the cost is per user and run. So compaction should keep the run count low, and kernels should skip a
  run by its per-user first and last timestamps before they touch its rows.
