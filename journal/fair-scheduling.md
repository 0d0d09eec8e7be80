# Fair scheduling by principal and by cost

**Problem.** With 64 attributions in flight from one client, over nine tenths of the queries of others were refused. A ticket had no
cost, zones took turns but principals did not, and every node scanned in order of arrival.

**Method.** `benchmarks/measure_flood.py`: three one-core nodes, 90 million events, 20 analysts who send the mix at 10/s, and 64 queries
of the flood in flight. An otherwise quiet 32-core EPYC ran several such clusters side by side. Answers were not checked.

| flood: refused, p99 | before, 3 runs of 250 | first design, 3 runs of 250 | final, 2 runs of 300 |
|---|---|---|---|
| none | 0, 0.14 to 0.15 s | 0, 0.16 to 0.18 s | 0, 0.18 to 0.21 s |
| costly | 233 to 241, 11.4 to 11.8 s | 0, 0.46 to 0.52 s | 0, 0.42 to 0.45 s |
| cheap | 0, 0.88 to 1.06 s | 0, 0.35 to 0.37 s | 0, 0.29 to 0.36 s |
| the analyst mix | 0, 3.0 to 4.0 s | 0, 0.16 to 0.18 s | 0, 0.15 to 0.21 s |
| costly, under the analysts' own token | 236 to 241, 11.1 to 11.6 s | 7 to 9, 7.9 s | 0, 1.3 to 1.9 s |

The last row misses the target of 1 s. The changes of one column were measured together.

## Options
| option | outcome |
|---|---|
| The connection as the principal without tokens | Rejected on paper. A flood of 64 connections would be 64 principals, and many clients open one per query. |
| A virtual clock per principal, from estimated costs | Rejected on paper. A flood of underestimated queries gets its estimate's share, and a clock that runs ahead punishes past use for good. |
| Order by estimates only in the queue | Rejected on paper. Sixteen admitted queries of a second each still precede a cheap one on the threads. |
| **Estimates in the queue, measured service on the threads** | Chosen. A node charges each task to its principal, so shares need no estimate. Nodes see similar service, and so keep nearly one order. |
| A limit on running work per principal | Rejected on paper. A large cluster needs many running queries to cover stragglers, also under one token. |
| **A ticket ignores those that it outranks** | Chosen. One relation decides the start, the refusal, and whose refusals shorten the queue. |

## Wrong guesses
- **That cost alone separates a flood from the other queries of its token.** The mix's costliest shapes were within a factor of four of the
  flood, and were refused with it. A shape that a principal repeats often is now outranked by its others.
- **That delaying each scan by twice its principal's running work is harmless.** Under one token the median of the mix nearly halved, but its p99
  rose from 0.47 to 0.53 s to 0.57 to 0.64 s, and in a night from 1.2 to 1.3 s to 1.7 to 2.6 s, measured with the
  [background budget](background-budget.md). Now only scans under 20 ms pass others by much. That did not restore the night's p99, so the cause is open.
- **That identical queries can always share.** A query joined an equal one that waited for another group's limit, and took 7.8 s instead
  of 0.4. It now joins another principal's execution only if the queue names that as a duplicate.
