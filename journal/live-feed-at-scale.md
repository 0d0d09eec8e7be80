# The live feed in a large cluster

**Problem.** On 300 one-core machines 0.2.0 took 150,000 events/s and collapsed at 1.5 million: it declared healthy nodes
down and did not recover after the feed stopped. Every store asked for every segment through 24 relays, so the work grew
with segments times stores.

**Roofline.** At 1.5 million events/s a node receives 15,000 rows a second, which costs 1 to 2% of a core. On those
machines a message costs 0.3 to 0.5 ms besides our own code, so 100 messages a second cost more than the rows do. The
design therefore counts messages first.

**Method.** Local nodes on tmpfs, pinned to a few cores of a 32-core virtual machine that other jobs kept at a load of 80
to 280. Each row is one run, so differences under a factor of two may be noise. Message counts come from
`rpc_received_messages_total`, and count requests and responses.

## From the holders to the replicas
| option | messages of a node per epoch | outcome |
|---|---|---|
| Relays for hash prefixes (0.2.0) | stores x sets of holders, with a piece per segment | Collapsed. |
| One relay per group and epoch, in rotation | about 4 | Rejected on paper: it merges a whole group's rows at once, 50 to 150 ms on a core that every query waits for, and every holder connects to every node. |
| Writers push to the relays | about 2√N | Rejected on paper: the order and the void batches are known only after the commit, and a node that lags needs a pull path anyway. |
| **Groups of √Z neighbours in a zone of Z nodes divide the holders among themselves** | about 2√Z, and √Z more for a holder | Chosen. Every node relays, and each zone reads from its own copy. |

Merging the segments of one writer loses their order relative to those of another, and the first copy of an event must
win. So each row carries its segment's position in the step, and the store orders by that.

A node more than three epochs behind reads up to 16 steps at once from the holders, in a queue of its own. Through the
relays it would make each of them fetch ten nodes' rows for one.

| 120 nodes on 4 cores, 100,000 events/s offered | lag | declared down | most threads |
|---|---|---|---|
| 0.2.0 | 102 s and growing | 58 | 140 |
| Relay groups, a deferred catalog feed, admission (not measured apart) | at most 10 s, and 0.4 s afterwards; 26,000 events/s taken | 1 | 96 |

With all later changes, 48 nodes on 8 cores took 240,000 events/s, which is production's 15,000 rows per node and second.
The median node used 3.4 to 4.1% of a core and received 20 messages a second, a writer 8 to 12% and 110, the leader 190.
The profile is flat. In those runs a store merged its parts before it built its run; the build now orders them itself.

## Writers and the leader
One writer for every 60,000 events/s, up to 2√N, each in another replica group. The first version allowed them 200
segments a second, with a Raft round for each. On 30 machines at 150,000 events/s the leader then sent 732 messages a
second and idled 8% of the time: a round is two calls to each of four voters, and every applied store caused a report. Now
the writers commit about 80 times a second in all, those commits share a round every 80 ms, and a node reports when its
slowest range advances. The price is an acknowledgement about 0.3 s later at the full rate.

On 300 machines, 1.5 million events/s for 60 s with 2 queries/s were then acknowledged at a p99 of 1.3 s and visible at 2.4 s.
The median node sent 36 messages a second and the leader 279. At 47,000 events/s one node wrote them all, because a
batch stays in the zone that it enters; a zone now gets writers in proportion to its share of the feed.

An entry node used to write a batch itself when its writer took more than 2 s. An election takes that long, so all nodes
became writers at the worst moment. It now waits for as long as the writer answers a probe.

## The catalog's feed
| change | why |
|---|---|
| Live commits and the log floor travel with the next other change | A child polls twice per epoch instead of up to 16 times a second. A linearizable read raises a *demand* that passes up the tree, so it does not wait for the epoch. |
| Voters strip the idempotency keys | They were over half of the bytes. |
| Ten minutes of changes are kept, encoded once | The former 1,024 changes were 0.8 s at the full rate. |
| The whole state is encoded once for all children, off the network threads | A zone that restarts asks for it all at once. |

Other nodes still apply a record per batch, of a few bytes. The epoch hash covers those records, and stores and Raft logs of
0.2.0 depend on that hash. A record costs far less than the ten rows that a node applies for the same batch, so it stayed.

With 48 nodes at 240,000 events/s, pausing the leader's zone for 20 s stopped acknowledgements for 2.1 s, and its return for
less than 0.5 s.

## Overload
The rule of admission below was [replaced](overload.md).

Refusing everything above a lag oscillates: the lag is the age of the oldest unpublished epoch, so it stays high until the
backlog is gone, and the replicas then idle. The refused share follows the backlog divided by the rate of publishing
instead, which responds at once. In a fluid model of two minutes at twice the capacity, the replicas never idled, the lag
peaked at 12 s, and it was normal 10 s afterwards; at ten times the capacity it peaked at 57 s, since nothing is refused
during the first 5 s of lag. Real nodes were tested only with stalled replicas and with a starved core.

| 60 nodes on one core, 120 senders, 0.5 queries/s | result |
|---|---|
| 0.2.0 (400,000 events/s offered in an open loop) | Lag 77 s, 78 nodes declared down, 444 threads in one node. |
| The new data path and admission | Lag 85 s, no progress. |
| The same without huge pages | 28,000 events/s, visible p99 6.9 s, one election. |
| Small pages for the first 512 MB, and a pool of 24 threads | Lag 4 to 7 s, no node down, nine elections. |
| Fewer Raft rounds and reports, and timeouts that stretch | 35,000 events/s, visible p99 5.0 s, no node down, no failed query, no election. |

**The wrong guess** was that bounded queues would be enough. The profile showed 51 to 58% of the core zeroing huge pages.
The allocator gives every thread its own pages for each size class, each of which then takes 2 MB, and a burst of jobs
started dozens of threads.

A node whose own timers fire late extends its RPC timeouts by 20 times that lateness, to at most four times. It costs
nothing until a call is about to time out, and keeps a starved leader from failing its probes.

A read used to go to the next holder as well after 0.5 s, or three times the mean latency. In a simulation with a CPU cost
per byte, nine overloaded nodes then made most reads three times: 24.6 MB moved, and the backlog lasted until second 65.
A reader now probes the node that it waits for, and asks another when a probe fails or after eight probe intervals: 10.7 MB,
and until second 33.

With the scans of three one-thread nodes saturated and a compaction running, 20,000 events/s became visible at a p99 of 1.2 s.

## Idle datasets
500 idle datasets are 8,000 stores on each of three nodes. Each ran a job per epoch and rewrote its manifest at every
flush, only to record a higher sequence.

| option | outcome |
|---|---|
| A log floor per dataset in the catalog | Rejected on paper. After a quorum override, a store that had applied lost commits could pass as idle, and replaying an old Raft log must give every voter the same floors. |
| **One task advances the idle stores in memory, and one file per node records how far** | Chosen. The file means exactly what the manifests would have, so nothing else changes. |

The lag stays at 1 s, where it grew by 0.8 s a second. The 500 datasets cost a node 11% of a core on the loaded machine, most
of it for the progress report, which now reads each store once and less often (not measured again).
