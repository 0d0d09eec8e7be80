# The production test

**Problem.** Release 0.2.0 held 2 queries/s on 300 machines and its feed collapsed, although one machine held 10. Local
runs cannot show why, since all nodes then share one speed, one page cache and a free network. The figures of the runs below
are in [scaling](../docs/scaling.md); this entry has what they taught. Each was made once.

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

## 300 machines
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
