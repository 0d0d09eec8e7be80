# The production test

**Problem.** Release 0.2.0 held 2 queries/s on 300 machines and its feed collapsed, although one machine held 10. Local
runs cannot show why, since all nodes then share one speed, one page cache and a free network. The figures of the second cluster
are in [scaling](../docs/scaling.md); this entry has what both taught. Each run was made once.

## The script
A driver that logs in to every machine would have been shortest to use. Steps that the operator's own tool starts need no
credentials and no agent, so the script has only those, and machines exchange nothing but counters and result files.

Each verifier regenerated every live and nightly event to keep its own three-hundredth. The generator now drops an event as
soon as it knows the user.

## Rehearsal on 30 machines
| Build | Observation |
|---|---|
| Equal shares | At 6 queries/s the p99 was 6.4 s, and 68% of the queries waited for one node. With equal shares, node CPU ranged from 19 to 71%. |
| The new log, before commits shared Raft rounds | At only 150,000 events/s the leader sent 732 messages a second and was 8% idle, with its process at 51%. A message costs these machines about as much outside the process as inside. |

The rehearsal's data was then lost to a change of the unreleased format, so balancing first ran on 300 machines.

## The first 300 machines
**The feed** held 1.5 million events/s at the first attempt. Offered 5 million, it received 1.7 million, with almost no 429s and
half-idle nodes, while queries took up to 36 s of which their critical paths explain about 4. That points at the one driver and its
link, but was not confirmed. The cluster's own limit, and so its behaviour at twice that, is unknown.

**Queries** were measured with two builds, and the second had a harder cluster, so they do not compare.

| Build and cluster | Rate | Outcome |
|---|---|---|
| First shares and takeovers; all machines up, no delta | 6/s | p99 4.3 s, median machine 45% idle. Different nodes were late in each run; a third of the time was spent in failover. |
| The same | 8/s | 6.7/s answered. |
| Capped takeovers, later hedges; one machine lost, 1.3 billion events of delta | 5/s | p99 1.7 s, 60% idle. |
| The same, and a second machine lost | 6/s, 7/s | 4 to 5/s answered, for eleven minutes, also after the repair delay. Median machine 50% idle. |

In the last row nearly all awaited nodes lay within about fourteen consecutive partitions of the ring, around the voters.

- **The five voters are neighbours on the ring**, since they come from two replica groups. Two partitions were stored on voters
  alone. The leader spent about a third of its core outside scans, and the first lost machine had been a voter.
- A share can move only to a node that stores it, so that stretch's deficit fell on a few neighbours.
- Those then scanned nearly all that they store. The hot columns of three replicas take about 2.3 GB and the cache had 2.1 to
  2.6, so one read 153 MB/s from disk throughout. Shares ignore disk time, which had stopped them from oscillating in the first
  build, so nothing narrowed its share again.

The wrong guess was that a ring spreads any local deficit. It does so only while every node on the way has spare cache.
Not tried yet: give the voters' groups fewer events in the placement; cap a share by its node's cache; evict by share rather than by
recency, which a cyclic scan defeats.

**A zone cut off** under the full feed cost writes 1.6 s, but failed 91 of 330 queries in the first build. Two nodes, one of them a
log writer, were last for 90% of the slowest. It was not repeated.

Five machines of the two clusters vanished, two of them after their nodes had been stopped. Whether their host or a lack of memory
ended them is unknown; the nodes that were sampled had at least 640 MB available. A nightly load of 1.25 billion events from the one
driver was still staging after five minutes, and was abandoned.

## The second 300 machines
[Takeovers by every free replica](work-stealing.md) raised the rate of the fresh cluster from 6 to 10 queries/s. At 10/s a query cost
a node 76 ms of scanning and the median machine idled 14%, so that rate follows the engine.

**The night** failed from its first seconds, with build B. Its one driver stages through eight nodes, and a scan that waited on a busy
node could not yet be taken over; which nodes were awaited is unknown, since the script lost that run's report to a replaced machine.
It recovered when the staging ended, and failed again from the expiry to the end of the swap, when the mask cost every scan 30%. Both
were changed afterwards. 36 machines then got through a night at 6/s with a maximum of 8.4 s; the 300 did not repeat it.

**Five machines were lost within half an hour**, the first two during the swap. During a swap on the smaller cluster, available memory
fell to 219 MB, though none of its 60 machines was lost. The cause is unknown. It made the test that no plan had: a cluster after repair.

| What the placement did | Effect |
|---|---|
| Replaced a lost node by one other node of its zone, which then had eight partitions and 7.6 GB | A node that had received such a copy read 120 to 170 MB/s from disk. |
| Copied from nodes that went on scanning | Queries waited for the sources; a copy advanced at 10 to 20 MB/s. |
| Gave the three voters' group a fifth partition | 64% of the queries at 7/s waited for these three, 76% at 5 million events/s, and 91% at 12 million. |

The wrong guess, twice now, was that balancing at query time makes the placement unimportant. Not tried: spread a lost node's partitions
over four nodes; weigh the voters' group so that it gets half the events and never a further partition; count a copy against its source's speed.

**The check.** Sampling with one seed chose the same position, and so the same shape, in every run: paths by page, whose partial checks
took 12 MB per machine. Samples now rotate through the shapes, and without that one a partial check takes 1.4 MB. Each verifier regenerates
the whole feed, which took one core 10 minutes for its three-hundredth, so the check ran on 60 machines of eight cores instead.

Two builds could not read each other's catalog checkpoints, because an unreleased version had grown between them. Builds B and C
therefore had one further line, which read the shorter one.

## The figures of the second 300 machines

The manual had these until [the first production day on 300 machines](production-day.md#the-third-300-machines). Their data was freshly compacted, and their ranges lay in the past.

**300 one-core machines hold 37.5 billion events**, which is the design point's 125 million per core. They take 1.5 million live
events a second. Freshly loaded, they answer 10 queries a second. **After five machines had been lost, they did not hold 7**, and no
rate has been held for the 3,000 queries that the method asks for.

The machines are virtual, with one AMD EPYC core and 4 GB each, in three zones, and run with TLS and default settings. Their speeds
differ by a factor of two or more, and the network is tunnelled through their own cores. Up to nine further machines run
[the script](../docs/benchmarks.md#the-production-test). The data is narrow, with ten bots of 10 million events. Each row is one run on the
same cluster, with build A (`2425ffb`), B (`7312beb`) or C (`7183a0b`). Durations are p50, p99 and maximum, in seconds. An error counts as
slower than any answer, so a percentile that falls on one reads *miss*.

One answer of each of the 19 runs, and the event counts of all 3,492 snapshots that they read, match the reference engine. The answers
cover every shape but `paths_before_purchase`, whose distinct paths were too many for the reference.

### Queries

The analyst mix beside 47,000 live events/s. A rate is *held* if every shape has a p99 of at most 5 s and no query takes over 10 s.

| Build | State of the cluster | Rate | Queries | Failed | Latency | Idle: median, least |
|---|---|---|---|---|---|---|
| A | From 5 s after the first load | 2/s | 300 | 0 | 0.33, 2.54, 2.92 | 71%, 59% |
| A | Normal | 8/s | 600 | 0 | 0.56, 1.37, 1.58 | 30%, 25% |
| A | Normal | 10/s | 900 | 0 | 1.24, 3.41, 3.59 | 14%, 10% |
| A | 3 machines killed, and 15 slowed to a third | 8.5/s | 835 | 0 | 0.87, 4.18, 4.94 | 22%, 6% |
| A | 3 machines paused for 35 s | 8.5/s | 584 | 0 | 1.15, 2.58, 2.96 | 16%, 10% |
| A | A zone killed, and restarted after 120 s | 5/s | 835 | 0 | 0.88, 9.09, 9.61 | 35%, 24% |
| B | A night: 1.25 billion events, a day's expiry and the swap, in 14 minutes. Two machines lost | 6/s | 4,899 | **1,025** | 7.99, miss, miss | |
| B | Right after that night | 2/s | 240 | 0 | 0.28, 0.89, 1.29 | 74%, 45% |
| C | A third machine lost; repair | 10/s | 3,000 | **535** | 4.62, miss, miss | 18%, 3% |
| C | Two more lost; repair and moves | 8/s | 3,000 | **99** | 1.51, miss, miss | 20%, 7% |
| C | 298 machines after the repair, with 0.4 billion events of delta | 7/s | 3,000 | **560** | 5.93, miss, miss | 31%, 4% |

The slowest queries of the zone's row came after its return; while it was down, none took over 4.4 s. The five machines were lost
unplanned, and three of them replaced. A lack of memory is a possible cause. Later commits leave more of it free, and have not run
at this size.

Build A at 8 queries/s, 60 queries of each shape. The scan CPU is the mean of the run at 2/s.

| Shape | p50 | Max | Scan CPU | Largest reply |
|---|---|---|---|---|
| `funnel_basic` | 0.43 s | 1.12 s | 17 s | under 1 KB |
| `funnel_filtered` | 0.54 s | 1.24 s | 22 s | under 1 KB |
| `funnel_by_campaign` | 0.76 s | 1.58 s | 71 s | 30 KB |
| `retention_daily` | 0.51 s | 1.24 s | 10 s | 8 KB |
| `paths_after_click` | 0.48 s | 1.37 s | 20 s | 2 KB |
| `paths_before_purchase` | 0.62 s | 1.58 s | 7 s | 50 KB |
| `attribution_last_touch` | 0.54 s | 1.41 s | 13 s | 118 KB |
| `attribution_first_touch` | 0.47 s | 1.21 s | 8 s | 1 KB |
| `attribution_time_decay` | 0.61 s | 1.46 s | 42 s | 269 KB |
| `reach_by_campaign` | 0.55 s | 1.47 s | 33 s | 68 KB |

### Live feed

Compressed batches of 1,000 with 5% late events, beside 2 queries/s.

| Build | Offered | Accepted | Acknowledged | Visible | Longest write gap | Queries |
|---|---|---|---|---|---|---|
| B | 1.5 million/s for 600 s | 1.50 million/s | 0.26, 0.45, 1.46 | 1.01, 1.55, 1.70 | 0.2 s | 0.36, 1.42, 2.75 |
| B | The same for 170 s; the leader killed, then a zone cut off for 45 s | 1.50 million/s | 0.30, 3.57, 12.0 | 1.18, 2.97, 3.85 | 1.6 s | 1.81, **27.7**, 30.9 |
| B | 8 million/s for 60 s | 5.98 million/s | 9.22, 35.9, 96.6 | 6.57, 8.52, 9.13 | 3.8 s | 3.68, 10.5, 12.3 |
| C | 12 million/s for 120 s, during a repair | 2.96 million/s | 38.2, 126, 154 | 9.25, 26.4, 27.3 | 3.5 s | **41 of 252 failed** |
| C | 5 million/s for 90 s, on the 298 machines | 4.94 million/s | 0.61, 8.92, 28.2 | 2.88, 5.30, 5.65 | 1.9 s | **62 of 191 failed** |

At 8 million/s one slow node was declared down twice. At 12 million/s none was, but the catalog changed its leader twice. In a run of a
minute that began 65 s after that feed had ended, the lag stayed under 1.5 s and no query took over 1.4 s.

| During the 600 s | Median | Busiest |
|---|---|---|
| CPU of the node, queries included | 30% | 35% |
| Idle time of the machine | 60% | 41% |
| Messages sent per second | 43 | 291, the leader |
| Bytes sent per second | 0.53 MB | 4.5 MB |

Staging the history from all machines took 14 minutes, generation included, and its commit 96 s. Counted every 5 s, the most files on
one node were 687.

### The rehearsal

**Nine local nodes at the design point's density hold neither 12 queries/s in the evening nor 10 through a night.** This is one run of
[`measure_day.py`](../docs/benchmarks.md#the-production-test) `--phases evening night` with the executable of commit `012fe652`: 1.125 billion narrow events and a day of the feed,
on tmpfs, with a core and 4 GB for each node. Seven sampled answers and the event counts of 753 snapshots match the reference.

| Phase | Rate | Queries | Failed | p50 | Scan CPU of a query | Peak memory |
|---|---|---|---|---|---|---|
| From a restart | 2/s | 60 | 0 | 0.74 s, and at most 9.8 s | 1.65 s | 3.4 GB |
| Evening | 12/s | 2,916 | **793** | 2.9 s | 0.73 s | 3.4 GB |
| A night, in 8.6 minutes | 10/s | 5,261 | **2,303** | 7.3 s | 0.93 s | 3.5 GB |

The evening's failures were all refusals with 429. Tests shared the machine during the first row and the first minute of the second.

### The density test

24 such machines with 3 billion events, at commit `15ec608`, **held 10 queries/s for 3,000 queries**: p50 0.96 s, p99 2.45 s, maximum
3.0 s, with the median machine 9% idle. 12 answers, which cover all shapes, and the event counts of 725 snapshots match the reference.

