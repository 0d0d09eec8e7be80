# Surviving an overload of the live feed

**Problem.** The cluster's capacity had never been exceeded, because one driver's link carries 1.7 million events a second. In the
simulation, an overload was refused completely for 15 s at a time. With 48 local nodes on two cores, twice the capacity failed 6 of 106
queries.

**Method.** Local figures are single runs on cores of a machine whose load was 60 to 270, where the same work varied by a factor of
two. The simulation charges CPU per message and byte, and offers three to seven times its capacity.

## Several drivers
| option | outcome |
|---|---|
| One driver hands out batches to the others | Rejected on paper: a further protocol, and a single point that overload can stall. |
| Each sends a contiguous range | Their event times would be hours apart. |
| **Each sends every Nth batch, and skips none of its own** | Chosen. What a driver sent is one range however far it falls behind, so the record and the evidence stay small. |

## Admission
| limit | before | now |
|---|---|---|
| Batches that wait for a commit | All were refused while 16 were overdue, then none. | The queue holds what the node committed in the last 1.5 s. In a model at twice and five times the capacity it then accepts exactly the capacity in every second. |
| Commits that wait for the replicas | The refused share grew linearly with the backlog, so the loop's gain and the lag grew with the offered rate. | The node estimates the offered and the published rate, and admits the second at a backlog of 5 s. In a model at 1.2 to 10 times the capacity, the lag settles at 5 to 7 s. |

A share that halves for each further second of backlog would need no state and has a constant gain. It was rejected on paper, since it
accepts nothing while a large first burst drains.

The models missed three things that the simulation found:

- The two limits interact. While the second refused, the first expired, and the next rise of the share let in a second burst, followed by
  eight seconds of refusals. A refusal by either now keeps the first active. The wrong guess was that the share rose too fast; capping
  that changed nothing.
- Nothing is published during the first burst, so a minimum that followed only the published rate was zero.
- Replicas read up to three times the log. The wrong guess was hedged reads, and they now wait while every zone is late. But most came
  from moves: each new store read the backlog for all earlier ones again. Without that, the worst of six seeds fell from 3.1 to 1.7.

The promise check then found that the first limit collapses when commits take over 1.5 s without any queue: fewer batches commit,
so fewer are admitted, down to two. Its target is now at least twice the delay of a batch that found a short queue.

The simulated overload fails if each store reads the log for itself, as in 0.2.0 (five of six seeds), or if a busy holder counts as
silent (one seed). It still refuses everything for up to seven seconds after a first burst of seven times the capacity.

After the fixes of 0.4.0, the overload case passed with the first of those planted bugs.
`the_stores_of_a_node_share_their_reads_of_the_log` counts the reads instead: 261 and 294 with the bug, against a bound of 60.

## Scans against the feed
The feed's jobs ran above the priority of scans, on any number of threads. They now have two threads per core and two more, at a
niceness of 8 where scans have 5.

| 48 nodes, 2 queries/s, about twice the capacity | events/s | failed queries | query p50 |
|---|---|---|---|
| 2 cores, before | 81,000 | 6 of 106 | 11.2 s |
| 2 cores, niceness 8 | 68,000 | 0 of 130 | 9.1 s |
| 4 cores, niceness 8 | 232,000 | 0 of 92 | 4.5 s |
| 4 cores, niceness 12 | 110,000, and a node declared down | 0 of 118 | 2.4 s |

With saturated scans on three one-thread nodes, 20,000 events/s are visible at a p99 of 1.2 s, as before. The price is that a feed at
full speed now outruns its replicas until it is refused: visible p99 5.1 s instead of 2.0 to 2.5.

**Nodes that share cores still miss.** 24 nodes on two cores took 371,000 events/s in a burst of 22 s. Offered twice that for two
minutes, while the machine's load doubled, they took 111,000, failed 2 of 258 queries and had one election. The lag was normal in the next
run. Network threads used half of the CPU, and a query waits for one scan thread that competes with the feed threads of all nodes.
Refusing batches while queries queue would help there. It was not built, because analysts could then starve the feed.

## The slowest machine
On 300 machines, 8 million events/s were offered and 6.0 million accepted, with no failed query. But one slow machine was declared down
twice. It answered 35,000 refusals, against a median of 1,500: retries stayed on it, and each waiting request probed it on a new TLS
connection. It also parsed and forwarded five batches for each that committed. Retries now move on, probes are shared, an entry node
pauses for a writer that refused, and a node that fails alone gets a last probe of 6 s. These were not measured apart. A bound on
concurrent handshakes was not built: the connections of other nodes would wait in the same queue.

The next run offered 12 million for two minutes, with two machines lost and their repair running. Refusals were then spread evenly,
and the lag was normal within 30 s. But only 3.0 million were accepted, and 41 of 252 queries failed, most of them waiting for three
voters of one replica group ([the production test](production-test.md)). That build still had the collapsing limit; whether it took
part is unknown.

A test with 45,000 requests in flight used up a node's descriptors and took it out of service, so clients now get half of them.

## CPU
At 15,000 rows a second a local node uses 6% of a core, and a writer about 1 µs more per event. The 31% of the production test included
about 17% for scans. No function has more than 5% of the profile, and a node switches threads 260 times a second. A batch now takes one
blocking job at its entry instead of three, and empty merge and collection jobs are not started. With all other changes of the release,
three nodes took 25 million events in 55 and 55 CPU seconds, against 75 and 66.

Not done: a request is two TCP packets, and half of the leader's Raft calls only announce a commit. The libraries have no option for
either.

Every checkpoint rewrote an hour of idempotency keys, 110 MB at 1,500 batches a second. Sealed generations are now files of their own,
so it writes those of a few minutes.
