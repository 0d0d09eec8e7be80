# A paused voter and a copy of its disk both voted

**Found by** an independent model test of restarted voters.

**How it showed.** Voter V was paused, and its copy C started at another address while follower D was cut off from leader L. V resumed in the
partition {L, C} and {D, V}. Both sides acknowledged a batch with the same sequence, and the replicas later had a part of each. Release 0.3.0
passes those steps.

**Cause.** A lineage was compared only when a voter started, and Raft's messages carried none. Since cf04bbb, `AddressBook` also returns to V's
former address once C does not answer. From the code, 0.3.0 has the same fault if V and C share an address; that was not run.

| option | outcome |
|---|---|
| Undo the return to the former address | Not built. It reopens `stale_voter_address_stops_writes`, and leaves the shared address. |
| Refuse a lineage that `KnownLineages` has before another | Not built. That order is the order of arrival, and a restart forgets it. |
| **Number the lineages, and save the highest number on every voter** | Chosen. |

**Fix** (`raft/generations.rs`).

- A new lineage takes a *generation* above every known one. Each other voter saves it before it reports its log.
- Requests and replies name their generation. A request is checked again after its delivery, so nothing is acknowledged after the report.
  C thus learns of all that V can have committed, as leader or follower, since each quorum of V has another voter.
- Requests carry all generations, so a voter that is promoted later has saved them before it has the entry that promotes it.
- A superseded node goes out of service and restarts. With its restart record, it takes a new generation only once every voter answers, so it
  does not stop a copy behind a partition.
- A process locks the node's restart record. Without that, a copy on V's machine resumed V's lineage, and the script still failed there.

`Position` omits the leader's id, and two leaders can share a term. Only one of them commits in it, since a candidate that has an entry of that
term campaigns in a later one. So equal committed positions of two histories need two quorums.

**Cost.**

- A start without a restart record adds a synced write on each voter, and a second round of requests. Each Raft request has
  about 30 more bytes for each voter.
- A voter that cannot overwrite `catalog/generations-*` counts as dead for another voter's start without a record. For full disks, see
  `bug-full-voter-blocks-restart.md`.
- If both processes keep running, they supersede each other, with the growing delay of a restart. In 45 s each went out of service four times.
  The other two nodes acknowledged 738 batches, the slowest in 1.5 s, and all of them counted.

**Tests.** `paused_voter_and_its_copy_both_vote`, and `crates/catalog/tests/cluster/copies.rs`.
