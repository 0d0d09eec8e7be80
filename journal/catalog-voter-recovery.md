# Restarted voters

**Problem.** Raft assumes that a disk never goes back in time. Ours may be replaced by an old copy, and the node cannot
tell. A voter that forgot an acknowledgement can elect a leader that lacks a committed entry.

## Options
| option | outcome |
|---|---|
| A new Raft id after every restart | Safe, but a power loss of the whole cluster leaves no voter. Rejected on paper. |
| Hear from enough voters to intersect every majority (3 of the 4 others, with five) | The starting design. Unsafe with five voters; see below. |
| **Hear from every other voter**, adopt the highest vote, support no candidate behind the most advanced log | Chosen. The same as the previous option with three voters. |
| Crash vectors: every response names the newest known boot of each voter | Would repair the second option, but the vector must be durable and ordered on disks that may revert, and openraft must retract counted votes. Not built. |

The counterexample to the second option: A leads, and V acknowledges entry e. V restarts with an old disk and hears B, C
and D, none of which has e yet. B then acknowledges e, and A commits it with {A, V, B}. A dies; {V, C, D} elect C, and e is
lost. A quorum that is still being collected need not intersect the survey *in time*. Only its collector knows of it, so
the survey must include every possible collector.

The cost: after a power loss of a five-voter cluster in which one voter never returns, the other four wait for an
override. While a majority keeps running there is no cost, because the leader replaces the dead voter and the survey then
follows the new membership.

With this rule, a reverted log needs no new id: `allow_log_reversion` lets the leader resend, and the bound on candidates
covers the time until it has. Raft ids are still separate from node ids, so a node with a missing or corrupt Raft log keeps
its replicas and only gets a new voter id.

## Details that were not obvious
- A different node at a voter's address counts as an answer with an empty log. Otherwise a power loss that also empties
  one disk would need an operator. It is no weaker than accepting an answer from an old disk.
- The bound on candidates can become unattainable, if the most advanced log had an unsynced tail and then lost power. The
  survey therefore repeats while the voter is behind, and lowers the bound.
- A disk copied while its node was the *sole* voter would elect itself. Such a node first asks its join list. If nobody
  answers it starts alone, since a cluster that really has one node must; this case remains unprotected.

## Bugs found
| found by | bug | fix |
|---|---|---|
| simulation | With overlapping replica groups the fifth voter came from a third group, so one lost replica per partition could take the quorum. | Five voters only from two groups that have five nodes and hold partitions; otherwise three. |
| simulation | The cluster was ready about 1 s before the voters were inside one group. | The first placement waits for them. |
| promise check | A node whose join list named only removed nodes could not rejoin after its disk was emptied. | The leader calls the addresses of members that are down and invites an empty node there. |
| simulation | A drained node was removed while it held the only staged slices of an open load. | Its removal waits for the loads that began before it left the placement. |
| fault tests | A draining voter left while the node that should replace it was down; with two voters, one lost disk then stopped commits. | It stays until the replacement is up. |
| review | Voters that restarted at new addresses never found each other. | The survey also asks the join list and records addresses; the leader then corrects the membership. |
| review, confirmed by a test | After an override that lost entries, lease ids were issued twice, so two segments could share a name. | The override skips a million ids and versions. |
| real processes | A paused leader was declared down only after its successor's own heartbeat timeout. | A new leader probes the other voters at once. |

A dead voter was first replaced 2 s after it was declared down, to avoid churn. That delay only widened the window in which a
second restart stops commits, so it was removed.

## Can the tests fail?
Planted bugs, against the 48 catalog tests and 200 seeds of the random fault test:

| planted bug | failing tests | failing seeds |
|---|---|---|
| no survey | 4 | 12 |
| survey, but no bound on candidates | 3 | 14 |
| no fsync of the Raft log | 8 | 91 |

## Failover
Heartbeats every 150 ms; a follower campaigns after 1.35 to 1.8 s. From the fault to the next commit:

| setting | fault | seconds |
|---|---|---|
| in-memory network, 4 nodes, 24 seeds | leader killed, paused, isolated or unable to receive | 1.28 to 1.62 |
| 3 processes, HTTP ingest, shared machine at load average 60, 5 runs | `SIGKILL` of the leader | 1.52 to 1.71 |
| the same, before the probe at election | `SIGSTOP` of the leader | 5.00 to 5.01: the segment write waited out its timeout for the third copy |

## Overriding the quorum
The first override only made the most advanced voter the sole one, a thousand terms ahead, and trusted the others to notice.

| option | outcome |
|---|---|
| Give the others the higher vote | They elect a leader one term further. |
| Delete their logs first | A failure of the survivor in between loses the catalog. |
| A durable fence | After a failed override a voter stays out for good, and the leader does not notice. |
| **Restart them as after a crash, and let no survey complete for 30 s** | Chosen. Afterwards the survey needs the survivor, which names the new membership. If the override failed, they resume. |

A second survey confirms that every fence held, and only then is the survivor chosen. It takes a new voter id, so that
appends from an unreached majority are refused. That majority cannot be stopped before contact; its leader calls every node
that it has as down, gets the new membership in reply and deletes its log.

## Narrowing the wait
The wait arose for any restart beside a dead voter that was not replaced yet. With three voters it cannot go while the disk is the
only evidence: the leader and V commit e, the leader dies, and nothing tells V's old disk from its current one.

| option | outcome |
|---|---|
| A record in memory-backed storage of the last synced vote and entry; a disk at or past it starts at once | Unsafe alone. A copy of the disk runs on machine B, and the original later restarts on A, beside a record that still matches. |
| The same, checked against the boot id in the catalog | Rejected on paper: B acknowledges entries before its boot is registered. |
| **The same, with a lineage that running voters confirm** | Chosen. A boot without a usable record draws a new lineage and must ask every voter, so each has heard of it. Whoever still knows the old one confirms that no such boot came between. |
| Keep the others' lineages in that storage too, for a restart of all processes | Rejected: two stopped voters that an override left behind would confirm each other. |
| With five voters, four durably refuse the silent one's messages until it restarts its Raft instance | Would cover a power loss of a large cluster. It needs a further durable file and the joint memberships in every status, and a permanent refusal can leave no electable voter. [Built and undone](#continuing-without-a-voter). |

The record costs one small write to `/dev/shm` per sync of the log. A fence deletes it, so a fenced voter still asks everyone.

The simulation found one bug. Learners are not asked for their status, so two that joined together never learned each other's
lineage, and one of six seeds waited. The same gap was unsafe the other way round: a learner or a seed could keep an old lineage and
confirm it after its promotion. Only voters now remember lineages, and they exchange them once promoted. Without the comparison of
the log, or of the lineage, a scripted case fails on all six of its seeds.

What still waits: a restart of the *machine* in the seconds before a dead voter of three is replaced, and restarts that leave no
majority running.

## Continuing without a voter
Three cases still stopped all writes although only one replica was lost: a power loss beside a dead voter, beside a read-only disk, and an upgrade beside a full one.

**A dead voter of five: built in 8226c1e3, and undone.** If at most one disk is old, then of the three voters of a finished quorum, one of the four that answer still has its entry or vote.
Only the counterexample above seemed to remain: a quorum that the silent voter A is still collecting. So after 4 s without a leader, the four saved a generation *of A* that no process has,
and then reported their logs. They refused A until it restarted. A fenced voter saved a generation that forbade this, so that the survivor of an override was not excluded.
With 15 processes of a debug build, the first commit came 8.5 s after the restart (one run).

A tester then lost acknowledged commits in two runs of 15 nodes, in which 0.5.0 waits and loses nothing:

1. **Two old disks and a late voter.** The leader and two followers commit a batch. All stop, those two return with earlier copies of their disks, and the leader starts 20 s late.
   The four exclude it and overwrite its log. One zone that is restored from snapshots suffices, since five voters in three zones put two in one.
2. **Four former voters after an override.** Four die, and the operator overrides the quorum on the fifth. After a later power loss the four boot first. The override never reached them, so they exclude the
   survivor and acknowledge a batch in the old history, which is gone once the others start. No disk is old, and no link is cut.

The author knew both, and judged them to be outside the fault model. The wrong guess was that they need a voter that is dead for good, or a partition: a slow boot is enough.
A loss is worse than the wait, so the wait is back. A safe design would need evidence that the four do not have:

- against the first, a witness of each commit that is not restored with the voters' disks, and is written before the acknowledgement;
- against the second, a witness of each override, such as a majority of all members that must confirm the membership before an exclusion and record an override before it takes effect.
  That would refuse an override after the loss of most nodes.

A longer timeout only makes both rarer. An operator's statement that the fifth is gone is what `override-quorum` already is.

**A voter that cannot write.** Its log is readable, and it had to save the generation only so as not to form a quorum with a superseded process later. Instead it now stops Raft and
deletes its restart record, so its next start asks the others. It is asked last, and counts only if a majority had saved the generation before. A node that cannot
start on such a disk serves this status and nothing else, and writes no file.

That alone would still have waited whenever this voter had the most advanced log, as a former leader often has. While there is no leader, a restarted
voter therefore copies the end of the most advanced log before it starts.

**Why three voters cannot continue beside a dead one.** Take nodes A, V and B, and two runs.

1. All three lose power at time t. V and B restart with their disks, and A never returns.
2. B loses power at t, and V's disk is copied then. A and V go on, as they must with one replica lost, and acknowledge a write. Both lose power. V restarts with the copy, B with its disk, and A is slow to return.

V and B have the same disks, options and messages in both runs, and no clock tells how long they were off. If they continue in the first, they do so in the second, and lose
an acknowledged write with one old disk. So any protocol must wait in the first run, or give up the promise about old disks. Without a second
copy of the write among the reachable nodes, nothing could be recovered even if the old disk were detected.

| option | outcome |
|---|---|
| Commit on all three while all are up | A and V must drop B to go on in run 2, and B cannot learn of that. The runs stay the same. |
| Other nodes record each voter's position in the background | It narrows run 2 to copies that are younger than the record, and is unsafe for those. |
| Other nodes record it before each acknowledgement | Safe, but that is a vote without a log: the same syncs as five voters, and the entry may still be gone. With four or five nodes, A and V can be the only ones outside a lost zone, so run 2 remains. |
| Replace the dead voter automatically | Already done within seconds while there is a leader. Without one, it is the decision that V and B cannot take. |
| Five voters from 6 nodes, not 15 | It helps only together with an exclusion. Five of six nodes would sync every commit, and the choice of writers and the query shares both avoid voters. Not measured, and not changed. |
| Seven voters, to restart beside a lost zone | Five spread over three zones lose two with one zone, and then wait. Seven lose three, which leaves a bare majority and no spare copy, so they would wait even with an exclusion. |
