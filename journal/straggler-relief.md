# Relieving slow machines within seconds

**Problem.** On [300 machines](full-size-0.5.0.md), half had finished a query in 0.21 s and the last in 1.9 s. A machine that slowed down kept its share for 45 s, and its idle peers refused the users that they had not cached.

## The question for separate machines

Local nodes are slowed by signals, share one disk and have a fifth of production's data. On 48 one-core machines at production's density and memory, whose speeds change by themselves:

1. Do shares that follow queues, and takeovers of any part of a share, each shorten the tail, with the same data and queries?
2. Do moving shares stay in the cache through a night, a paused zone and a repair?

48 is enough for two levels of the query tree, 16 peers per node and several slow machines at a time. [The table](time-on-48-machines.md) has the answers to the second question.

## Options

Each row is one run of each kind on the same data, with the same queries, after a restart unless it only changes a constant. The hosts' speed drifted by up to 15% between rows. *Slow* has two or three machines at a time
at about a third of their speed, each for 45 s. Cells have p50 / p99 in seconds, or the queries that failed.

| | 5.6/s | 8.5/s | 10.8/s | slow, 6.5/s | disk reads at 8.5/s |
|---|---|---|---|---|---|
| 0. The balancing of 0.5.0 (f78bbc39) | 0.45 / 1.6 | 36 of 509 | | 2.3 / 10.5, disturbed by a restart at its end | 7 MB/s |
| 1. Shares follow a second of scanning, 5% of a share per second and node; any idle replica takes uncached users | 1.27 / 5.9 | 203 of 509 | | 223 of 585 | 61 |
| 1a. Row 1 without uncached takeovers | | | | 205 of 585 | |
| 1b. Row 1a with a tenth of that rate, slower speeds and later takeovers | 1.71 / 4.4 | 74 of 509 | | 119 of 585 | 13 |
| **2. Cached cells move freely, all uncached work is bounded** | 0.32 / 1.3 | 1.42 / 5.1 | | 0.82 / 3.9 | 6 |
| 2a. Row 2, draining a backlog in 1.5 s instead of 3 | | 34 of 509 | | 14 of 585 | 11 |
| 2b. Row 2a, with speeds within 1.2 of the last second instead of 1.4 | | 55 of 509 | | | 15 |
| 3. Row 2 with [cheaper scans](scan-cpu-0.6.0.md), the new eviction and fewer requests to helpers | 0.27 / 1.2 | 0.74 / 3.7 | 80 of 647 | 0.56 / 2.8 | 4 |
| 3a. Row 3 without projections for the first margin | 0.26 / 1.5 | 0.79 / 2.1 | | 0.63 / 3.2 | 5 |
| **4. Row 3 with [fewer packets](node-overhead.md), 32 admission slots instead of 16, and a slower drain of long backlogs** | | 0.66 / 2.2 | 1.77 / 3.7 | | 4 |

Row 2 is the balancing alone. Within it, takeovers moved 1% of the users for 3% of the scan CPU, as in row 0, so the gain is that of the shares. Takeovers of any part were not switched off alone.

## What failed: the first design

Row 1 followed the model that had predicted 0.39 / 1.1 s, and was three times worse than what it replaced.

- **Uncached users cost far more than their scans show.** A megabyte from disk costs a machine about 4.5 ms, more than half of it outside the node, in the kernel and the host. With its projections, a share
  costs about 8 s to move, or a hundred scans. The model had four.
- **A node's speed is mostly noise.** Its means over 3 s vary by 25%. Following them moved 2% of a share a second into each node. The reads and builds made those nodes slower, which moved more.
- **The warm-up followed every move,** so each was paid twice: for the share and for its new margin.
- **Small takeovers are worth nothing.** A margin of an eighth is 3 ms of scanning, and a takeover costs as much. There were 52 per query, where 0.5.0 had 5.
- Lowering the rates (1b) did not rescue it. It then reacted too late and still paid for each move.

## The design

What matters is whether a user is cached, so the balancer knows it.

- **Margins.** Each replica gets the cells of a segment from a fixed anchor on, so it knows which it would get next, and caches those. In 0.5.0 margins lay only in segments that the node already scanned, and
  so gave nothing to the owner of a whole partition.
- **Nodes report what is cached,** and those cells move up to five times a second at no cost. Margins and projections follow the *usual* share, the majority of 24 s, and not the latest.
- **Backlog, not speed, is the fast signal.** It is the integral of what matters, so noise that causes no queue moves nothing. Speeds still change at once beyond a factor of 1.4.
- **Bounds replace the freeze:** 0.4% of a share a second for uncached cells, and 2% of a node's time for takeovers and hedges that read from disk.
- **The division has state.** The stateless solver passed every change along chains of nodes: a death moved 5 shares, and now moves under 2.5. It remains for equal speeds and for failovers.

**Costs.** At fixed speeds, the longest scan is up to 1.10 times the ideal instead of 1.05, which the backlog has to correct. With speeds from 1 to 2, a node scans about 6 stores instead of under 5.

## Later changes

These were measured in the simulation (p99 beside slow machines, two seeds, against 0.51 and 0.65 s without them), or not alone.

| change | effect |
|---|---|
| After a large change, a speed's mean covers only the time since | 1.62 and 1.64 s to 1.42 and 1.02 s |
| Further helpers are asked after two delays instead of four | 1.32 and 1.07 s to 1.05 and 0.96 s. After one: 0.84 and 0.91 s, but the simulation charges nothing for a message. |
| Hedges that read from disk count against the budget | They fell from 8% of the scan CPU after a night's commit to 0.4%, together with a larger cache and a lower rate. |
| The share at equal speeds stays cached | Not measured. Before, a node needed 45 s to regain its share after a pause. |
| A node that has waited in vain for a snapshot stops waiting long | Not measured. |

## The local rehearsal

`benchmarks/measure_stragglers.py`, 12 nodes of 1 GB at 34.6 queries/s, on 32 otherwise idle AMD EPYC cores. 0.5.0 and 47a4195f ran alternately. That commit lacks the later changes and the smaller headroom.
Four answers of each matched the reference.

| | 0.5.0 | 47a4195f |
|---|---|---|
| No slow periods: p99 (s) | 0.31, 0.27, 0.23 | 0.33, 0.20, 0.18 |
| Short slow periods: failed of 3,060 | 646, 686, 521 | 214, 632, 79 |
| Seconds until a slow node had a fifth less | 4 to 10, or never | 2 to 7 |
| Disk time against scan CPU | 3 to 5% | 11 to 18% |

**The floor, no failure and a p99 of 1 s, is missed.** These caches end up with no margin at all, so every move is an uncached one, and 16 admission slots are only half a second of these queries.

39ea428e ran once beside 0.5.0, at 28/s on a Xeon that also ran tests. In the short periods it failed 153 of 2,465 queries against 304, and 8 of its answers matched the reference. Without slow periods it failed 64 against none, with a third as much
disk time as scan CPU. Alone on that machine it then failed none, at a p99 of 0.16 s. The first result is unexplained; both clusters had just written 24 GB to one disk.
