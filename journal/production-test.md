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
