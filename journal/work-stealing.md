# Takeovers by every free replica

**Problem.** With [shares by speed and one helper](query-balancing.md), 300 machines held 5 to 6 queries/s with the median
machine half idle, and failed a third of the queries after losing two machines. On 60 machines, 9/s failed 175 of 450 queries at 29%
idle. A query cost a node 77 ms of scanning, so the roofline was 13/s before any overhead.

## The model
`experiments/queueing` has 300 machines whose speeds differ by up to a factor of four, with roles, stalls, a cache of 2.9 shares, a
disk, and speeds that are learned from finished queries. *Degraded* has 3 dead machines and 15 at a third. The last column has two
dead machines beside the voters and a cache of 1.4 shares. Each row adds one change to the row above. Seconds, 700 queries, one
seed; a dash is a query over 10 s. The model has no network, no merges and no cold takeovers.

| p50 / p99 | 2/s | 8/s | 10/s | degraded, 8/s | zone down, 5/s | small cache, 8/s |
|---|---|---|---|---|---|---|
| one helper, lateness penalty | 0.15 / 0.81 | 0.64 / 3.25 | 4.38 / 8.97 | 0.80 / 3.91 | 0.85 / 3.63 | - |
| + roles spread | 0.15 / 0.77 | 0.64 / 3.29 | 2.80 / 7.51 | 0.81 / 4.62 | 0.87 / 3.60 | - |
| + proportional eviction, read-ahead | 0.15 / 0.77 | 0.64 / 3.29 | 2.71 / 6.05 | 0.81 / 3.84 | 0.77 / 2.54 | - |
| + disk time in speeds | 0.15 / 0.77 | 0.64 / 3.29 | 2.76 / 6.73 | 0.81 / 3.78 | 0.79 / 2.46 | - |
| + two helpers, sized takeovers | 0.12 / 0.58 | 0.36 / 1.36 | 0.72 / 3.50 | 0.44 / 2.03 | 0.45 / 1.78 | 0.41 / 2.42 |
| + no lateness penalty | 0.12 / 0.58 | 0.36 / 1.43 | 0.69 / 2.92 | 0.43 / 1.73 | 0.44 / 1.77 | 0.39 / 1.84 |
| + edge penalty of 0.3% | 0.12 / 0.57 | 0.36 / 1.20 | 0.62 / 2.73 | 0.41 / 1.66 | 0.44 / 1.75 | 0.39 / 1.54 |

- **The wrong guess was that the voters and the cache were the cause.** Fixing both changes little in the model. What fails is the
  takeover: one helper with half a share cannot relieve a node that is far behind, whatever put it there.
- The penalty for lateness was an integral controller with up to 32 queries of delay. With two helpers it does more harm than good.
- Counting disk time gains nothing in the model. It stays as the only thing that narrows a share which outgrows its cache.
- The edge penalty bounds how far a deficit spreads. At 0.3% a dead node costs under 7%, not 13%. Plain levelling then converges
  too slowly, so each step overshoots by a factor of 1.8.

## Roles
The five voters cannot all be far apart. Promise 5 needs three of them in one replica set and two in another, or the loss of one
replica per partition could take a majority. A sliver of a partition on five distant nodes would satisfy that formally, but adds
replica sets and a special case to every layer of the placement; it was not built. The second group is now a quarter of the ring
or more from the first, and log writers and the order of a new ring follow the golden ratio, which spreads any prefix evenly. Bit
reversal was rejected: with 65 groups it makes the first two neighbours.

## On machines
One-core machines with 125 million events each, the analyst mix beside the live feed, one run each. The engine also changed between
rows, so the scan CPU per node and query is given. Rows 1 to 4 followed a nightly load, so their feed consisted of duplicates, whose
ids cost each node 23 MB/s of reading.

| | Machines | Scan CPU | Rate | Failed | p50 | p99 | Idle | Messages/s |
|---|---|---|---|---|---|---|---|---|
| 1. One helper | 60 | 88 ms | 9/s | 175 of 450 | 6.1 s | miss | 29% | 47 |
| 2. All helpers, no lateness penalty, [the new cache](column-cache.md) | 60 | 79 ms | 9/s | 9 of 450 | 4.8 s | miss | 12% | 87 |
| 3. Fewer probes and declined offers; edge penalty of 0.3% | 60 | 81 ms | 9/s | 0 of 540 | 1.5 s | 2.4 s | 10% | 57 |
| 4. A stable cache capacity | 60 | 79 ms | 10/s | 0 of 600 | 3.1 s | 6.2 s | 7% | 63 |
| 5. Only cached users; waiting scans too | 36 | 73 ms | 10/s | 0 of 600 | 0.65 s | 1.6 s | 19% | 66 |
| The same | 24 | 74 ms | 9/s | 0 of 3,000 | 0.60 s | 2.1 s | 16% | 71 |
| The same, commit `15ec608` | 24 | 75 ms | 10/s | 0 of 3,000 | 0.96 s | 2.5 s | 9% | 76 |

The runs on 24 machines were checked: 12 answers of all ten shapes and the event counts of 725 snapshots match the reference. Right after
the first load, 2/s had a p99 of 0.58 s there and of 0.71 s on 36 machines, over 120 queries.

With the build of row 4, one dead machine and three at a third of their speed held 8/s (p99 4.7 s). A zone that was killed for 45 s
and restarted, at 4.5/s, left a maximum of 2.3 s.

## What failed on the way
- **Helpers declined nearly every request** in row 2: 5,900 requests led to 390 takeovers. They refused whenever the cache had evicted
  anything that was in use, which sampled eviction always does now and then. A helper now offers exactly what its warm-up has reached.
- **Probes outnumbered scans.** Under load every call is older than the probe interval. A call is now probed only once half of its
  siblings have ended, or after twice the usual time.
- **Exponential backoff of helpers** saved messages, but on 300 machines one node then stayed 3 to 7 s behind. Its ninth and later
  scans waited for a slot, could give up nothing, and were next asked seconds later. A waiting scan now gives up hash ranges, if
  need be all of them, and helpers ask again after two lags.
- **Offering only cached users ended all takeovers in the simulation**, whose cache has 16 KB, and so in any cluster whose data exceed
  its memory. A node whose own share does not fit now offers all that it stores.
- With a fan-out of 16, 300 nodes needed three levels with leaves of seven, so many helpers were under another parent, which knows
  less of them. It is now 20. This was not measured alone.
- Scans over 0.4 s were demoted, which hit the most costly ordinary shape. The limit is now 0.8 s; not measured alone either.

## Where the rest goes
A profile of a node at 9/s, with the build of row 3: scans 66%, idle 18%, the runtime's threads 10% (messages, merges, the feed),
the kernel's reclaim 3%, and the network tunnel 2%. No function of the query tree takes over 0.2%. A query still costs a node about five
messages, of which two are its rounds. So the rate now follows the engine.
