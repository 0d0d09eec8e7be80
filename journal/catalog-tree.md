# Carrying the catalog to every node

**Problem.** Every node needs the commit records and the placement, and the leader needs every node's health and progress,
without any node talking to thousands.

## Down
| option | outcome |
|---|---|
| Every node a Raft learner | The leader sends N streams. Rejected on paper. |
| Send the whole state on each change | The state holds minutes of commit records. Rejected on paper. |
| **Long-poll a parent for committed commands and apply them locally** | Chosen. A child that is too far behind gets the whole state. [Later changes](live-feed-at-scale.md#the-catalogs-feed). |

Idempotency keys are the one large part of the state, so only voters store them; they look the keys up before a command
enters the tree. Measured in a release build on a shared machine, at 1,500 keyed batches a second after 70 minutes: 149 MB
resident, 22 ms of CPU per second, and a checkpoint of 114 MB that takes 114 ms to encode. Keys, snapshots and repair
delays expire by a clock in the state that adds up the leaders' monotonic time, so a jump of a wall clock expires nothing.

An epoch without commits only raises the watermark of the previous one. Replicas then report nothing in an idle cluster. An
idle three-node cluster used 1.1% of a core on the leader and 0.7% on each follower (whole process, 20 s, shared machine).

## Up
Each parent watches its own children and forwards only changed reports and the names of silent nodes. The leader probes
a few of those itself, and divides more among its children. Each zone has its own subtree ([fleet](fleet.md#a-zone-that-is-cut-off)).

Messages per second that the busiest node of an idle cluster receives, on the in-memory network
(`cargo test -p userseq-catalog --test cluster -- --ignored --nocapture measure_idle`):

| nodes | 3 | 30 | 300 | 1,000 | 3,000 |
|---|---|---|---|---|---|
| messages/s | 20 | 53 | 80 | 78 | 82 |

**What still grows with the cluster.** Reports are forwarded, not reduced. A subtree could reduce them to one minimum only if
it held whole replica groups, which re-parenting and moves both break. The leader's cost, in a release build on a shared
machine:

| nodes | all reports, once per epoch under load | one check for publishing | one run of the placement controller (4 per second) |
|---|---|---|---|
| 30 | 4 KB | 0.01 ms | 0.04 ms |
| 300 | 38 KB | 0.08 ms | 0.8 ms |
| 3,000 | 363 KB | 1.3 ms | 12 ms |

That is about 5% of a core at 3,000 nodes, so it was left linear. The controller now runs less often in a larger cluster, and
the check for publishing resumes at the partition that last lacked the next epoch. On 1,000 machines the leader used 18% of a
core, and the other voters 11 to 16%.

A wrong guess: free disk space in the report looked harmless, but it drifts on an idle node and would have made every node
report every second. Changes below 1% are now ignored.
